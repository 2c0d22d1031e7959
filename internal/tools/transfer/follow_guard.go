package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file keeps a source that has lost its data from emptying the backup.

const (
	// Deletes are suspended before those of any deletePeriod exceed half of a partition, unless they are under minSuspendedLoss.
	deletePeriod     = 24 * time.Hour
	minSuspendedLoss = 100_000
	// The partition's tiles are counted again whenever the deletes have doubled, unless there are countFactor times as many
	// tiles. A count stops at twice that.
	countFactor = 16
)

// suspension is an error that suspends the deletes. It is a clustermap.FollowerProgress.Suspension.
type suspension string

func (s suspension) Error() string { return string(s) }

func formatNow() string { return time.Now().UTC().Format(time.RFC3339) }

func (f *follower) mayDelete() bool { return f.Deletes && f.progress.Suspension == "" }

func (f *follower) suspendDeletes(reason string) {
	f.Logger.Warn("deletes are suspended, and newer tiles are kept, until `stripeseal backup reset`", "reason", reason)
	if f.progress.Suspension == "" {
		f.progress.Suspension, f.progress.DeleteScans, f.scanned = limitText(reason), nil, nil
	}
}

// deleteWindow is a clustermap.FollowerProgress.DeleteCounts.
type deleteWindow []clustermap.DeleteCount

// slideTo returns a copy that covers the deletePeriod before now, and has an element for the present as its last.
func (w deleteWindow) slideTo(now time.Time) deleteWindow {
	hour := now.UTC().Truncate(time.Hour)
	w = slices.DeleteFunc(slices.Clone(w), func(count clustermap.DeleteCount) bool { return hour.Sub(count.Hour) > deletePeriod })
	if len(w) == 0 || w[len(w)-1].Hour.Before(hour) {
		w = append(w, clustermap.DeleteCount{Hour: hour})
	}
	return w
}

// getTotals returns the deletes, and the most tiles that the partition has had.
func (w deleteWindow) getTotals() (deletedCount, peakCount int64) {
	for _, count := range w {
		deletedCount, peakCount = deletedCount+count.DeletedCount, max(peakCount, count.TileCount)
	}
	return deletedCount, peakCount
}

func (j *Follow) isMassDelete(deletedCount, peakCount int64) bool {
	return deletedCount >= j.minSuspendedCount && deletedCount > peakCount/2
}

// admitDeletes stores count more deletes, or returns a suspension. It follows the reads that have found their keys absent.
func (r *round) admitDeletes(ctx context.Context, count int64) error {
	if first, err := r.Source.FindEntry(ctx, r.SourceLocation.Prefix); err != nil {
		return err
	} else if err := r.confirmSource(ctx); err != nil {
		return err
	} else if first == nil {
		return suspension("the source was empty at " + formatNow())
	} else if count == 0 {
		return nil
	} else if err := r.checkDeletes(ctx, count); err != nil {
		return err
	}
	r.addDeletes(count)
	err := r.saveProgress(ctx)
	if err != nil {
		r.addDeletes(-count)
	}
	return err
}

// checkDeletes returns a suspension if count more deletes would be a mass delete.
func (r *round) checkDeletes(ctx context.Context, count int64) error {
	window := deleteWindow(r.progress.DeleteCounts).slideTo(time.Now())
	present := &window[len(window)-1]
	deletedCount, peakCount := window.getTotals()
	r.progress.DeleteCounts, deletedCount = window, deletedCount+count
	r.deletedAtLastCount = min(r.deletedAtLastCount, deletedCount)
	mayMatter := deletedCount > max(peakCount, r.minSuspendedCount)/countFactor
	if mayMatter && (deletedCount >= 2*r.deletedAtLastCount || r.isMassDelete(deletedCount, peakCount)) {
		tileCount, err := r.countTiles(ctx, 2*countFactor*deletedCount)
		if err != nil {
			return fmt.Errorf("count the tiles of the destination: %w", err)
		}
		present.TileCount, peakCount, r.deletedAtLastCount = max(present.TileCount, tileCount), max(peakCount, tileCount), deletedCount
	}
	if r.isMassDelete(deletedCount, peakCount) {
		return suspension(fmt.Sprintf("the source had lost over half of %d tiles within a day at %s", peakCount, formatNow()))
	}
	return nil
}

// addDeletes follows checkDeletes. A negative count takes deletes back.
func (r *round) addDeletes(count int64) {
	if count != 0 {
		r.progress.DeleteCounts[len(r.progress.DeleteCounts)-1].DeletedCount += count
	}
}

