package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// maxFailedKeyCount bounds the keys that a follower remembers in order to retry them.
const maxFailedKeyCount = 100_000

// round makes the destination equal to the source in the ranges of some changes. Every step compares the present state
// of both, so a round can be repeated, also in part.
type round struct {
	*follower
	importer *bucketImporter
	// events has the last event of each changed slide.
	events map[string]client.Event
	// markers is the completion markers in the changed ranges, by slide.
	markers map[string]s3client.Entry

	mutex sync.Mutex
	// changedLocalities has those in which the round has written or deleted a tile.
	changedLocalities map[string]bool
	// newFailures is the keys of the source that were not copied.
	newFailures map[string]bool
	// addedCount is the created tiles, and foundCount all tiles in the changed ranges.
	addedCount, foundCount int64
	// retainedCount is the tiles that a hold or the retention of the destination keeps from their delete.
	retainedCount int
}

func (f *follower) newRound(ctx context.Context) (*round, error) {
	r := &round{
		follower: f, events: map[string]client.Event{}, markers: map[string]s3client.Entry{},
		changedLocalities: map[string]bool{}, newFailures: map[string]bool{},
	}
	job := f.BucketImport
	job.Deletes, job.OverwritesNewer = false, f.progress.Suspension == ""
	if !f.progress.IsComparing {
		job.VisitUnreadable = nil
	}
	r.importer = newBucketImporter(ctx, f.store, job, progress.Observer{OnProgress: func(progress.Summary) {}, OnFailure: r.addFailure})
	r.importer.maxLaterSize = f.store.GetMaxTileSize()
	r.importer.onCopied = func(copied objectCopy) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.changedLocalities[tile.GetLocalityPrefix(copied.listed.Key)] = true; copied.condition.IfAbsent {
			r.addedCount++
		}
	}
	return r, r.importer.loadPolicy(ctx)
}

func (r *round) addFailure(key string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch _, isDelete := errors.AsType[deleteError](err); {
	case isDelete:
		r.retainedCount++
	case errors.Is(err, errNewer): // Only during a suspension, which keeps such tiles.
	default:
		if r.newFailures[key] = true; len(r.newFailures) <= maxLoggedFailureCount {
			r.Logger.Warn("a tile was not copied", "key", key, "error", err)
		}
	}
}

// applyChanges copies before it deletes, so that a renamed tile keeps one name, and writes the markers last.
func (r *round) applyChanges(ctx context.Context, changes []client.Change, retriedKeys []string) error {
	changed, staleMarkers := r.newRangeSet(), r.newRangeSet()
	for _, change := range changes {
		if !change.IsPurge {
			r.events[change.Slide] = change.Event
			changed.addChange(change)
		}
	}
	for slide, event := range r.events {
		if event == client.EventCompleted {
			changed.addKey(slide + tile.CompletionMarker)
		} else if slide != "" {
			staleMarkers.addKey(slide + tile.CompletionMarker)
		}
	}
	for _, key := range retriedKeys {
		changed.addKey(key)
	}
	if err := r.copyRanges(ctx, changed.ranges, func(slide string, marker s3client.Entry) { r.markers[slide] = marker }); err != nil {
		return err
	}
	r.foundCount = r.importer.Summary.FoundCount + int64(len(r.markers))
	// A slide loses its marker before its tiles.
	if err := r.deleteRanges(ctx, staleMarkers.ranges); err != nil {
		return err
	}
	if err := r.deleteRanges(ctx, changed.ranges); err != nil {
		return err
	}
	if err := r.completeSlides(ctx); err != nil {
		return err
	}
	if count := len(r.failedKeys) + len(r.newFailures); count > maxFailedKeyCount {
		return fmt.Errorf("%d tiles could not be copied; the follower continues once at most %d fail", count, maxFailedKeyCount)
	}
	return nil
}

func (f *follower) newRangeSet() *rangeSet { return &rangeSet{directory: f.SourceLocation.Prefix} }

