package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// This file gives each copied slide its state. A marker completes its copy only if the source's slide is complete, both have
// the same keys and ETags, and neither has changed during that comparison. Any other marker is stored as one that completes nothing.

// maxVerifyAttemptCount limits the comparisons of a slide that keeps changing.
const maxVerifyAttemptCount = 4

var (
	errSlideChanging = fmt.Errorf("%w: its slide has changed during each comparison", errWaiting)
	errStaleMarker   = errors.New("its slide is not complete, which the destination can record only after `stripeseal upgrade finalize`")
)

// slideCopier has what differs between an import and a follower. Its names are those of the source.
type slideCopier interface {
	// listSlide yields the source's tiles of slide, and maybe those of its subdirectories.
	listSlide(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error]
	// listPartEntries yields the source's parts of the image slide, and maybe other tiles.
	listPartEntries(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error]
	// copyRelatedKeys precedes the completion of slides. It copies their descriptors and named directories, or adds a failure.
	copyRelatedKeys(ctx context.Context, slides []string) error
	// copyAgain copies what differs in slides.
	copyAgain(ctx context.Context, slides []string) error
}

// markerOptions is how a marker is written, even if the destination has an equal one.
type markerOptions struct {
	completesNoSlide bool
	// slideVersion, unless empty, is client.Condition.IfSlideVersion.
	slideVersion string
}

// markedSlide is a slide that has a marker in the source.
type markedSlide struct {
	name   string
	marker s3client.Entry
	// isMarkerDifferent means that the marker is copied in any case. isMarkerNewer means that the destination's is kept if possible.
	isMarkerDifferent, isMarkerNewer bool
	source, destination              client.SlideState
	isEqual                          bool
}

// sourceSlides is the SlideReader of a source.
type sourceSlides struct{ *s3client.Bucket }

func (s sourceSlides) ReadSlideStates(ctx context.Context, _ string, slides []string) ([]client.SlideState, error) {
	return s.Bucket.ReadSlideStates(ctx, slides)
}

func (s sourceSlides) ReadChanges(ctx context.Context, _ string, options client.ChangeOptions) (client.ChangePage, error) {
	page, err := s.Bucket.ReadChanges(ctx, options)
	if s3client.IsUnsupported(err) || s3client.IsInvalid(err) {
		err = fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return page, err
}

func (i *bucketImporter) getDestinationName(name string) string {
	return i.Destination.Prefix + name[len(i.SourceLocation.Prefix):]
}

// readStates takes the marker of a store without slides for a completion. It leaves the Version of such a store empty.
func (i *bucketImporter) readStates(ctx context.Context, slides []*markedSlide) error {
	sourceNames, destinationNames := make([]string, len(slides)), make([]string, len(slides))
	for index, slide := range slides {
		sourceNames[index], destinationNames[index] = slide.name, i.getDestinationName(slide.name)
	}
	if i.guard == nil && slices.ContainsFunc(sourceNames, func(slide string) bool { return mayHaveParts(slide, "") }) {
		i.syncFeeds(ctx)
	}
	sources, sourceError := []client.SlideState(nil), errors.ErrUnsupported
	if i.Source.IsStripeseal() {
		sources, sourceError = readSlideStates(ctx, sourceSlides{i.Source}, "", sourceNames)
	}
	destinations, destinationError := readSlideStates(ctx, i.store, i.Destination.Bucket, destinationNames)
	for index, slide := range slides {
		slide.source, slide.destination = client.SlideState{IsComplete: true}, client.SlideState{IsComplete: !slide.isMarkerDifferent, TileCount: unknownTileCount}
		if sourceError == nil {
			slide.source = sources[index]
		}
		if destinationError == nil {
			slide.destination = destinations[index]
		}
	}
	for _, err := range []error{sourceError, destinationError} {
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return fmt.Errorf("read the states of slides: %w", err)
		}
	}
	return nil
}

// syncFeeds waits until the earlier changes of parts have ended the completions of their images in both stores. A follower
// reads those ends from the feeds instead. The read of the states reports a store that is unavailable.
func (i *bucketImporter) syncFeeds(ctx context.Context) {
	if i.Source.IsStripeseal() {
		_, _ = readFeedEnd(ctx, sourceSlides{i.Source}, i.SourceLocation)
	}
	_, _ = readFeedEnd(ctx, i.store, i.Destination)
}

