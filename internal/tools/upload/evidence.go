package upload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// This file decides whether a scanner has finished a slide. No elapsed time counts as evidence.

var errTemporary = errors.New("its name is temporary, so it is unfinished; rename or remove it")

// listMarkerPaths returns where the scanner's marker of only this slide may be.
func (s source) listMarkerPaths(pattern string) []string {
	parent := filepath.Dir(s.path)
	expandPattern := func(name string) string { return filepath.Join(parent, strings.ReplaceAll(pattern, "*", name)) }
	switch isBeside := strings.Contains(pattern, "*"); {
	case isBeside && s.descriptorName != "":
		return []string{expandPattern(strings.TrimSuffix(s.descriptorName, filepath.Ext(s.descriptorName))), expandPattern(s.descriptorName)}
	case s.isMarker:
		return []string{s.path}
	case isBeside || s.layout == layoutFile:
		return []string{expandPattern(filepath.Base(s.path))}
	case s.isOnlyPyramid:
		return []string{filepath.Join(s.path, pattern), filepath.Join(parent, pattern)}
	}
	return []string{filepath.Join(s.path, pattern)}
}

// shareMarker lets the marker of a directory cover the slides in it, unless the scanner marks those one by one.
func (s *slide) shareMarker() {
	if len(s.children) == 0 {
		return
	}
	paths := slices.DeleteFunc(slices.Concat(s.listMarkerPaths(s.markerPattern), s.outerMarkerPaths), func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	})
	if len(paths) == 0 || slices.ContainsFunc(s.children, func(child source) bool { return !child.isOnlyPyramid && child.hasMarker() }) {
		return
	}
	for index, child := range s.children {
		if !child.isPyramid() || child.isOnlyPyramid {
			s.children[index].outerMarkerPaths = paths
		}
	}
}

// checkMarker returns nil if the slide has a marker. One that is older than a file is from an earlier scan. hasAllFiles means
// that a descriptor shows that no file is missing.
func (s *slide) checkMarker(hasAllFiles bool) error {
	paths := slices.Concat(s.listMarkerPaths(s.markerPattern), s.outerMarkerPaths)
	failure := fmt.Errorf("the marker %q does not exist", paths[0])
	for _, path := range paths {
		marker, err := os.Stat(path)
		if err != nil || marker.IsDir() {
			continue
		}
		index := slices.IndexFunc(s.files, func(found *file) bool {
			return found.modifiedAt > marker.ModTime().UnixNano() && !tile.IsCompletionMarker(found.key)
		})
		// A copy that preserves times may bring the marker first. It restores the time of a directory when that is finished.
		isCopying := !hasAllFiles && min(s.lastArrivalAt, s.lastDirectoryChangeAt) > getArrivalTime(marker)
		switch {
		case index >= 0:
			failure = fmt.Errorf("%q is newer than the marker %q", s.files[index].path, path)
		case isCopying:
			failure = fmt.Errorf("files have arrived after the marker %q; if their copy has ended, write the marker again", path)
		default:
			return nil
		}
	}
	return failure
}

// checkFinished returns why a slide cannot be uploaded yet, or nil. It sets isWhole in its tiles.
func (c *Config) checkFinished(found *slide) error {
	if len(found.temporaryPaths) > 0 {
		err := fmt.Errorf("%q: %w", found.temporaryPaths[0], errTemporary)
		if !found.mayHoldOtherSlides() {
			return err
		}
		found.withheldReason = err
	}
	findings, err := found.inspectDescriptor()
	if err != nil {
		return err
	} else if findings.absent != nil && !c.IsSparse {
		return fmt.Errorf("%w; if the scanner omits that, as it may a blank tile, pass --sparse", findings.absent)
	}
	missingFiles := cmp.Or(findings.absent, findings.undescribed)
	markerError := found.checkMarker(missingFiles == nil)
	switch {
	case markerError == nil || c.IsRenamed && c.Marker == "":
		return nil
	case c.Marker != "" && !slices.ContainsFunc(found.files, func(member *file) bool { return !member.isOfChild }):
		found.files = nil // The slides in it have their own markers.
		return nil
	case c.Marker != "":
		return markerError
	case findings.unknownEnd != nil:
		return fmt.Errorf("%w, and %w; if it is finished, write that marker or pass --renamed", findings.unknownEnd, markerError)
	case !c.Watches: // The command itself states that the scanner has ended.
		return nil
	case missingFiles != nil:
		return fmt.Errorf("%w, and %w", missingFiles, markerError)
	case c.IsSparse:
		return markerError
	}
	return nil
}