func (r *round) copyRanges(ctx context.Context, ranges []tile.SlideRange, addMarker func(string, s3client.Entry)) error {
	return r.importer.copyAllButMarkers(ctx, func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return r.importer.listChangedObjects(ctx, slices.Clone(ranges))
	}, addMarker)
}

// deleteRanges deletes the tiles that both a listing and a read of the source lack.
func (r *round) deleteRanges(ctx context.Context, ranges []tile.SlideRange) error {
	if !r.mayDelete() {
		return nil
	}
	i := r.importer
	err := visitRanges(ctx, i.listDestinationRanges, slices.Clone(ranges), func(ctx context.Context, ranges []tile.SlideRange, page protocol.SlideRangePage) error {
		keys, err := i.findAbsentKeys(ctx, ranges, page)
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := r.admitDeletes(ctx, keys); err != nil {
			return err
		}
		for index, key := range keys {
			keys[index] = key[len(r.SourceLocation.Prefix):]
		}
		for part := range slices.Chunk(keys, s3client.MaxBatchKeyCount) {
			if err := i.deleteIfAbsent(ctx, part); err != nil {
				return err
			}
		}
		return nil
	})
	if reason, isSuspension := errors.AsType[suspension](err); isSuspension {
		r.suspendDeletes(string(reason))
		return nil
	}
	return err
}

// completeSlides writes the markers. Each was listed before its whole slide is compared here, so the destination then has
// all that preceded it, in whichever order and partition the feed delivers those changes.
func (r *round) completeSlides(ctx context.Context) error {
	markers, err := r.selectMarkers(ctx)
	if err != nil || len(markers) == 0 {
		return err
	}
	own, related := r.newRangeSet(), r.newRangeSet()
	for _, slide := range markers {
		own.addRange(slide, "", "")
		if err := r.addRelatedRanges(ctx, related, slide); err != nil {
			return err
		}
	}
	r.importer.getUnreadable = getNoUnreadable
	if err := r.copyRanges(ctx, slices.Concat(own.ranges, related.ranges), func(string, s3client.Entry) {}); err != nil {
		return err
	}
	if err := r.deleteRanges(ctx, own.ranges); err != nil {
		return err
	}
	r.importer.policy.rewritesEqual = true
	for _, slide := range markers {
		r.importer.markers.markers[slide] = r.markers[slide]
	}
	return r.importer.copyMarkers(ctx)
}

// selectMarkers returns the slides whose markers differ in the destination, and the completed ones whose equal marker is
// there already: a change of this round has ended their completion.
func (r *round) selectMarkers(ctx context.Context) (slides []string, err error) {
	var others []s3client.Entry
	for slide, marker := range r.markers {
		if r.events[slide] == client.EventCompleted && r.changedLocalities[tile.GetLocalityPrefix(slide)] {
			slides = append(slides, slide)
		} else {
			others = append(others, marker)
		}
	}
	for part := range slices.Chunk(others, protocol.SlideRangePageSize) {
		copies, err := r.importer.planCopies(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, planned := range copies {
			slide, _ := getMarkedSlide(planned.listed.Key)
			slides = append(slides, slide)
		}
	}
	return slides, nil
}

// addRelatedRanges adds what a reader of slide expects in other slides: the descriptor of a Deep Zoom slide, and the named
// directories in a Zarr.
func (r *round) addRelatedRanges(ctx context.Context, related *rangeSet, slide string) error {
	if descriptor, isDeepZoom := getDescriptorKey(slide); isDeepZoom {
		related.addKey(descriptor)
	}
	if !isZarr(slide) || !strings.HasPrefix(slide, r.SourceLocation.Prefix) {
		return nil
	}
	for options := (client.ChangeOptions{Prefix: slide, IsPresentOnly: true}); ; {
		page, err := r.Source.ReadChanges(ctx, options)
		for _, change := range page.Changes {
			related.addRange(change.Slide, "", "")
		}
		if options.Cursor = page.Cursor; err != nil || !page.HasMore {
			return err
		}
	}
}

func isZarr(slide string) bool { return strings.Contains(strings.ToLower(slide), ".zarr/") }
