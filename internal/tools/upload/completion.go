package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// This file completes exactly the stored state that equals the local files: it reads the version of a directory, compares
// the ETags and the number of its tiles, and sends that version with the marker.

// maxCompletionAttemptCount bounds the verifications of a directory that keeps changing in the cluster.
const maxCompletionAttemptCount = 8

var errUnversionedRetry = errors.New("a marker without a version needs a new verification")

// markedDirectory is a directory that one marker completes.
type markedDirectory struct {
	name   string
	marker *file
	// files is those that the cluster counts in it, except for innerMarkerCount markers of its numbered directories.
	files            []*file
	innerMarkerCount int
	// The outermost directory of a slide also needs its outerFiles, such as S.dzi, and the completion of all its inner ones.
	outerFiles []*file
	inner      []*markedDirectory
	// isLeftOut means that it holds other slides too. Its marker is left out, and the files are still stored.
	isLeftOut bool
	// state is the last one that was read. It has no version if a node is too old.
	state tile.SlideState
}

// planMarkers sets s.directories, innermost first, and returns the files that no marker's verification covers.
func (s *slide) planMarkers() (unmarked []*file) {
	files, selected, byName := s.indexFiles(), tile.SlideSet{}, map[string]*markedDirectory{}
	if s.layout != layoutFile && !s.isBesideMarkedSlide && s.withheldReason == nil && s.hasFileInside() {
		for key := range files {
			selected.AddKey(s.name, key)
		}
		if s.isTree() && s.name != "" {
			selected.AddSlide(s.name)
		}
	}
	markerKeys := slices.Concat(selected.ListMarkers()...)
	if index := slices.IndexFunc(markerKeys, func(key string) bool { return len(key) > tile.MaxKeyLength }); index >= 0 {
		s.setError(fmt.Errorf("the marker %q has %d bytes; the limit is %d", markerKeys[index], len(markerKeys[index]), tile.MaxKeyLength))
		return nil
	}
	for _, key := range markerKeys {
		name, _ := tile.GetMarkedSlide(key)
		byName[name] = &markedDirectory{name: name, marker: cmp.Or(files[key], &file{fileVersion: fileVersion{key: key}, slide: s})}
		s.directories = append(s.directories, byName[name])
	}
	// visitOwners passes on each directory whose tile count includes key.
	visitOwners := func(key string, visit func(*markedDirectory)) (hasOwner bool) {
		for end := len(tile.GetLocalityPrefix(key)); end <= len(key); end++ {
			if end > 0 && key[end-1] == '/' && byName[key[:end]] != nil && key[end:] != tile.CompletionMarker {
				visit(byName[key[:end]])
				hasOwner = true
			}
		}
		return hasOwner
	}
	for _, directory := range s.directories {
		visitOwners(directory.marker.key, func(owner *markedDirectory) { owner.innerMarkerCount++ })
	}
	for _, member := range s.listTiles() {
		if !visitOwners(member.key, func(owner *markedDirectory) { owner.files = append(owner.files, member) }) {
			unmarked = append(unmarked, member)
		}
	}
	outermost := byName[s.name]
	if outermost == nil {
		return unmarked
	}
	outermost.outerFiles, outermost.inner = unmarked, s.directories[:len(s.directories)-1]
	return nil
}

// listTiles returns the files without the markers.
func (s *slide) listTiles() []*file {
	return selectFiles(s.files, func(member *file) bool { return !tile.IsCompletionMarker(member.key) })
}

// mayHoldOtherSlides reports whether the files of a layoutDirectory are slides by themselves, or lie beside slides.
func (s *slide) mayHoldOtherSlides() bool {
	return s.layout == layoutDirectory && !s.hasDICOMFile() && (len(s.children) > 0 || slices.ContainsFunc(s.files, isWholeSlide))
}

// selectDirectories returns those that may still get their markers.
func selectDirectories(directories []*markedDirectory) []*markedDirectory {
	return slices.DeleteFunc(slices.Clone(directories), func(directory *markedDirectory) bool {
		return directory.isLeftOut || directory.marker.slide.getError() != nil
	})
}

// readStates sets the state of each directory.
func (u *uploader) readStates(ctx context.Context, directories []*markedDirectory) error {
	markers, byMarker := make([]*file, len(directories)), map[*file]*markedDirectory{}
	for index, directory := range directories {
		markers[index], byMarker[directory.marker], directory.state = directory.marker, directory, tile.SlideState{}
	}
	return u.runBatches(ctx, markers, func(ctx context.Context, batch []*file) error {
		names := make([]string, len(batch))
		for index, marker := range batch {
			names[index] = byMarker[marker].name
		}
		states, err := u.bucket.ReadSlideStates(ctx, names)
		for index, state := range states {
			byMarker[batch[index]].state = state
		}
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		return err
	})
}

