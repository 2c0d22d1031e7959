package upload

import (
	"bytes"
	"encoding/binary"
	"io"
	"path"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// This file recognizes files that are not written to their end.

// endCheck is false for a proper prefix of a file.
type endCheck func(content *io.SectionReader) bool

// maxTrailerSize bounds the search for the end of an image, which other data may follow.
const maxTrailerSize = 8 << 20

// imageExtensions are those of the formats that isWholeImage recognizes. NDPI is none, because its offsets wrap around.
var imageExtensions = []string{
	".jpeg", ".jpg", ".jpe", ".jfif", ".png", ".webp", ".jp2", ".j2k", ".j2c", ".jpc", ".jpx", ".jpf", ".jph", ".avif", ".heic", ".heif", ".hif",
	".tif", ".tiff", ".btf", ".tf2", ".tf8", ".ptif", ".svs", ".scn", ".bif", ".qptiff",
}

func hasImageExtension(key string) bool {
	return slices.Contains(imageExtensions, strings.ToLower(path.Ext(key)))
}

// checkEnd returns errUnfinished for a truncated file.
func (f *file) checkEnd(content *io.SectionReader) error {
	isWhole := f.isWhole
	switch {
	case isWhole != nil:
	case hasImageExtension(f.key):
		isWhole = isWholeImage
	case tile.IsDICOM(f.key):
		isWhole = isWholeDICOM
	case downloadPattern.MatchString(path.Ext(f.key)) && f.size >= dicomHeaderSize:
		// The name does not show whether this is an unfinished download.
		isWhole = func(content *io.SectionReader) bool { return isWholeImage(content) && isWholeDICOM(content) }
	case path.Base(f.key) == "vips-properties.xml":
		isWhole = func(content *io.SectionReader) bool { return hasTrailer(content, 0, "</image>") }
	default:
		return nil
	}
	if !isWhole(content) {
		return errUnfinished
	}
	return nil
}

func newSection(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// readRange returns nil unless content has all length bytes at offset.
func readRange(content *io.SectionReader, offset, length int64) []byte {
	if offset < 0 || length < 0 || length > content.Size()-offset {
		return nil
	}
	buffer := make([]byte, length)
	if count, _ := content.ReadAt(buffer, offset); count < len(buffer) {
		return nil
	}
	return buffer
}

// hasTrailer reports whether trailer is near the end of content, at start or later.
func hasTrailer(content *io.SectionReader, start int64, trailer string) bool {
	for _, length := range []int64{int64(len(trailer)), maxTrailerSize} {
		if offset := max(start, content.Size()-length); bytes.Contains(readRange(content, offset, content.Size()-offset), []byte(trailer)) {
			return true
		}
	}
	return false
}

// isWholeTile is also false for the zeros of a preallocated file.
func isWholeTile(content *io.SectionReader) bool {
	const maxSignatureSize = 16
	return !isBlank(readRange(content, 0, min(content.Size(), maxSignatureSize))) && isWholeImage(content)
}

// isWholeImage selects the format by the signature, and is true for content that starts as none of them.
func isWholeImage(content *io.SectionReader) bool {
	const headerSize, endOfImage = 8, "\xff\xd9"
	header := string(readRange(content, 0, min(content.Size(), headerSize)))
	hasSignature := func(signature string) bool {
		return strings.HasPrefix(header, signature) || strings.HasPrefix(signature, header)
	}
	switch {
	case hasSignature("\xff\xd8\xff"):
		start := findJPEGScan(content)
		return start > 0 && hasTrailer(content, start, endOfImage)
	case hasSignature("\x89PNG"):
		return hasTrailer(content, 0, "IEND\xae\x42\x60\x82")
	case hasSignature("RIFF"):
		return len(header) == headerSize && content.Size()-headerSize >= max(1, int64(binary.LittleEndian.Uint32([]byte(header[4:]))))
	case hasSignature("\xff\x4f\xff\x51"):
		return string(readRange(content, content.Size()-2, 2)) == endOfImage
	case hasSignature("\x00\x00\x00\x0cjP  ") || len(header) > 3 && hasSignature("\x00\x00\x00"+header[3:4]+"ftyp"):
		return hasWholeBoxes(content)
	case slices.ContainsFunc([]string{"II*\x00", "II+\x00", "MM\x00*", "MM\x00+"}, hasSignature):
		return isWholeTIFF(content)
	}
	return true
}

// findJPEGScan returns the offset of the compressed data, or 0. It skips the segments, which may have a whole thumbnail.
func findJPEGScan(content *io.SectionReader) int64 {
	const markerSize, startOfScan = 2, 0xda
	for offset := int64(markerSize); ; {
		switch header := readRange(content, offset, 2*markerSize); {
		case header == nil:
			return 0
		case header[0] != 0xff || header[1] == 0xff || header[1] == 0: // Decoders skip padding.
			offset++
		case header[1] == startOfScan:
			return offset + markerSize
		default:
			offset += markerSize + int64(binary.BigEndian.Uint16(header[markerSize:]))
		}
	}
}

// hasWholeBoxes takes a JPEG 2000, AVIF or HEIF file.
func hasWholeBoxes(content *io.SectionReader) bool {
	const headerSize = 8
	for offset := int64(0); ; {
		header := readRange(content, offset, headerSize)
		if header == nil {
			return false
		}
		size, boxType := int64(binary.BigEndian.Uint32(header)), string(header[4:])
		if longSize := readRange(content, offset+headerSize, 8); size == 1 && longSize != nil {
			size = int64(binary.BigEndian.Uint64(longSize))
		}
		switch {
		case size == 0: // The box extends to the end of the file.
			return boxType == "mdat" || boxType == "jp2c" && string(readRange(content, content.Size()-2, 2)) == "\xff\xd9"
		case size < headerSize || size > content.Size()-offset:
			return false
		case boxType == "mdat" || boxType == "jp2c":
			return true
		}
		offset += size
	}
}
