package upload

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/tools/sourcefile"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// This file decides whether a scanner has finished a slide. No elapsed time counts as evidence.

// errNoDescriptor means that the files of a slide show neither that it is finished nor that it is not.
var errNoDescriptor = errors.New("no descriptor implies its files")

// listMarkerPaths returns where the scanner's marker of a slide may be.
func (s source) listMarkerPaths(pattern string) []string {
	parent := filepath.Dir(s.path)
	switch {
	case strings.Contains(pattern, "*"):
		return []string{filepath.Join(parent, strings.ReplaceAll(pattern, "*", filepath.Base(s.getBasePath())))}
	case s.layout == layoutFile:
		return []string{filepath.Join(parent, pattern)}
	case s.isOnlyPyramid:
		return []string{filepath.Join(s.path, pattern), filepath.Join(parent, pattern)}
	}
	return []string{filepath.Join(s.path, pattern)}
}

// checkMarker returns nil if the slide has a marker. One that is older than a file is from an earlier scan.
func (s *slide) checkMarker(pattern string) error {
	paths := s.listMarkerPaths(pattern)
	failure := fmt.Errorf("the marker %q does not exist", paths[0])
	for _, path := range paths {
		marker, err := os.Stat(path)
		if err != nil {
			continue
		}
		index := slices.IndexFunc(s.files, func(found *file) bool { return found.modifiedAt > marker.ModTime().UnixNano() })
		if index < 0 {
			return nil
		}
		failure = fmt.Errorf("%q is newer than the marker %q", s.files[index].path, path)
	}
	return failure
}

// checkFinished returns why a slide cannot be uploaded yet, or nil. It may set found.isWholeFile.
func (c *Config) checkFinished(found *slide) error {
	markerError := found.checkMarker(c.Marker)
	// Without Watches, the command itself states that the slides are finished. A partial copy of a slide can have its marker.
	isStated := !c.Watches || c.IsRenamed || markerError == nil
	if isStated && c.IsSparse {
		return nil
	}
	err := errNoDescriptor
	switch found.layout {
	case layoutDeepZoom:
		err = found.checkDeepZoom(found.indexFiles())
	case layoutZarr:
		err = found.checkZarr(found.indexFiles())
	}
	switch {
	case isStated && (err == nil || errors.Is(err, errNoDescriptor)):
		return nil
	case isStated:
		return fmt.Errorf("%w; if the scanner omits blank tiles or the descriptor, pass --sparse", err)
	case err == nil && slices.ContainsFunc(found.files, (*file).isLarge):
		err = errors.New("the end of a file of 8 MiB or more cannot be recognized")
	case err == nil && len(found.temporaryPaths) == 0:
		return nil
	case err == nil:
		err = fmt.Errorf("it has the temporary file %q", found.temporaryPaths[0])
	}
	return fmt.Errorf("%w, and %w", err, markerError)
}

// fileIndex has the files of a slide by key.
type fileIndex map[string]*file

func (s *slide) indexFiles() fileIndex {
	files := make(fileIndex, len(s.files))
	for _, found := range s.files {
		files[found.key] = found
	}
	return files
}

func (i fileIndex) requireFile(key string) error {
	if found := i[key]; found == nil || found.size == 0 {
		return fmt.Errorf("its descriptor implies %q, which is missing or empty", key)
	}
	return nil
}

// readDescriptor decodes a file in UTF-8, or in UTF-16 with a byte order mark. Its errors match errNoDescriptor,
// unless the file is missing or truncated.
func (i fileIndex) readDescriptor(key string, unmarshal func([]byte, any) error, descriptor any) error {
	const maxDescriptorSize = 16 << 20
	found := i[key]
	if found == nil {
		return fmt.Errorf("its descriptor %q is missing", key)
	} else if found.size > maxDescriptorSize {
		return errNoDescriptor
	}
	content := make([]byte, found.size, found.size+1)
	err := sourcefile.Read(found.path, content)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content)
	}
	if err == nil {
		err = unmarshal(content, descriptor)
	}
	_, isBrokenXML := errors.AsType[*xml.SyntaxError](err)
	brokenJSON, _ := errors.AsType[*json.SyntaxError](err)
	if isBrokenXML || errors.Is(err, io.EOF) || brokenJSON != nil && int(brokenJSON.Offset) >= len(bytes.TrimRight(content, "\x00")) {
		return fmt.Errorf("its descriptor %q is truncated or malformed: %w", key, err)
	} else if err != nil {
		return fmt.Errorf("%w: read %q: %w", errNoDescriptor, found.path, err)
	}
	return nil
}

// divideRoundingUp returns the number of tiles or parts of partLength that cover length.
func divideRoundingUp(length, partLength int) int {
	return length/partLength + min(length%partLength, 1)
}
