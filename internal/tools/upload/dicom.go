package upload

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"
)

const (
	dicomPreambleSize = 128
	dicomHeaderSize   = dicomPreambleSize + 4
	undefinedLength   = 0xffffffff

	groupFileMeta = 0x0002
	groupItems    = 0xfffe

	tagSOPClass         = 0x0002_0002
	tagTransferSyntax   = 0x0002_0010
	tagDirectoryRecords = 0x0004_1220
	tagPixelData        = 0x7fe0_0008 // The first of three, for the types of samples.
	tagItem             = 0xfffe_e000

	wholeSlideClass = "1.2.840.10008.5.1.4.1.1.77.1.6"
	implicitSyntax  = "1.2.840.10008.1.2"
)

var (
	// longValueTypes are the value representations that have a length of 32 bits.
	longValueTypes = strings.Fields("OB OD OF OL OV OW SQ SV UC UN UR UT UV")
	// otherSyntaxes are big-endian or deflated.
	otherSyntaxes = []string{implicitSyntax + ".2", implicitSyntax + ".1.99"}
)

// isWholeDICOM reports whether content ends with a whole data element, and a whole-slide image with its pixel data. It is true for other
// formats, and for encodings that it cannot follow.
func isWholeDICOM(content *io.SectionReader) bool {
	return walkDICOM(content, func(uint32, int64, uint32) bool { return true })
}

// walkDICOM is isWholeDICOM, and visits the value of each element of the top level for as long as visit returns true.
func walkDICOM(content *io.SectionReader, visit func(tag uint32, offset int64, length uint32) bool) bool {
	const signature = "DICM\x02\x00"
	if written := string(readRange(content, dicomPreambleSize, min(content.Size()-dicomPreambleSize, int64(len(signature))))); written != signature {
		// A preamble is blank, or starts a TIFF file.
		isPreamble := isBlank(readRange(content, 0, min(content.Size(), dicomPreambleSize))) || !isWholeImage(content)
		return !isPreamble || !strings.HasPrefix(signature, written)
	}
	var syntax string
	var lastTag uint32 // Of the top level.
	depth, isImage := 0, false
	for offset := int64(dicomHeaderSize); offset != content.Size(); {
		header := readRange(content, offset, 8)
		if depth == 0 && lastTag >= tagPixelData && offset < content.Size() {
			return true // Only padding follows.
		} else if isBlank(header) {
			return false
		}
		group, valueType := binary.LittleEndian.Uint16(header), string(header[4:6])
		tag, length := uint32(group)<<16|uint32(binary.LittleEndian.Uint16(header[2:])), binary.LittleEndian.Uint32(header[4:])
		switch offset += 8; {
		case group != groupFileMeta && slices.Contains(otherSyntaxes, syntax):
			return true
		case group == groupItems || group != groupFileMeta && syntax == implicitSyntax:
		case strings.Trim(valueType, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") != "":
			return true // Such as the implicit elements in a value of the type UN.
		case !slices.Contains(longValueTypes, valueType):
			length >>= 16
		case offset+4 > content.Size():
			return false
		default:
			length, offset = binary.LittleEndian.Uint32(append(readRange(content, offset, 4), 0, 0, 0, 0)), offset+4
		}
		if depth == 0 {
			if lastTag = tag; !visit(tag, offset, length) {
				return true
			}
		}
		switch {
		case length == undefinedLength:
			depth, length = depth+1, 0
		case group == groupItems && tag != tagItem:
			depth--
		case tag == tagSOPClass:
			isImage = readUID(content, offset, length) == wholeSlideClass
		case tag == tagTransferSyntax:
			syntax = readUID(content, offset, length)
		}
		offset += int64(length)
	}
	return depth == 0 && lastTag >= tagDirectoryRecords && (!isImage || lastTag >= tagPixelData)
}

func readUID(content *io.SectionReader, offset int64, length uint32) string {
	return strings.Trim(string(readRange(content, offset, int64(length))), " \x00")
}

func isBlank(content []byte) bool {
	return !slices.ContainsFunc(content, func(value byte) bool { return value != 0 })
}
