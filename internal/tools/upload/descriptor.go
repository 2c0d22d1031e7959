package upload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"stripeseal/internal/tools/sourcefile"
)

// This file compares the files of a slide with its descriptor.

const maxDescriptorSize = 256 << 20

// inspection has the findings that other evidence may outweigh. Each is the first of its kind.
type inspection struct {
	*slide
	byKey map[string]*file
	// absent is a file that a writer of sparse slides may omit.
	absent error
	// unknownEnd is a tile whose truncation cannot be recognized.
	unknownEnd error
	// undescribed is why the slide may have more files than a descriptor implies.
	undescribed error
}

// inspectDescriptor returns an error if the slide is unfinished whatever else is known. It sets isWhole in the tiles.
func (s *slide) inspectDescriptor() (*inspection, error) {
	i := &inspection{slide: s, byKey: s.indexFiles()}
	if s.descriptorName != "" && s.layout != layoutVSI && !s.hasFileInside() {
		return i, fmt.Errorf("the directory %q is missing or empty", s.path)
	}
	switch s.layout {
	case layoutDeepZoom:
		return i, i.checkDeepZoom()
	case layoutZarr:
		return i, i.checkZarr()
	case layoutZoomify:
		return i, i.checkZoomify()
	case layoutIIIF:
		return i, i.checkIIIF()
	}
	i.addUndescribed("no descriptor shows that all its files are whole")
	switch s.layout {
	case layoutMRXS:
		return i, i.checkMRXS()
	case layoutVSI:
		return i, i.checkVSI()
	case layoutDICOMDIR:
		return i, i.checkDICOMDIR()
	}
	return i, nil
}

func (i *inspection) addAbsent(format string, arguments ...any) {
	i.absent = cmp.Or(i.absent, fmt.Errorf(format, arguments...))
}

func (i *inspection) addUndescribed(format string, arguments ...any) {
	i.undescribed = cmp.Or(i.undescribed, fmt.Errorf(format, arguments...))
}

// expectFile reports whether key exists, and records it otherwise.
func (i *inspection) expectFile(key string) bool {
	if i.byKey[key] == nil {
		i.addAbsent("its descriptor implies %q, which is missing", key)
	}
	return i.byKey[key] != nil
}

// readBytes returns the content of a descriptor.
func (i *inspection) readBytes(key string) ([]byte, error) {
	found := i.byKey[key]
	if found == nil {
		return nil, fmt.Errorf("its descriptor %q is missing", key)
	} else if found.size > maxDescriptorSize {
		return nil, fmt.Errorf("its descriptor %q has %d bytes; the limit is %d", key, found.size, maxDescriptorSize)
	}
	content := make([]byte, found.size, found.size+1)
	if err := sourcefile.Read(found.path, content); err != nil {
		return nil, fmt.Errorf("read %q: %w", found.path, err)
	}
	return content, nil
}

// readDescriptor decodes a file in UTF-8, or in UTF-16 with a byte order mark.
func (i *inspection) readDescriptor(key string, unmarshal func([]byte, any) error, descriptor any) error {
	content, err := i.readBytes(key)
	if err != nil {
		return err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content); err == nil {
		err = unmarshal(content, descriptor)
	}
	if err != nil {
		return fmt.Errorf("its descriptor %q is truncated or malformed: %w", key, err)
	}
	return nil
}

// readSignedDescriptor is for a name that other formats may use too. It decodes only content that starts with signature,
// or that is blank. No interrupted write of the descriptor gives any other.
func (i *inspection) readSignedDescriptor(key string, signature byte, unmarshal func([]byte, any) error, descriptor any) (isDecoded bool, err error) {
	err = i.readDescriptor(key, func(content []byte, descriptor any) error {
		if text := bytes.Trim(content, "\x00 \t\r\n\uFFFD"); len(text) > 0 && text[0] != signature {
			i.addUndescribed("%q is no descriptor", key)
			return nil
		}
		isDecoded = true
		return unmarshal(content, descriptor)
	}, descriptor)
	return isDecoded && err == nil, err
}

// unmarshalXML ignores the declared encoding, because content has been converted to UTF-8.
func unmarshalXML(content []byte, value any) error {
	decoder := xml.NewDecoder(bytes.NewReader(content))
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	return decoder.Decode(value)
}

var stringOrNonFiniteNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?Infinity|NaN`)

// unmarshalJSON reads the non-finite numbers that Python writes as null.
func unmarshalJSON(content []byte, value any) error {
	if !json.Valid(content) {
		content = stringOrNonFiniteNumber.ReplaceAllFunc(content, func(token []byte) []byte {
			if token[0] == '"' {
				return token
			}
			return []byte("null")
		})
	}
	return json.Unmarshal(content, value)
}

// divideRoundingUp returns the number of tiles or parts of partLength that cover length.
func divideRoundingUp(length, partLength int) int {
	return length/partLength + min(length%partLength, 1)
}
