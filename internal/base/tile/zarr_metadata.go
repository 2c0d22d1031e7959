package tile

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// FirstWriteName is the metadata in which a key of Zarr's metadata keeps the time of its first write under a
// retention. Below feature level 4 only an overwrite adds it. Clients hide it, and no HTTP header can have this name.
const FirstWriteName = "stripeseal:first-write"

const (
	firstWriteDigitCount = 12
	// firstWriteStart is the start of that field in the encoding of client/attributes.go, which every release reads.
	firstWriteStart = "\x09" + string(rune(2*len(FirstWriteName))) + FirstWriteName + string(rune(2*firstWriteDigitCount))
	// FirstWriteSize is the number of bytes that AppendFirstWrite adds.
	FirstWriteSize = len(firstWriteStart) + firstWriteDigitCount
)

// consolidatedMetadataName is the copy of all metadata of a Zarr 2 group.
const consolidatedMetadataName = ".zmetadata"

// IsZarrMetadata reports whether key names a document that Zarr 2 or 3 rewrites while it creates an image.
func IsZarrMetadata(key string) bool {
	name := key[strings.LastIndexByte(key, '/')+1:]
	return slices.Contains(ZarrMetadataNames, name) || name == consolidatedMetadataName
}

// AppendFirstWrite returns a copy of attributes that ends with firstWriteAt, in Unix milliseconds.
func AppendFirstWrite(attributes []byte, firstWriteAt int64) []byte {
	return fmt.Appendf(slices.Clip(attributes), "%s%0*x", firstWriteStart, firstWriteDigitCount, firstWriteAt)
}

// SplitFirstWrite returns the attributes without the field of AppendFirstWrite, and the time of the first write.
// That is never after ModifiedAt, so a sender that forges the field only shortens its own grace time.
func (i *Info) SplitFirstWrite() (attributes []byte, firstWriteAt int64) {
	start := max(len(i.Attributes)-FirstWriteSize, 0)
	digits, hasField := bytes.CutPrefix(i.Attributes[start:], []byte(firstWriteStart))
	if !hasField {
		return i.Attributes, i.ModifiedAt
	}
	stored, _ := strconv.ParseUint(string(digits), 16, 4*firstWriteDigitCount) // A malformed time is 0.
	return i.Attributes[:start], min(int64(stored), i.ModifiedAt)
}