// copyMarkers copies those of i.markers, the innermost slides first. No other copy may be running.
func (i *bucketImporter) copyMarkers(ctx context.Context, copier slideCopier) error {
	for _, group := range i.markers.listGroups() {
		for slides := range slices.Chunk(group, tile.MaxSlideStateCount) {
			markers := make([]s3client.Entry, len(slides))
			for index, slide := range slides {
				markers[index] = i.markers.markers[slide]
			}
			if err := i.copyMarkerGroup(ctx, copier, markers); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *bucketImporter) copyMarkerGroup(ctx context.Context, copier slideCopier, markers []s3client.Entry) error {
	clear(i.markerOptions)
	i.AddSummary(progress.Summary{FoundCount: int64(len(markers))})
	slides, err := i.planMarkers(ctx, markers)
	if err == nil {
		err = i.readStates(ctx, slides)
	}
	if err != nil {
		return err
	}
	slides = slices.DeleteFunc(slides, func(slide *markedSlide) bool {
		return !slide.isMarkerDifferent && (slide.destination.IsComplete == slide.source.IsComplete || slide.isMarkerNewer && slide.destination.IsComplete)
	})
	complete := slices.DeleteFunc(slices.Clone(slides), func(slide *markedSlide) bool { return !slide.source.IsComplete })
	if err := copier.copyRelatedKeys(ctx, getSlideNames(complete)); err != nil {
		return err
	}
	changing, err := i.verifySlides(ctx, copier, slices.DeleteFunc(complete, func(slide *markedSlide) bool { return i.markers.hasFailure(slide.name) }))
	if err != nil {
		return err
	}
	var written []s3client.Entry
	for _, slide := range slides {
		isComplete := slide.source.IsComplete && slide.isEqual
		switch {
		case i.markers.hasFailure(slide.name) && (slide.isMarkerDifferent || slide.source.IsComplete):
			i.addMarkerFailure(slide, errIncompleteSlide)
		case slices.Contains(changing, slide):
			i.addMarkerFailure(slide, errSlideChanging)
		case slide.isMarkerDifferent || slide.destination.IsComplete != isComplete:
			options := markerOptions{completesNoSlide: !isComplete}
			if isComplete && slide.destination.TileCount != unknownTileCount {
				options.slideVersion = slide.destination.Version
			}
			i.markerOptions[slide.marker.Key], written = options, append(written, slide.marker)
			i.uncountMarker(slide)
		}
	}
	i.AddSummary(progress.Summary{FoundCount: -int64(len(written))})
	return i.copyEntries(ctx, written)
}

func getSlideNames(slides []*markedSlide) (names []string) {
	for _, slide := range slides {
		names = append(names, slide.name)
	}
	return names
}

// uncountMarker takes back the count of planCopies, since the marker gets another result.
func (i *bucketImporter) uncountMarker(slide *markedSlide) {
	if !slide.isMarkerDifferent {
		i.AddSummary(progress.Summary{CurrentCount: -1})
	}
}

func (i *bucketImporter) addMarkerFailure(slide *markedSlide, err error) {
	i.uncountMarker(slide)
	i.AddFailure(slide.marker.Key, err)
}

// planMarkers leaves out the markers that cannot be copied or have expired.
func (i *bucketImporter) planMarkers(ctx context.Context, markers []s3client.Entry) (slides []*markedSlide, err error) {
	copies, err := i.planCopies(ctx, markers)
	if err != nil {
		return nil, err
	}
	isDifferent, relativeKeys := map[string]bool{}, make([]string, len(markers))
	for _, planned := range copies {
		isDifferent[planned.listed.Key] = true
	}
	for index, marker := range markers {
		relativeKeys[index] = marker.Key[len(i.SourceLocation.Prefix):]
	}
	for index, stored := range i.headDestination(ctx, relativeKeys) {
		slide := &markedSlide{marker: markers[index], isMarkerDifferent: isDifferent[markers[index].Key]}
		slide.name, _ = tile.GetMarkedSlide(slide.marker.Key)
		slide.isMarkerNewer = !i.policy.overwritesNewer && slide.marker.CompareTime(stored.Info.ModifiedAt) < 0 && i.guard == nil
		if stored.Err != nil && !isTileError(stored.Err) {
			return nil, fmt.Errorf("look up %q in the destination: %w", i.getDestinationName(slide.marker.Key), stored.Err)
		} else if slide.isMarkerDifferent || stored.Err == nil && hasContent(&stored.Info, slide.marker) {
			slides = append(slides, slide)
		}
	}
	return slides, nil
}

// verifySlides sets isEqual and the states of slides, and returns those that have changed during each comparison.
func (i *bucketImporter) verifySlides(ctx context.Context, copier slideCopier, slides []*markedSlide) (changing []*markedSlide, err error) {
	for attempt := 1; len(slides) > 0; attempt++ {
		earlier := make([]markedSlide, len(slides))
		tasks, taskContext := errgroup.WithContext(ctx)
		tasks.SetLimit(listingConcurrency)
		for index, slide := range slides {
			earlier[index] = *slide
			tasks.Go(func() (err error) {
				slide.isEqual, err = i.isSlideEqual(taskContext, copier, slide)
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		} else if err := i.readStates(ctx, slides); err != nil {
			return nil, err
		}
		var repeated []*markedSlide
		changing = nil
		for index, slide := range slides {
			hasChanged := slide.source != earlier[index].source || slide.destination != earlier[index].destination
			if slide.source.IsComplete && hasChanged {
				changing = append(changing, slide)
			}
			if slide.source.IsComplete && (hasChanged || !slide.isEqual && attempt == 1) {
				repeated = append(repeated, slide)
			}
		}
		if slides = repeated; len(slides) == 0 || attempt == maxVerifyAttemptCount {
			break
		}
		// The source's states precede the copies, so a slide that is then unequal without a change stays so.
		if err := copier.copyAgain(ctx, getSlideNames(slides)); err != nil {
			return nil, err
		}
	}
	return changing, nil
}

// isSlideEqual compares the keys and ETags of a slide and of its parts, without its marker.
func (i *bucketImporter) isSlideEqual(ctx context.Context, copier slideCopier, slide *markedSlide) (bool, error) {
	count, isStored, err := i.countStoredEntries(ctx, copier.listSlide(ctx, slide.name), slide.name, isTileOfSlide)
	storedCount := slide.destination.TileCount
	if isStored && storedCount == unknownTileCount {
		storedCount, err = i.countStoredTiles(ctx, i.getDestinationName(slide.name))
	}
	if isEqual := err == nil && isStored && storedCount == count; !isEqual || !mayHaveParts(slide.name, i.SourceLocation.Prefix) {
		return isEqual, err
	}
	if count, isStored, err = i.countStoredEntries(ctx, copier.listPartEntries(ctx, slide.name), slide.name, isPartOfImage); !isStored {
		return false, err
	}
	err = visitStoredParts(ctx, i.store, i.Destination, i.SourceLocation.Prefix, slide.name, func(*client.Info) { count-- })
	return err == nil && count == 0, err
}

// countStoredEntries counts the entries of listing that isSelected accepts. isStored means that the destination has them all.
func (i *bucketImporter) countStoredEntries(
	ctx context.Context, listing iter.Seq2[[]s3client.Entry, error], slide string, isSelected func(key, slide string) bool,
) (count int64, isStored bool, err error) {
	for entries, err := range listing {
		if err != nil {
			return 0, false, err
		}
		entries = slices.DeleteFunc(entries, func(entry s3client.Entry) bool { return !isSelected(entry.Key, slide) })
		relativeKeys := make([]string, len(entries))
		for index, entry := range entries {
			relativeKeys[index] = entry.Key[len(i.SourceLocation.Prefix):]
		}
		for index, stored := range i.headDestination(ctx, relativeKeys) {
			if stored.Err != nil && !isTileError(stored.Err) {
				return 0, false, fmt.Errorf("look up %q in the destination: %w", i.Destination.Prefix+relativeKeys[index], stored.Err)
			} else if stored.Err != nil || !hasContent(&stored.Info, entries[index]) && entries[index].ETag != "" {
				return 0, false, nil
			}
		}
		count += int64(len(entries))
	}
	return count, true, nil
}

// isTileOfSlide leaves out the marker of slide, and its named subdirectories.
func isTileOfSlide(key, slide string) bool {
	return key != slide+tile.CompletionMarker && tile.GetLocalityPrefix(key) == tile.GetLocalityPrefix(slide)
}

// countStoredTiles returns the TileCount of a slide of the destination.
func (i *bucketImporter) countStoredTiles(ctx context.Context, slide string) (int64, error) {
	var count int64
	for infos, err := range listTiles(ctx, retryingLister{i.store}, i.Destination.Bucket, nil, []string{slide}) {
		if err != nil {
			return 0, err
		}
		for _, info := range infos {
			if isTileOfSlide(info.Key, slide) {
				count++
			}
		}
	}
	return count, nil
}
