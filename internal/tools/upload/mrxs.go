package upload

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// mrxsSettings is Slidedat.ini without its sections.
type mrxsSettings map[string]string

func (s mrxsSettings) unmarshalINI(content []byte, _ any) error {
	for line := range strings.Lines(string(content)) {
		name, value, _ := strings.Cut(line, "=")
		s[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	if names := s.listDataNames(); len(names) == 0 || slices.Contains(names, "") {
		return fmt.Errorf("it lacks FILE_COUNT or one of the %d names of data files", len(names))
	}
	return nil
}

func (s mrxsSettings) listDataNames() (names []string) {
	fileCount, _ := strconv.Atoi(s["FILE_COUNT"])
	for index := range min(fileCount, len(s)) {
		names = append(names, s["FILE_"+strconv.Itoa(index)])
	}
	return names
}

// checkMRXS requires the index and the data files that Slidedat.ini names.
func (i *inspection) checkMRXS() error {
	settings := mrxsSettings{"INDEXFILE": "Index.dat"}
	if err := i.requireOuterDescriptor(); err != nil {
		return err
	} else if isDecoded, err := i.readSignedDescriptor(i.name+mrxsSettingsName, '[', settings.unmarshalINI, nil); !isDecoded {
		return err
	}
	files, err := i.requireFiles(append([]string{settings["INDEXFILE"]}, settings.listDataNames()...), isNotEmpty)
	if err != nil {
		return err
	}
	index, err := i.readBytes(files[0].key)
	if err != nil {
		return err
	}
	header := "01.02" + settings["SLIDE_ID"]
	if settings["SLIDE_ID"] == "" || !strings.HasPrefix(header, string(index[:min(len(index), len(header))])) {
		return nil // Another version.
	}
	levelCount, _ := strconv.Atoi(settings["HIER_0_COUNT"])
	for level := range levelCount {
		table := readLength(newSection(index), int64(len(header)))
		if table < 0 || !hasMRXSImages(newSection(index), readLength(newSection(index), table+4*int64(level)), files[1:]) {
			return fmt.Errorf("%q or a data file of its level %d is truncated", files[0].key, level)
		}
	}
	return nil
}

// hasMRXSImages follows the linked pages of a level. Each has a count, the offset of the next, and for each image
// its number, offset, size and data file.
func hasMRXSImages(index *io.SectionReader, page int64, files []*file) bool {
	const headerSize, entrySize = 8, 16
	for isVisited := map[int64]bool{}; page > 0 && !isVisited[page]; page = readLength(index, page+4) {
		isVisited[page] = true
		entries := readRange(index, page+headerSize, entrySize*readLength(index, page))
		if entries == nil {
			return false
		}
		for entry := range slices.Chunk(entries, entrySize) {
			fields := newSection(entry)
			if number := readLength(fields, 12); number < int64(len(files)) && readLength(fields, 4)+readLength(fields, 8) > files[number].size {
				return false
			}
		}
	}
	return page >= 0
}
