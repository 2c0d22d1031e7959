package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file has the deletes of a round. Its keys are those of the source.

// deleteGroupSize is the deletes that share one save of their count.
const deleteGroupSize = batchConcurrency * s3client.MaxBatchKeyCount

// laterChanges describes the changes of the source after follower.roundCursor.
type laterChanges struct {
	cursor     string
	localities map[string]bool
	// changeCount is those before cursor, and listed the keys that the source had in their ranges.
	changeCount int
	listed      keySet
	// missedNameCount is the last result of sumMissedNames. stalledMissCount is the names that stalled partitions will miss.
	missedNameCount, stalledMissCount uint64
	// purgedDirectories has deletes whose names are erased.
	purgedDirectories []string
	// These are values of client.ChangePage.CompleteUntil: the first that is not zero, the first since the absent keys
	// were last counted, and the last.
	firstReadUntil, countedReadUntil, lastReadUntil time.Time
	// The new name of a key that was absent at checkedUntil is in the destination or in uncopied.
	checkedUntil time.Time
	uncopied     uncopiedPuts
	// firstWait is the duration of the first waitForNewNames that has succeeded.
	firstWait time.Duration
}

func (c *laterChanges) mayHaveChanged(key string) bool {
	return c.localities[tile.GetLocalityPrefix(key)] || slices.ContainsFunc(c.purgedDirectories, func(directory string) bool { return strings.HasPrefix(key, directory) })
}

func (f *follower) ownsKey(key string) bool {
	filter := protocol.ChangeFilter{PartitionIndex: f.Partition.Index, PartitionCount: f.Partition.Count}
	return filter.IsInPartition(key)
}

// deleteRanges deletes the tiles that both a listing and a read of the source lack. The source has the keys of listed.
func (r *round) deleteRanges(ctx context.Context, ranges []tile.SlideRange, listed keySet) error {
	if !r.mayDelete() || r.isListing {
		return nil
	}
	err := r.deleteAbsentKeys(ctx, ranges, listed)
	if reason, isSuspension := errors.AsType[suspension](err); isSuspension {
		r.suspendDeletes(string(reason))
		return nil
	}
	return err
}

// deleteAbsentKeys counts all its deletes before the first, so that it sends none of a mass delete. It lists the ranges
// again unless they fit one group.
func (r *round) deleteAbsentKeys(ctx context.Context, ranges []tile.SlideRange, listed keySet) error {
	var group []string
	count, counted := 0, keySet{}
	r.later.countedReadUntil = time.Time{}
	err := r.visitAbsentKeys(ctx, ranges, listed, func(_ context.Context, keys []string) error {
		for _, key := range keys {
			counted.add(key)
		}
		if count += len(keys); count <= deleteGroupSize {
			group = append(group, keys...)
		}
		return nil
	})
	if err == nil && count > deleteGroupSize && (r.scan == nil || !r.scan.IsConfirmed) {
		err = r.checkDeletes(ctx, int64(count))
	}
	if err == nil && count > deleteGroupSize {
		group = nil
		err = r.visitAbsentKeys(ctx, ranges, listed, func(ctx context.Context, keys []string) (err error) {
			// All groups then share one wait for new names. A key that has vanished since is in a later round.
			if count <= maxKeySetSize {
				keys = slices.DeleteFunc(keys, func(key string) bool { return !counted.contains(key) })
			} else {
				r.later.countedReadUntil = time.Time{}
			}
			for group = append(group, keys...); err == nil && len(group) >= deleteGroupSize; group = group[deleteGroupSize:] {
				err = r.deleteGroup(ctx, group[:deleteGroupSize])
			}
			return err
		})
	}
	if err == nil && len(group) > 0 {
		err = r.deleteGroup(ctx, group)
	}
	return err
}

