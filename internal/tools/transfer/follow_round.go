package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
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
	// listed is keys that the last copyRanges has found in the source.
	listed keySet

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
	r.importer.guard, r.importer.maxLaterSize = f, f.store.GetMaxTileSize()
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
	r.listed = keySet{}
	return r.importer.copyAllButMarkers(ctx, func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return r.importer.listChangedObjects(ctx, slices.Clone(ranges), r.listed)
	}, addMarker)
}

// deleteRanges deletes the tiles that both a listing and a read of the source lack.
func (r *round) deleteRanges(ctx context.Context, ranges []tile.SlideRange) error {
	if !r.mayDelete() {
		return nil
	}
	i := r.importer
	err := visitRanges(ctx, i.listDestinationRanges, slices.Clone(ranges), func(ctx context.Context, ranges []tile.SlideRange, page protocol.SlideRangePage) error {
		keys, err := i.findAbsentKeys(ctx, ranges, page, r.listed)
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
