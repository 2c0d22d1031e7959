package tile

import (
	"maps"
	"slices"
	"strings"
)

// slideEvidence is what an upload shows about a directory. A higher value overrides a lower one.
type slideEvidence int

const (
	hasTiles slideEvidence = iota + 1
	// hasMarkedChild means that a numbered directory in it has a marker, as slides/0017/ in slides/. Its other
	// numbered directories are then other slides, which the upload must not complete.
	hasMarkedChild
	hasMarker
)

// SlideSet selects the slides that an upload completes.
type SlideSet map[string]slideEvidence

// AddKey adds the slide of key, which was uploaded under prefix. No directory outside prefix becomes a slide,
// nor does the root of a bucket, and S.dzi does not make its directory one.
func (s SlideSet) AddKey(prefix, key string) {
	directory, evidence := GetLocalityPrefix(key), hasTiles
	if outermost := prefix[:strings.LastIndexByte(prefix, '/')+1]; len(directory) < len(outermost) {
		directory = outermost
	}
	if slide, isMarker := GetMarkedSlide(key); isMarker {
		s[slide], evidence = hasMarker, hasMarkedChild
	}
	if directory != "" && !strings.HasSuffix(key, DeepZoomExtension) {
		s[directory] = max(s[directory], evidence)
	}
}

// AddSlide adds directory, whatever the keys in it show.
func (s SlideSet) AddSlide(directory string) { s[directory] = hasMarker }

// ListMarkers returns the keys of the markers in groups by depth. Each group must be stored before the next, so that
// S.zarr/ is completed after S.zarr/labels/.
func (s SlideSet) ListMarkers() (groups [][]string) {
	byDepth := map[int][]string{}
	for _, directory := range slices.Sorted(maps.Keys(s)) {
		if depth := strings.Count(directory, "/"); s[directory] != hasMarkedChild {
			byDepth[depth] = append(byDepth[depth], directory+CompletionMarker)
		}
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		groups = append(groups, byDepth[depth])
	}
	return groups
}
