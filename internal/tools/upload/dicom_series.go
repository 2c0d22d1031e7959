package upload

import (
	"encoding/binary"
	"fmt"
	"io"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

// A concatenation divides one level of a whole-slide image into several files. Nothing else in a series counts its files.

const (
	tagConcatenationUID    = 0x0020_9161
	tagConcatenationNumber = 0x0020_9162
	tagConcatenationTotal  = 0x0020_9163
)

// concatenationPart has an empty uid for a file that is none. count is 0 if the file does not state it.
type concatenationPart struct {
	uid           string
	number, count int
}

// readConcatenationPart leaves the errors of the file to its upload.
func readConcatenationPart(member *file) (part concatenationPart) {
	input, err := sourcefile.Open(member.path)
	if err != nil {
		return part
	}
	defer input.Close()
	content := io.NewSectionReader(input, 0, member.size)
	readNumber := func(offset int64) int {
		return int(binary.LittleEndian.Uint16(append(readRange(content, offset, 2), 0, 0)))
	}
	walkDICOM(content, func(tag uint32, offset int64, length uint32) bool {
		switch tag {
		case tagSOPClass:
			return readUID(content, offset, length) == wholeSlideClass
		case tagConcatenationUID:
			part.uid = readUID(content, offset, length)
		case tagConcatenationNumber:
			part.number = readNumber(offset)
		case tagConcatenationTotal:
			part.count = readNumber(offset)
		}
		return tag < tagConcatenationTotal
	})
	return part
}

// checkConcatenations returns an error if a DICOM series lacks a file that another one implies.
func (s *slide) checkConcatenations() error {
	files := selectFiles(s.files, func(member *file) bool { return s.layout == layoutDirectory && tile.IsDICOM(member.key) })
	parts := make([]concatenationPart, len(files))
	sourcefile.RunConcurrently(len(files), func(index int) { parts[index] = readConcatenationPart(files[index]) })
	counts := map[string]int{}
	for _, part := range parts {
		counts[part.uid]++
	}
	for index, part := range parts {
		if expected := max(part.number, part.count); part.uid != "" && counts[part.uid] < expected {
			return fmt.Errorf("%q is one of at least %d files of a concatenation, of which it has %d; if the others are elsewhere, pass --sparse",
				files[index].path, expected, counts[part.uid])
		}
	}
	return nil
}