// countTiles returns the partition's tiles in the destination, or at least limit.
func (r *round) countTiles(ctx context.Context, limit int64) (int64, error) {
	errLimit := errors.New("the limit is reached")
	var count atomic.Int64
	hasRoot := false
	for page := (&client.ChangePage{HasMore: true}); page.HasMore; {
		var err error
		if page, err = r.listDestinationSlides(ctx, r.SourceLocation.Prefix, page.Cursor); err != nil {
			return 0, err
		}
		// The followed directory may be a slide, and a part of others around it.
		slides := slices.DeleteFunc(page.Changes, func(change client.Change) bool {
			isRoot := change.Slide == r.SourceLocation.Prefix
			isRepeated := isRoot && hasRoot
			hasRoot = hasRoot || isRoot
			return isRepeated
		})
		recordedCount, others, err := r.sumSlideRecords(ctx, slides)
		if err != nil {
			return 0, err
		} else if count.Add(recordedCount) >= limit {
			break
		}
		if err := visitRanges(ctx, r.importer.listDestinationRanges, r.getSlideRanges(others...), func(_ context.Context, _ []tile.SlideRange, listed protocol.SlideRangePage) error {
			if count.Add(int64(len(listed.Tiles))) >= limit {
				return errLimit
			}
			return nil
		}); errors.Is(err, errLimit) {
			break
		} else if err != nil {
			return 0, err
		}
	}
	return count.Load(), nil
}

// sumSlideRecords returns the tiles of those slides of the destination that have a count there, and the other slides.
func (r *round) sumSlideRecords(ctx context.Context, changes []client.Change) (count int64, others []string, err error) {
	var localities, names []string
	for _, change := range changes {
		switch locality := max(tile.GetLocalityPrefix(change.Slide), r.SourceLocation.Prefix); {
		case change.Slide != locality: // Its locality counts its tiles.
		case change.Slide == r.SourceLocation.Prefix:
			others = append(others, change.Slide)
		default:
			localities, names = append(localities, change.Slide), append(names, r.importer.getDestinationName(change.Slide))
		}
	}
	states, err := r.store.ReadSlideStates(ctx, r.Destination.Bucket, names)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, client.ErrInvalid) {
		return 0, append(others, localities...), nil
	}
	for _, state := range states {
		if count += state.TileCount; state.HasMarker {
			count++
		}
	}
	return count, others, err
}

// scanCount is the progress of checkScan in the directory prefix.
type scanCount struct {
	prefix, cursor string
	absentCount    int64
}

// checkScan precedes a scan of directory, so that a purged mass delete suspends the deletes before the first. It counts
// the tiles of the slides that the source lacks as a whole, until deadline. The next call continues.
func (f *follower) checkScan(ctx context.Context, directory string, deadline time.Time) (isAdmitted bool, err error) {
	if f.scanCount.prefix != directory {
		f.scanCount = scanCount{prefix: directory}
	}
	r, err := f.newRound(ctx, roundPlan{})
	for isFirst := true; err == nil && (isFirst || time.Now().Before(deadline)); isFirst = false {
		var page *client.ChangePage
		var count int64
		if page, err = f.listDestinationSlides(ctx, directory, f.scanCount.cursor); err == nil {
			count, err = r.countAbsentSlides(ctx, page.Changes)
		}
		if err != nil {
			break
		} else if f.scanCount.cursor, f.scanCount.absentCount = page.Cursor, f.scanCount.absentCount+count; page.HasMore {
			continue
		}
		if count, f.scanCount = f.scanCount.absentCount, (scanCount{}); count > 0 {
			err = r.checkDeletes(ctx, count)
		}
		if reason, isSuspension := errors.AsType[suspension](err); isSuspension {
			f.suspendDeletes(string(reason))
			return false, nil
		}
		return err == nil, err
	}
	return false, err
}

// countAbsentSlides returns the destination's tiles in those of slides that the source lacks. A source of version 3.0 tells none.
func (r *round) countAbsentSlides(ctx context.Context, slides []client.Change) (count int64, err error) {
	slides = slices.DeleteFunc(slides, func(change client.Change) bool { return change.Slide == "" })
	for batch := range slices.Chunk(slides, tile.MaxSlideStateCount) {
		names := make([]string, len(batch))
		for index, change := range batch {
			names[index] = change.Slide
		}
		states, err := r.Source.ReadSlideStates(ctx, names)
		if errors.Is(err, errors.ErrUnsupported) {
			break
		} else if err != nil {
			return 0, err
		}
		var absent []client.Change
		for index, state := range states {
			if state.TileCount == 0 {
				absent = append(absent, batch[index])
			}
		}
		absentCount, _, err := r.sumSlideRecords(ctx, absent)
		if count += absentCount; err != nil {
			return 0, err
		}
	}
	return count, nil
}
