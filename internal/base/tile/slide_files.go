package tile

import (
	"path"
	"slices"
	"strings"
)

const (
	// CompletionMarker is the name, directly in a slide's directory, of the tile whose put completes the slide.
	CompletionMarker = "_SUCCESS"
	// DeepZoomExtension ends the key of a Deep Zoom descriptor.
	DeepZoomExtension = ".dzi"
	// MaxObjectSize is the limit of a large object.
	MaxObjectSize = 1 << 40
)

// ZarrMetadataNames are the metadata files of Zarr versions 3 and 2.
var ZarrMetadataNames = []string{"zarr.json", ".zarray", ".zattrs", ".zgroup"}

// IsCompletionMarker reports whether the put of key completes its slide.
func IsCompletionMarker(key string) bool {
	return key != CompletionMarker && key[len(GetLocalityPrefix(key)):] == CompletionMarker
}

// IsDescriptor reports whether key describes a Deep Zoom or Zarr slide.
func IsDescriptor(key string) bool {
	return strings.HasSuffix(key, DeepZoomExtension) || slices.Contains(ZarrMetadataNames, path.Base(key))
}

// Comparison says whether a key is stored with a given ETag.
type Comparison string

// The values of a Comparison. A key whose content is lost counts as absent.
const (
	ComparisonAbsent    Comparison = "absent"
	ComparisonEqual     Comparison = "equal"
	ComparisonDifferent Comparison = "different"
)
