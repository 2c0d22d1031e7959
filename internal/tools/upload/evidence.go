package upload

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
)

// This file decides whether a scanner has finished a slide. Elapsed time alone is no evidence.

const (
	// One rename may give a file and its directory times that differ by maxTimeDifference nanoseconds.
	maxTimeDifference = int64(20 * time.Millisecond)
	// maxCopyPause is how long a watch waits for the next file of a copy that has brought the marker early.
	maxCopyPause = 20 * time.Second
)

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
func (c *Config) checkMarker(found *slide, hasAllFiles bool) error {
	paths := slices.Concat(found.listMarkerPaths(found.markerPattern), found.outerMarkerPaths)
	failure := fmt.Errorf("the marker %q does not exist", paths[0])
	for _, path := range paths {
		marker, err := os.Stat(path)
		if err != nil || marker.IsDir() {
			continue
		}
		index := slices.IndexFunc(found.files, func(member *file) bool {
			return member.modifiedAt > marker.ModTime().UnixNano() && !tile.IsCompletionMarker(member.key)
		})
		if index >= 0 {
			failure = fmt.Errorf("%q is newer than the marker %q", found.files[index].path, path)
		} else if failure = c.checkCopy(found, path, marker); failure == nil || hasAllFiles {
			return nil
		}
	}
	return failure
}

// isAddedAt reports whether the creation or the rename of path explains changedAt, the modification time of its directory.
func isAddedAt(path string, changedAt int64) bool {
	info, err := os.Lstat(path)
	if err != nil {
		return false
	}
	isNear := func(eventAt int64) bool { return max(eventAt-changedAt, changedAt-eventAt) <= maxTimeDifference }
	arrivedAt, createdAt := getArrivalTime(info), getCreationTime(path, info)
	// Without a creation time, any later write may follow a creation at changedAt.
	return isNear(arrivedAt) || isNear(createdAt) || createdAt <= 0 && arrivedAt > changedAt
}

// checkCopy returns an error if a copy that preserves times has brought the marker at path, has gone on, and may not have ended.
// Some tools restore the time of a directory last. The others leave the time at which its last file has arrived.
func (c *Config) checkCopy(found *slide, path string, marker fs.FileInfo) error {
	arrivedAt := getArrivalTime(marker)
	hasPreservedTime := arrivedAt > marker.ModTime().UnixNano()+maxTimeDifference
	switch {
	case found.lastDirectoryChangeAt <= arrivedAt || found.lastArrivalAt <= arrivedAt && !hasPreservedTime:
	case found.lastNonSystemChangeAt > max(found.lastArrivalAt, arrivedAt)+maxTimeDifference:
		return fmt.Errorf("a file was removed after the marker %q had arrived, as by an interrupted copy; if the slide is whole, write the marker again", path)
	case c.Watches && found.lastArrivalAt > arrivedAt && time.Since(time.Unix(0, found.lastArrivalAt)) < maxCopyPause:
		return fmt.Errorf("files are still arriving after the marker %q", path)
	}
	return nil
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
	if found.layout == layoutDirectory && len(found.children) == 0 && !slices.ContainsFunc(found.listTiles(), func(member *file) bool {
		return member.key != found.name+found.markerPattern
	}) {
		return errors.New("it has no file besides its marker")
	}
	findings, err := found.inspectDescriptor()
	if err != nil {
		return err
	} else if findings.absent != nil && !c.IsSparse {
		return fmt.Errorf("%w; if the scanner omits that, as it may a blank tile, pass --sparse", findings.absent)
	}
	missingFiles := cmp.Or(findings.absent, findings.undescribed)
	markerError := c.checkMarker(found, missingFiles == nil)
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
