package upload

import (
	"bytes"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
)

// checkedFormats are those whose end isWholeImage recognizes.
var checkedFormats = []string{"jpeg", "jpg", "png", "webp"}

// checkDeepZoom returns nil if the slide has every tile of every level.
func (s *slide) checkDeepZoom(files fileIndex) error {
	var image struct {
		Format   string `xml:",attr"`
		TileSize int    `xml:",attr"`
		Size     struct {
			Width  int `xml:",attr"`
			Height int `xml:",attr"`
		}
	}
	if err := files.readDescriptor(s.getDescriptorKey(), unmarshalXML, &image); err != nil {
		return err
	}
	width, height := image.Size.Width, image.Size.Height
	if min(width, height, image.TileSize, len(image.Format)) <= 0 {
		return fmt.Errorf("%w: %q lacks Format, TileSize, Width or Height", errNoDescriptor, s.getDescriptorKey())
	}
	for level := bits.Len(uint(max(width, height) - 1)); level >= 0; level-- {
		for row := range divideRoundingUp(height, image.TileSize) {
			for column := range divideRoundingUp(width, image.TileSize) {
				if err := files.requireFile(fmt.Sprintf("%s%d/%d_%d.%s", s.name, level, column, row, image.Format)); err != nil {
					return err
				}
			}
		}
		width, height = divideRoundingUp(width, 2), divideRoundingUp(height, 2)
	}
	if !slices.Contains(checkedFormats, strings.ToLower(image.Format)) {
		return fmt.Errorf("%w: the end of a tile of the format %q cannot be recognized", errNoDescriptor, image.Format)
	}
	s.isWholeFile = func(key string, content []byte) bool {
		return !strings.HasSuffix(key, "."+image.Format) || isWholeImage(content)
	}
	return nil
}

// unmarshalXML ignores the declared encoding, because content has been converted to UTF-8.
func unmarshalXML(content []byte, value any) error {
	decoder := xml.NewDecoder(bytes.NewReader(content))
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	return decoder.Decode(value)
}

// isWholeImage is false for a proper prefix of a JPEG, PNG or WebP file, also if preallocated zeros follow it,
// except in WebP.
func isWholeImage(content []byte) bool {
	written := bytes.TrimRight(content, "\x00")
	hasSignature := func(signature string) bool {
		return strings.HasPrefix(signature, string(written[:min(len(written), len(signature))]))
	}
	switch {
	case hasSignature("\xff\xd8\xff"):
		// Compressed data has neither marker, but an embedded thumbnail has both.
		const startOfScan, endOfImage = "\xff\xda", "\xff\xd9"
		end := bytes.LastIndex(written, []byte(endOfImage))
		return end >= 0 && !bytes.Contains(written[end:], []byte(startOfScan))
	case hasSignature("\x89PNG"):
		return bytes.Contains(written, []byte("IEND\xae\x42\x60\x82"))
	case hasSignature("RIFF"):
		const headerSize = 8
		return len(written) > headerSize && len(content)-headerSize >= int(binary.LittleEndian.Uint32(content[4:]))
	}
	return true
}
