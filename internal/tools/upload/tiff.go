package upload

import (
	"encoding/binary"
	"io"
	"regexp"
	"slices"
	"strconv"
)

// The tags of TIFF that locate data.
const (
	tagDescription    = 270
	tagStripOffsets   = 273
	tagStripSizes     = 279
	tagTileOffsets    = 324
	tagTileSizes      = 325
	tagSubIFDs        = 330
	tagFirstPrivate   = 32768
	tagICCProfile     = 34675
	tagImageJSizes    = 50838
	tagImageJMetadata = 50839
)

const maxImageJHeaderSize, maxPaddingSize = 64, 16

var imageJPattern = regexp.MustCompile(`^ImageJ=.*\nimages=(\d{1,9})\n`)

// tiffTypeSizes has the size of a value of each field type.
var tiffTypeSizes = map[int64]int64{1: 1, 2: 1, 3: 2, 4: 4, 5: 8, 6: 1, 7: 1, 8: 2, 9: 4, 10: 8, 11: 4, 12: 8, 13: 4, 16: 8, 17: 8, 18: 8}

type tiffReader struct {
	content *io.SectionReader
	order   binary.ByteOrder
	// offsetSize and entryCountSize are 8 in BigTIFF.
	offsetSize, entryCountSize int64
}

// isWholeTIFF reports whether every image file directory (IFD), field value, strip and tile lies within content.
func isWholeTIFF(content *io.SectionReader) bool {
	reader, header := tiffReader{content, binary.LittleEndian, 4, 2}, readRange(content, 0, 16)
	if header == nil {
		return false
	} else if header[0] == 'M' {
		reader.order = binary.BigEndian
	}
	if reader.order.Uint16(header[2:]) == '+' {
		reader.offsetSize, reader.entryCountSize = 8, 8
	}
	pending := []int64{reader.decodeNumber(header[reader.offsetSize : 2*reader.offsetSize])}
	for isVisited := map[int64]bool{0: pending[0] != 0}; len(pending) > 0; pending = pending[1:] {
		if offset := pending[0]; !isVisited[offset] {
			linked, isWhole := reader.checkIFD(offset)
			if !isWhole || offset == 0 {
				return false
			}
			isVisited[offset], pending = true, append(pending, linked...)
		}
	}
	return true
}

// decodeNumber returns 0 for nil.
func (r tiffReader) decodeNumber(field []byte) int64 {
	switch len(field) {
	case 2:
		return int64(r.order.Uint16(field))
	case 4:
		return int64(r.order.Uint32(field))
	case 8:
		return int64(r.order.Uint64(field))
	}
	return 0
}

// checkIFD returns the offsets of the next IFD and of the nested ones.
func (r tiffReader) checkIFD(offset int64) (linked []int64, isWhole bool) {
	const maxEntryCount = 1 << 16
	entryCount, entrySize := r.decodeNumber(readRange(r.content, offset, r.entryCountSize)), 4+2*r.offsetSize
	if entryCount <= 0 || entryCount > maxEntryCount {
		return nil, false
	}
	entries, numbers := readRange(r.content, offset+r.entryCountSize, entryCount*entrySize+r.offsetSize), map[int64][]int64{}
	if entries == nil {
		return nil, false
	}
	var imageCount int64
	for ; int64(len(entries)) >= entrySize; entries = entries[entrySize:] {
		tag, typeSize := r.decodeNumber(entries[:2]), tiffTypeSizes[r.decodeNumber(entries[2:4])]
		size, value := typeSize*r.decodeNumber(entries[4:4+r.offsetSize]), entries[4+r.offsetSize:entrySize]
		if size <= 0 || tag >= tagFirstPrivate && tag != tagICCProfile && tag != tagImageJSizes && tag != tagImageJMetadata {
			continue
		} else if size > r.offsetSize && size > r.content.Size()-r.decodeNumber(value) {
			return nil, false
		}
		switch tag {
		case tagDescription:
			imageCount = parseImageJCount(readRange(r.content, r.decodeNumber(value), min(size, maxImageJHeaderSize)))
		case tagStripOffsets, tagStripSizes, tagTileOffsets, tagTileSizes, tagSubIFDs:
			if size > r.offsetSize {
				value = readRange(r.content, r.decodeNumber(value), size)
			}
			for start := int64(0); start+typeSize <= min(size, int64(len(value))); start += typeSize {
				numbers[tag] = append(numbers[tag], r.decodeNumber(value[start:start+typeSize]))
			}
		}
	}
	offsets, sizes := slices.Concat(numbers[tagStripOffsets], numbers[tagTileOffsets]), slices.Concat(numbers[tagStripSizes], numbers[tagTileSizes])
	for index := range min(len(offsets), len(sizes)) {
		if sizes[index] > 0 && sizes[index] > r.content.Size()-offsets[index] {
			return nil, false
		}
	}
	next := r.decodeNumber(entries)
	// A large ImageJ stack has one IFD, after the header, and its images follow the first. A copy of that image alone may keep the description.
	if isOnlyIFD := offset == 2*r.offsetSize && next == 0; isOnlyIFD && imageCount > 1 && len(offsets) == 1 && len(sizes) == 1 {
		if dataSize := r.content.Size() - offsets[0]; dataSize > sizes[0]+maxPaddingSize && dataSize/imageCount < sizes[0] {
			return nil, false
		}
	}
	return append(numbers[tagSubIFDs], next), true
}

// parseImageJCount returns the images that the description of an ImageJ stack states, or 0.
func parseImageJCount(description []byte) (count int64) {
	if match := imageJPattern.FindSubmatch(description); match != nil {
		count, _ = strconv.ParseInt(string(match[1]), 10, 64) // The pattern admits no overflow.
	}
	return count
}
