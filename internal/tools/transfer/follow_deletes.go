package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file keeps a source that has lost its data from emptying the backup, and finds the deletes that the feed does not name.

const (
	// Deletes are suspended before they halve a partition within peakPeriod, unless that is under minSuspendedLoss tiles.
	peakPeriod       = 24 * time.Hour
	minSuspendedLoss = 100_000
	// scannedSlideCount is the slides that a delete scan compares between two looks at the clock.
	scannedSlideCount = 32
)

// suspension is an error that suspends the deletes. It is a clustermap.FollowerProgress.Suspension.
type suspension string

func (s suspension) Error() string { return string(s) }

func (f *follower) mayDelete() bool { return f.Deletes && f.progress.Suspension == "" }

func (f *follower) suspendDeletes(reason string) {
	f.Logger.Warn("deletes are suspended, and newer tiles are kept, until `stripeseal backup reset`", "reason", reason)
	if f.progress.Suspension == "" {
		f.progress.Suspension, f.progress.DeleteScans, f.scanned = limitText(reason), nil, nil
	}
}

// admitDeletes returns a suspension unless the deletes of keys may proceed.
func (r *round) admitDeletes(ctx context.Context, keys []string) error {
	first, err := r.Source.FindEntry(ctx, r.SourceLocation.Prefix)
	if err != nil {
		return err
	} else if first == nil {
		return suspension("the source was empty at " + formatNow())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &r.progress
	if remaining := state.TileCount + r.addedCount - int64(len(keys)); isMassDelete(state.PeakTileCount, remaining) {
		return suspension(fmt.Sprintf("the source had lost over half of %d tiles within a day at %s", state.PeakTileCount, formatNow()))
	}
	// The tiles that a comparison has not counted are not subtracted either.
	if !state.IsComparing && !r.isScanning {
		state.TileCount -= int64(len(keys))
	}
	for _, key := range keys {
		r.changedLocalities[tile.GetLocalityPrefix(key)] = true
	}
	return nil
}

func isMassDelete(peakCount, remainingCount int64) bool {
	return remainingCount < peakCount/2 && peakCount-remainingCount >= minSuspendedLoss
}

func formatNow() string { return time.Now().UTC().Format(time.RFC3339) }

// addTiles updates the estimate of the partition's size.
func addTiles(state *clustermap.FollowerProgress, count int64, now time.Time) {
	if state.TileCount = max(state.TileCount+count, 0); state.TileCount >= state.PeakTileCount || now.Sub(state.PeakSince) > peakPeriod {
		state.PeakTileCount, state.PeakSince = state.TileCount, now.UTC()
	}
}

// requestDeleteScan adds a scan of the source's directory. One scan runs, and one more covers all that wait.
func (f *follower) requestDeleteScan(directory string) {
	directory, scans := max(directory, f.SourceLocation.Prefix), slices.Clone(f.progress.DeleteScans)
	if last := len(scans) - 1; last > 0 || last == 0 && scans[0].Cursor == "" && f.scanned == nil {
		for !strings.HasPrefix(scans[last].Prefix, directory) {
			directory = directory[:strings.LastIndexByte(directory[:len(directory)-1], '/')+1]
		}
		scans = scans[:last]
	}
	if f.mayDelete() {
		f.progress.DeleteScans = slices.Concat(scans, []clustermap.DeleteScan{{Prefix: directory}})
	}
}

// scanForDeletes compares the destination's slides with the source until deadline, but at least once.
func (f *follower) scanForDeletes(ctx context.Context, deadline time.Time) error {
	f.isScanning = true
	defer func() { f.isScanning = false }()
	for isFirst := true; len(f.progress.DeleteScans) > 0 && (isFirst || time.Now().Before(deadline)); isFirst = false {
		if f.scanned == nil {
			if err := f.readScanPage(ctx); err != nil {
				return err
			}
		}
		page := f.scanned
		count := min(len(page.Changes), scannedSlideCount)
		if _, err := f.runRound(ctx, page.Changes[:count], nil); err != nil || !f.mayDelete() {
			return err
		}
		if page.Changes = page.Changes[count:]; len(page.Changes) > 0 {
			continue
		}
		scans := slices.Clone(f.progress.DeleteScans)
		if scans[0].Cursor = page.Cursor; !page.HasMore {
			scans = scans[1:]
		}
		f.progress.DeleteScans, f.scanned = scans, nil
	}
	return nil
}

// readScanPage sets f.scanned to the next slides of the destination, under their names in the source.
func (f *follower) readScanPage(ctx context.Context) error {
	scan, source, destination := f.progress.DeleteScans[0], f.SourceLocation.Prefix, f.Destination.Prefix
	options := client.ChangeOptions{Prefix: replaceDirectory(scan.Prefix, source, destination), Cursor: scan.Cursor, IsPresentOnly: true}
	page, err := f.store.ReadChanges(ctx, f.Destination.Bucket, options)
	if errors.Is(err, client.ErrCursorExpired) {
		options.Cursor = ""
		page, err = f.store.ReadChanges(ctx, f.Destination.Bucket, options)
	}
	if err != nil {
		return fmt.Errorf("list the slides of the destination: %w", err)
	}
	partition := protocol.ChangeFilter{PartitionIndex: f.Partition.Index, PartitionCount: f.Partition.Count}
	var slides []client.Change
	for _, change := range page.Changes {
		if change.Slide = replaceDirectory(max(change.Slide, destination), destination, source); partition.IsInPartition(change.Slide) {
			slides = append(slides, change)
		}
	}
	page.Changes, f.scanned = slides, &page
	return nil
}
