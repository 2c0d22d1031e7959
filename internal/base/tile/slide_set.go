package tile

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// slideEvidence is what an upload shows about a directory, as a set of bits.
type slideEvidence int

const (
	hasTiles slideEvidence = 1 << iota
	// isDeclared means that it has a marker or Zarr's metadata, and so is a slide whatever else it has.
	isDeclared
	// hasNumberedSlide means that a numbered directory in it is a slide, as slides/0017/ in slides/. Its own marker would
	// also complete the other numbered directories, which other uploads may be writing.
	hasNumberedSlide
	// hasMarkedSlide means that such a slide has a marker. Those without one may then be unfinished.
	hasMarkedSlide
	// hasLevelSlide replaces hasNumberedSlide if the number may be a level. With hasDICOMFile, that level is a part of it.
	hasLevelSlide
	hasDICOMFile
)

// SlideSet selects the slides that an upload completes.
type SlideSet map[string]slideEvidence

// AddKey adds the slide of key, which was uploaded under prefix. No directory outside prefix becomes a slide,
// nor does the root of a bucket, and S.dzi alone makes none.
func (s SlideSet) AddKey(prefix, key string) {
	outermost, _ := path.Split(prefix)
	slide, locality := max(GetSlide(key), outermost), max(GetLocalityPrefix(key), outermost)
	if slide == "" || strings.HasSuffix(key, DeepZoomExtension) {
		return
	}
	own, outer := hasTiles, hasNumberedSlide
	switch directory, _ := path.Split(key); {
	case IsCompletionMarker(key):
		own, outer = isDeclared, hasNumberedSlide|hasMarkedSlide
	case directory == slide && IsZarrMetadata(key):
		own = isDeclared
	case IsDICOM(key):
		own |= hasDICOMFile
	}
	if outer == hasNumberedSlide && MayBeLevel(slide) {
		outer = hasLevelSlide
	}
	for s[slide] |= own; len(slide) > len(locality); s[slide] |= outer {
		slide = getParentDirectory(slide)
	}
}

// AddSlide adds directory, whatever the keys in it show.
func (s SlideSet) AddSlide(directory string) { s[directory] |= isDeclared }

func (s SlideSet) isCompleted(directory string) bool {
	switch evidence, parent := s[directory], getParentDirectory(directory); {
	case evidence&isDeclared != 0:
		return true
	case evidence != hasTiles && evidence&^hasLevelSlide != hasTiles|hasDICOMFile:
		return false
	case GetLocalityPrefix(directory) == directory:
		return true
	default:
		return s[parent]&hasMarkedSlide == 0 && (s[parent]&hasDICOMFile == 0 || s[parent]&hasNumberedSlide != 0)
	}
}

// ListMarkers returns the keys of the markers in groups by depth. Each group must be stored before the next, so that
// S.zarr/ is completed after S.zarr/labels/.
func (s SlideSet) ListMarkers() (groups [][]string) {
	byDepth := map[int][]string{}
	for _, directory := range slices.Sorted(maps.Keys(s)) {
		if depth := strings.Count(directory, "/"); s.isCompleted(directory) {
			byDepth[depth] = append(byDepth[depth], directory+CompletionMarker)
		}
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		groups = append(groups, byDepth[depth])
	}
	return groups
}