// visitAbsentKeys calls visit for the destination's keys in ranges that a listing of the source lacks, one call at a time.
func (r *round) visitAbsentKeys(ctx context.Context, ranges []tile.SlideRange, listed keySet, visit func(context.Context, []string) error) error {
	var mutex sync.Mutex
	return visitRanges(ctx, r.importer.listDestinationRanges, slices.Clone(ranges), func(ctx context.Context, ranges []tile.SlideRange, page protocol.SlideRangePage) error {
		keys, err := r.importer.findAbsentKeys(ctx, ranges, page, listed)
		if err == nil {
			err = r.checkBackupExpiries(ctx, keys, page.Tiles)
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return visit(ctx, keys)
	})
}

// deleteGroup takes keys that a listing of the source lacks. A slide loses its marker before its tiles.
func (r *round) deleteGroup(ctx context.Context, listedKeys []string) error {
	keys, err := r.confirmAbsent(ctx, slices.DeleteFunc(slices.Clone(listedKeys), tile.IsCompletionMarker))
	if err != nil {
		return err
	}
	markers, err := r.findStaleMarkers(ctx, listedKeys)
	if err != nil {
		return err
	}
	absent := slices.Sorted(slices.Values(slices.Concat(keys, markers)))
	for _, key := range listedKeys {
		if _, isAbsent := slices.BinarySearch(absent, key); !isAbsent {
			r.importer.onUnsettled(key)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	if err := r.copyLaterChanges(ctx); err != nil {
		return err
	}
	if err := r.deleteSharedKeys(ctx, markers); err != nil {
		return err
	}
	return r.deleteUnlessRenamed(ctx, keys)
}

// deleteSharedKeys is deleteKeys for keys of which another partition may copy a later version meanwhile.
func (r *round) deleteSharedKeys(ctx context.Context, keys []string) error {
	return runWithFenceCheck(ctx, func() error {
		absent, err := r.confirmAbsent(ctx, keys)
		if err == nil && len(absent) < len(keys) {
			err = errors.New("the source has put a marker or a part of an image again during its delete")
		}
		return err
	}, func(ctx context.Context) error { return r.deleteKeys(ctx, keys) })
}

func (r *round) getRelativeKeys(keys []string) []string {
	relativeKeys := make([]string, len(keys))
	for index, key := range keys {
		relativeKeys[index] = key[len(r.SourceLocation.Prefix):]
	}
	return relativeKeys
}

// confirmAbsent returns those of keys that a read does not find in the source.
func (r *round) confirmAbsent(ctx context.Context, keys []string) (absent []string, err error) {
	var mutex sync.Mutex
	var reads errgroup.Group
	for batch := range slices.Chunk(r.getRelativeKeys(keys), s3client.MaxBatchKeyCount) {
		reads.Go(func() error {
			relativeKeys, err := r.importer.selectAbsent(ctx, batch)
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range relativeKeys {
				absent = append(absent, r.SourceLocation.Prefix+key)
			}
			return err
		})
	}
	err = reads.Wait()
	return absent, err
}

// findStaleMarkers returns the markers of the slides of keys that the destination has, and the source lacks.
func (r *round) findStaleMarkers(ctx context.Context, keys []string) ([]string, error) {
	isCandidate := map[string]bool{}
	for _, key := range keys {
		for _, slide := range listEnclosingSlides(key) {
			if strings.HasPrefix(slide, r.SourceLocation.Prefix) {
				isCandidate[slide+tile.CompletionMarker] = true
			}
		}
	}
	var stored []string
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(isCandidate)), s3client.MaxBatchKeyCount) {
		for index, result := range r.importer.headDestination(ctx, r.getRelativeKeys(batch)) {
			if result.Err == nil {
				stored = append(stored, batch[index])
			} else if !isTileError(result.Err) {
				return nil, result.Err
			}
		}
	}
	return r.confirmAbsent(ctx, stored)
}

// copyLaterChanges copies the partition's tiles that have changed since the round has read the feed. A key that has been
// found absent may have been renamed to one of them.
func (r *round) copyLaterChanges(ctx context.Context) error {
	for {
		page, _, err := r.readPartitionChanges(ctx, r.Partition.Index, r.later.cursor)
		if err != nil {
			return err
		} else if !page.HasMore && page.CompleteUntil.IsZero() && r.scan != nil && r.scan.IsConfirmed {
			return errors.New("a shard of the source has not published its changes")
		}
		incompleteCount := len(r.incomplete)
		for _, change := range page.Changes {
			if r.later.localities[tile.GetLocalityPrefix(change.Slide)] = true; change.IsPurge {
				r.later.purgedDirectories = mergeDirectories(append(r.later.purgedDirectories, change.Slide), r.SourceLocation.Prefix)
			}
		}
		if r.addIncomplete(page.Changes); len(r.incomplete) > incompleteCount {
			err = r.saveProgress(ctx)
		}
		if err == nil {
			err = r.copyRanges(ctx, r.getPutRanges(page.Changes), r.later.listed, ignoreMarker)
		}
		if err == nil {
			err = r.noteMissedNames(ctx, page.Changes, r.later.listed)
		}
		if err != nil {
			return err
		}
		if r.later.cursor, r.later.changeCount = page.Cursor, r.later.changeCount+len(page.Changes); !page.HasMore {
			r.later.firstReadUntil, r.later.lastReadUntil = cmp.Or(r.later.firstReadUntil, page.CompleteUntil), page.CompleteUntil
			r.later.countedReadUntil = cmp.Or(r.later.countedReadUntil, page.CompleteUntil)
			r.progress.ReadUntil = cmp.Or(page.CompleteUntil, r.progress.ReadUntil)
			return nil
		}
	}
}

// deleteKeys counts the deletes before it sends them, and then subtracts those that have certainly not been applied.
func (r *round) deleteKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	countedCount := 0
	for _, key := range keys {
		if !r.isConfirmedDelete(key) {
			countedCount++
		}
	}
	if err := r.admitDeletes(ctx, int64(countedCount)); err != nil {
		return err
	}
	var possibleCount atomic.Int64
	var deletes errgroup.Group
	deletes.SetLimit(batchConcurrency)
	for batch := range slices.Chunk(r.getRelativeKeys(keys), s3client.MaxBatchKeyCount) {
		deletes.Go(func() error {
			count, err := r.importer.deleteTiles(ctx, batch)
			possibleCount.Add(int64(count))
			return err
		})
	}
	err := deletes.Wait()
	r.addDeletes(min(possibleCount.Load()-int64(countedCount), 0))
	return err
}

// isConfirmedDelete reports whether the source has lacked key since before the operator asked for the round's scan.
func (r *round) isConfirmedDelete(key string) bool {
	if r.scan == nil || !r.scan.IsConfirmed || r.later.mayHaveChanged(key) {
		return false
	}
	for _, scan := range r.progress.DeleteScans {
		if !scan.IsConfirmed && strings.HasPrefix(key, scan.Prefix) {
			return false
		}
	}
	return true
}
