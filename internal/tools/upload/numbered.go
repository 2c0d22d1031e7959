package upload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// This file decides which numbered directories are slides of their own, as tile.SlideSet does for their keys.

// hasMarker reports whether the directory has the scanner's marker, of any age, or one for the cluster.
func (s source) hasMarker() bool {
	return slices.ContainsFunc(append(s.listMarkerPaths(s.markerPattern), filepath.Join(s.path, tile.CompletionMarker)), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && !info.IsDir()
	})
}

func (s *slide) hasDICOMFile() bool {
	return slices.ContainsFunc(s.files, func(member *file) bool { return tile.IsDICOM(member.key) })
}

// isOwnSlide takes a numbered directory.
func (s *slide) isOwnSlide() bool {
	return s.hasPyramid || s.hasNumberedSlide || s.hasMarker() ||
		slices.ContainsFunc(s.files, func(member *file) bool { return strings.HasPrefix(tile.GetSlide(member.key), s.name) })
}

// addNumberedDirectories follows the files of a layoutDirectory. If s has a marker, that states that all are finished, so
// they are uploaded with s. So are the levels of a DICOM series.
func (s *slide) addNumberedDirectories(numbered []source) {
	if len(numbered) == 0 {
		return
	}
	var scanned []*slide
	for _, child := range numbered {
		nested := child.scanSlide()
		scanned, s.hasPyramid = append(scanned, nested), s.hasPyramid || nested.hasPyramid
	}
	hasMarkedSlide := slices.ContainsFunc(numbered, source.hasMarker)
	hasOnlyLevels := !slices.ContainsFunc(numbered, func(child source) bool { return !tile.MayBeLevel(child.name) })
	isUndivided := !s.hasPyramid && (s.hasMarker() || hasOnlyLevels && !hasMarkedSlide && s.hasDICOMFile())
	for _, nested := range scanned {
		if nested.isTree() || !isUndivided && nested.isOwnSlide() {
			nested.isBesideMarkedSlide = hasMarkedSlide && !nested.hasMarker()
			s.children, s.hasNumberedSlide = append(s.children, nested.source), true
		} else {
			s.addScannedDirectory(nested)
		}
	}
}

// addScannedDirectory makes nested, which has no pyramid, and its numbered slides a part of s.
func (s *slide) addScannedDirectory(nested *slide) {
	for _, member := range nested.files {
		member.slide = s
	}
	s.files, s.temporaryPaths = append(s.files, nested.files...), append(s.temporaryPaths, nested.temporaryPaths...)
	s.systemKeys = append(s.systemKeys, nested.systemKeys...)
	s.setError(nested.getError())
	s.lastArrivalAt, s.lastDirectoryChangeAt = max(s.lastArrivalAt, nested.lastArrivalAt), max(s.lastDirectoryChangeAt, nested.lastDirectoryChangeAt)
	s.lastNonSystemChangeAt = max(s.lastNonSystemChangeAt, nested.lastNonSystemChangeAt)
	for _, child := range nested.children {
		if !child.isTree() && tile.GetLocalityPrefix(child.name) != child.name {
			s.addScannedDirectory(child.scanSlide())
		} else {
			s.children = append(s.children, child)
		}
	}
}