// completeSlides puts the markers of the slides whose files have not changed, the outermost ones last.
func (u *uploader) completeSlides(ctx context.Context, slides []*slide) error {
	names, byMarker := tile.SlideSet{}, map[string]*markedDirectory{}
	for _, found := range slides {
		if len(found.files) == 0 || found.getError() != nil {
			continue
		}
		rescanned := found.scanSlide()
		if !slices.EqualFunc(rescanned.children, found.children, func(a, b source) bool { return a.name == b.name }) {
			found.withheldReason, found.directories = cmp.Or(found.withheldReason, errors.New("its subdirectories have changed")), nil
		}
		switch {
		case rescanned.getError() != nil || rescanned.fingerprint != found.fingerprint:
			found.setError(errUnfinished)
		case found.withheldReason != nil:
			u.AddNotice("%q gets no marker, because %v", found.name, found.withheldReason)
		case found.isBesideMarkedSlide:
			u.AddNotice("%q gets no marker, because it has none and another numbered directory beside it has", found.name)
		}
		for _, directory := range found.directories {
			names.AddSlide(directory.name)
			byMarker[directory.marker.key] = directory
		}
	}
	for _, keys := range names.ListMarkers() {
		group := make([]*markedDirectory, len(keys))
		for index, key := range keys {
			group[index] = byMarker[key]
		}
		if err := u.completeDirectories(ctx, group); err != nil {
			return err
		}
	}
	for _, found := range slides {
		for _, directory := range selectDirectories(found.directories) {
			if !found.isTree() || directory.name == found.name {
				u.AddSummary(progress.Summary{CompletedCount: 1})
				u.AddNotice("completed %q", directory.name)
			}
		}
	}
	return nil
}

// completeDirectories takes directories of which none contains another.
func (u *uploader) completeDirectories(ctx context.Context, directories []*markedDirectory) error {
	for attempt := 0; len(directories) > 0; attempt++ {
		if err := u.verifyDirectories(ctx, selectDirectories(directories)); err != nil {
			return err
		}
		var markers []*file
		for _, directory := range selectDirectories(directories) {
			switch marker := directory.marker; {
			case attempt > 0 && directory.state.IsComplete: // An attempt without a response has succeeded, or another upload.
			case attempt == maxCompletionAttemptCount:
				marker.slide.setError(fmt.Errorf("%q keeps changing in the cluster", directory.name))
			default:
				marker.slideVersion, marker.comparison, markers = directory.state.Version, tile.ComparisonAbsent, append(markers, marker)
			}
		}
		if err := u.runBatches(ctx, markers, u.sendMarkers); err != nil {
			return err
		}
		isPending := map[*file]bool{}
		for _, marker := range selectFiles(markers, isAbsent) {
			isPending[marker] = true
		}
		directories = slices.DeleteFunc(directories, func(directory *markedDirectory) bool { return !isPending[directory.marker] })
	}
	return nil
}

// verifyDirectories reads their states, and then sets the error of each slide that differs from its files.
func (u *uploader) verifyDirectories(ctx context.Context, directories []*markedDirectory) error {
	var files []*file
	described := slices.Clone(directories)
	for _, directory := range directories {
		files, described = append(append(files, directory.files...), directory.outerFiles...), append(described, directory.inner...)
	}
	err := u.readStates(ctx, described)
	if err == nil {
		err = u.runBatches(ctx, files, u.verifyFiles)
	}
	if err == nil {
		err = u.checkTileCounts(ctx, directories)
	}
	if err != nil {
		return err
	}
	for _, directory := range directories {
		for _, inner := range directory.inner {
			if inner.state.Version != "" && !inner.state.IsComplete {
				directory.marker.slide.setError(fmt.Errorf("%q was changed or deleted during the upload", inner.name))
			}
		}
	}
	return nil
}

// sendMarkers leaves the comparison absent for the markers that need another verification.
func (u *uploader) sendMarkers(ctx context.Context, batch []*file) error {
	err := u.bucket.ExtractArchive(ctx, true, func(isRetry bool) ([]byte, error) {
		if isRetry && slices.ContainsFunc(batch, func(marker *file) bool { return marker.slideVersion == "" }) {
			return nil, errUnversionedRetry
		}
		return buildArchive(batch)
	})
	if s3client.IsConditionFailed(err) || s3client.IsUnsupported(err) || errors.Is(err, errUnversionedRetry) {
		return nil
	} else if err != nil {
		return err
	}
	for _, marker := range batch {
		marker.comparison = tile.ComparisonEqual
	}
	return nil
}
