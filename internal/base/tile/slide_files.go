package tile

import (
	"maps"
	"path"
	"slices"
	"strings"
)

const (
	// CompletionMarker is the name, directly in a slide's directory, of the tile whose put completes the slide.
	CompletionMarker = "_SUCCESS"
	// DeepZoomExtension ends the key of a Deep Zoom descriptor.
	DeepZoomExtension = ".dzi"
)

// ZarrMetadataNames are the metadata files of Zarr versions 3 and 2.
var ZarrMetadataNames = []string{"zarr.json", ".zarray", ".zattrs", ".zgroup"}

// IsCompletionMarker reports whether the put of key completes a slide.
func IsCompletionMarker(key string) bool {
	return strings.HasSuffix(key, "/"+CompletionMarker)
}

// GetMarkedSlide returns the slide that a put of key completes, if key is a completion marker.
func GetMarkedSlide(key string) (slide string, isMarker bool) {
	return strings.TrimSuffix(key, CompletionMarker), IsCompletionMarker(key)
}

// IsDescriptor reports whether key describes a Deep Zoom or Zarr slide.
func IsDescriptor(key string) bool {
	return strings.HasSuffix(key, DeepZoomExtension) || slices.Contains(ZarrMetadataNames, path.Base(key))
}

// Comparison says whether a key is stored with a given ETag.
type Comparison string

// The values of a Comparison. ComparisonLost is an equal ETag whose content is unreadable.
const (
	ComparisonAbsent    Comparison = "absent"
	ComparisonEqual     Comparison = "equal"
	ComparisonDifferent Comparison = "different"
	ComparisonLost      Comparison = "lost"
)

// SlideSet has the directories of the slides that an upload completes.
type SlideSet map[string]bool

// AddKey adds the slide of key. The root of a bucket is no slide, and S.dzi does not make its directory one.
// A marker also adds its own directory, which differs from its locality prefix if it is a coordinate, as in slides/0017/.
func (s SlideSet) AddKey(key string) {
	if slide, isMarker := GetMarkedSlide(key); isMarker {
		s[slide] = true
	}
	if directory := GetLocalityPrefix(key); directory != "" && !strings.HasSuffix(key, DeepZoomExtension) {
		s[directory] = true
	}
}

// ListMarkers returns the keys of the markers in groups by depth. Each group must be stored before the next, so that
// S.zarr/ is completed after S.zarr/labels/.
func (s SlideSet) ListMarkers() (groups [][]string) {
	byDepth := map[int][]string{}
	for _, directory := range slices.Sorted(maps.Keys(s)) {
		depth := strings.Count(directory, "/")
		byDepth[depth] = append(byDepth[depth], directory+CompletionMarker)
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		groups = append(groups, byDepth[depth])
	}
	return groups
}

// IfMatchRecord is the PAX record with which a member of a tar upload replaces only a tile that has the given MD5.
const IfMatchRecord = "STRIPESEAL.if-match"
