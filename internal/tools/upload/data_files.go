package upload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file checks MRXS, VSI and DICOMDIR slides, whose pixels are in the large files of named subdirectories.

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
func (i *inspection) requireFiles(names []string, isWhole endCheck) error {
	files := make(map[string]*file, len(i.files))
	for _, found := range i.files {
		files[strings.ToLower(found.key)] = found
	}
	for _, name := range names {
		found := files[strings.ToLower(i.name+name)]
		if found == nil {
			return fmt.Errorf("its descriptor implies %q, which is missing", i.name+name)
		}
		found.isWhole = isWhole
	}
	return nil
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

// checkMRXS requires the index and the data files that Slidedat.ini names.
func (i *inspection) checkMRXS() error {
	if err := i.requireOuterDescriptor(); err != nil {
		return err
	}
	var names []string
	isDecoded, err := i.readSignedDescriptor(i.name+mrxsSettingsName, '[', func(content []byte, _ any) error {
		settings := map[string]string{}
		for line := range strings.Lines(string(content)) {
			name, value, _ := strings.Cut(line, "=")
			settings[strings.TrimSpace(name)] = strings.TrimSpace(value)
		}
		fileCount, err := strconv.Atoi(settings["FILE_COUNT"])
		names = []string{settings["INDEXFILE"]}
		for index := range min(fileCount, len(settings)) {
			names = append(names, settings["FILE_"+strconv.Itoa(index)])
		}
		if err != nil || slices.Contains(names[1:], "") {
			return fmt.Errorf("it lacks FILE_COUNT or one of the %d names of data files", fileCount)
		} else if names[0] == "" {
			names[0] = "Index.dat"
		}
		return nil
	}, nil)
	if !isDecoded {
		return err
	}
	return i.requireFiles(names, isNotEmpty)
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
			found.isWhole = isNotEmpty
		}
	}
	return i.requireOuterDescriptor()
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
	return i.requireFiles(names, isWholeDICOM)
}
