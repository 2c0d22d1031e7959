package upload

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"stripeseal/internal/base/tile"
)

// This file walks a tree of slides, in which a directory is complete only after all slides inside it.

// visitSlides passes each slide at or below s to visit, the nested ones first, until it returns false. It does not
// scan those that isSkipped selects.
func (s source) visitSlides(isSkipped func(source) bool, visit func(*slide) bool) bool {
	if isSkipped(s) {
		return true
	}
	found := s.scanSlide()
	found.shareMarker()
	for _, child := range found.children {
		if !child.visitSlides(isSkipped, visit) {
			return false
		}
	}
	for _, single := range found.removeSingleFiles() {
		if !visit(single) {
			return false
		}
	}
	return visit(found)
}

// removeSingleFiles returns a layoutFile for each file that is uploaded without the others of its directory.
func (s *slide) removeSingleFiles() (singles []*slide) {
	if s.layout != layoutDirectory {
		return nil
	}
	isMarker, isMarked := s.findFileMarkers()
	isDivided := s.name == "" || s.hasPyramid || s.hasNumberedSlide
	s.files = slices.DeleteFunc(s.files, func(member *file) bool {
		if !isDivided && !isMarker[member.key] && (!isMarked[member.key] || member.isOfChild) {
			return false
		} else if !tile.IsCompletionMarker(member.key) && !member.isOfChild {
			location := source{layout: layoutFile, path: member.path, name: member.key, isMarker: isMarker[member.key], markerPattern: s.markerPattern}
			location.outerMarkerPaths = slices.Concat(s.listMarkerPaths(s.markerPattern), s.outerMarkerPaths)
			member.slide = &slide{source: location, files: []*file{member}}
			member.slide.fingerprint, singles = member.slide.computeFingerprint(), append(singles, member.slide)
		}
		return true
	})
	return singles
}

// findFileMarkers returns the keys of the markers that are beside a file or a slide, and of those files. There are none if
// the directory has a marker as a whole.
func (s *slide) findFileMarkers() (isMarker, isMarked map[string]bool) {
	if !strings.Contains(s.markerPattern, "*") || s.hasMarker() {
		return nil, nil
	}
	files, isMarker, isMarked := s.indexFiles(), map[string]bool{}, map[string]bool{}
	addMarker := func(marked source) {
		for _, markerPath := range marked.listMarkerPaths(s.markerPattern) {
			if key := getParentName(marked.name) + filepath.Base(markerPath); files[key] != nil {
				isMarker[key], isMarked[marked.name] = true, true
			}
		}
	}
	for _, member := range s.files {
		addMarker(source{layout: layoutFile, path: member.path, name: member.key})
	}
	for _, child := range s.children {
		addMarker(child)
	}
	return isMarker, isMarked
}

// unfinishedSet has, for the name of each directory, a slide inside it that is not uploaded. It is safe for concurrent use.
type unfinishedSet struct{ byDirectory sync.Map }

func (u *unfinishedSet) addSlide(name string) {
	for directory := getParentName(name); directory != ""; directory = getParentName(directory) {
		u.byDirectory.LoadOrStore(directory, name)
	}
}

func (u *unfinishedSet) addFailures(slides []*slide) {
	for _, found := range slides {
		if found.getError() != nil || found.withheldReason != nil || found.isBesideMarkedSlide || len(found.temporaryPaths) > 0 {
			u.addSlide(found.name)
		}
	}
}

// withholdMarker keeps a directory incomplete if a slide inside it is unfinished. It also leaves their descriptors to them.
func (u *unfinishedSet) withholdMarker(found *slide) {
	if name, isUnfinished := u.byDirectory.Load(found.name); isUnfinished && len(found.children) > 0 {
		found.withheldReason = fmt.Errorf("%q is not uploaded", name)
		found.files = slices.DeleteFunc(found.files, func(member *file) bool { return member.isOfChild })
	}
}
