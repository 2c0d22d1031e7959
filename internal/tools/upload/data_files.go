package upload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
)

// This file checks VSI and DICOMDIR slides, whose pixels are in the large files of named subdirectories, as those of MRXS are.

const (
	mrxsSettingsName = "Slidedat.ini"
	dicomIndexName   = "DICOMDIR"
)

var (
	mrxsDataPattern = regexp.MustCompile(`^Data\d{4}\.dat$`)
	vsiStackPattern = regexp.MustCompile(`^stack\d+$`)
)

func isNotEmpty(content *io.SectionReader) bool { return content.Size() > 0 }

// requireFiles takes names below the slide's directory. Their writers ignore case, and omit none.
func (i *inspection) requireFiles(names []string, isWhole endCheck) (named []*file, err error) {
	files := make(map[string]*file, len(i.files))
	for _, found := range i.files {
		files[strings.ToLower(found.key)] = found
	}
	for _, name := range names {
		found := files[strings.ToLower(i.name+name)]
		if found == nil {
			return nil, fmt.Errorf("its descriptor implies %q, which is missing", i.name+name)
		}
		found.isWhole, named = isWhole, append(named, found)
	}
	return named, nil
}

// requireOuterDescriptor checks the file beside the slide's directory.
func (i *inspection) requireOuterDescriptor() error {
	found := i.byKey[i.getDescriptorKey()]
	if found == nil || found.size == 0 {
		return fmt.Errorf("its descriptor %q is missing or empty", i.getDescriptorKey())
	}
	found.isWhole = isWholeImage // S.mrxs is a JPEG file, and S.vsi a TIFF file.
	return nil
}

// checkVSI expects a stack, and a file in each. An image that is small enough has none.
func (i *inspection) checkVSI() error {
	if !i.hasFileInside() {
		i.addAbsent("the directory %q is missing or empty", i.path)
	} else if len(i.emptyPaths) > 0 {
		i.addAbsent("the directory %q is empty", i.emptyPaths[0])
	}
	for _, found := range i.files {
		if strings.EqualFold(path.Ext(found.key), ".ets") {
			found.isWhole = isWholeETS
		}
	}
	return i.requireOuterDescriptor()
}

// isWholeETS reports whether the table of the tiles, and each tile, lies within content. It is true for other formats.
func isWholeETS(content *io.SectionReader) bool {
	const signature, headerSize, maxRank = "SIS\x00", 44, 64
	header := readRange(content, 0, min(content.Size(), headerSize))
	if !strings.HasPrefix(signature, string(header[:min(len(header), len(signature))])) {
		return true
	} else if len(header) < headerSize {
		return false
	}
	// An entry has a reserved field, the coordinates, an offset of 8 bytes, a size and another reserved field.
	entrySize := 20 + 4*int64(min(binary.LittleEndian.Uint32(header[12:]), maxRank))
	table := readRange(content, int64(binary.LittleEndian.Uint64(header[32:])), entrySize*int64(binary.LittleEndian.Uint32(header[40:])))
	for entry := range slices.Chunk(table, int(entrySize)) {
		if location := entry[entrySize-16:]; binary.LittleEndian.Uint64(location)+uint64(binary.LittleEndian.Uint32(location[8:])) > uint64(content.Size()) {
			return false
		}
	}
	return table != nil
}

// checkDICOMDIR requires each Referenced File ID.
func (i *inspection) checkDICOMDIR() error {
	const fileIDHeader, lengthSize = "\x04\x00\x00\x15CS", 2
	content, err := i.readBytes(i.name + dicomIndexName)
	if err != nil {
		return err
	} else if len(content) < dicomHeaderSize || !isWholeDICOM(newSection(content)) {
		return fmt.Errorf("its descriptor %q is truncated", i.name+dicomIndexName)
	}
	var names []string
	for _, value := range bytes.Split(content, []byte(fileIDHeader))[1:] {
		if len(value) >= lengthSize {
			name := value[lengthSize:min(len(value), lengthSize+int(binary.LittleEndian.Uint16(value)))]
			names = append(names, strings.ReplaceAll(strings.Trim(string(name), " \x00"), `\`, "/"))
		}
	}
	_, err = i.requireFiles(names, isWholeDICOM)
	return err
}
