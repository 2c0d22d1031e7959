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
)

// This file finds the deletes that the feed has not named, and repeats those that the destination has denied.

const (
	// scannedSlideCount is the slides that a delete scan compares between two looks at the clock.
	scannedSlideCount = 32
	// maxProtectedBytes bounds the JSON of clustermap.FollowerProgress.ProtectedDirectories.
	maxProtectedBytes = 16 << 10
	// The protected directories are scanned again after these delays for each of their tiles and slides. That is many times the
	// duration of the scans, but unlike it does not grow with a stall.
	protectedTileDelay, protectedSlideDelay = time.Millisecond, 50 * time.Millisecond
)

// protectedRetry is one pass over the protected directories.
type protectedRetry struct {
	// scans is the rest of the pass, and scanned the rest of the first one's page or nil.
	scans   []clustermap.DeleteScan
	scanned *client.ChangePage
	// denied is the directories in which a delete has been denied since the pass began.
	denied []string
	// delay follows the pass.
	delay  time.Duration
	nextAt time.Time
}

func getParentDirectory(directory string) string {
	return directory[:strings.LastIndexByte(strings.TrimSuffix(directory, "/"), '/')+1]
}

// requestDeleteScan adds a scan of the source's directory. One scan runs, and one more covers all that wait.
func (f *follower) requestDeleteScan(directory string, isConfirmed bool) {
	added := clustermap.DeleteScan{Prefix: max(directory, f.SourceLocation.Prefix), CompleteUntil: f.progress.CompleteUntil, IsConfirmed: isConfirmed}
	scans := f.progress.DeleteScans
	if last := len(scans) - 1; last > 0 || last == 0 && scans[0].Cursor == "" && f.scanned == nil && !scans[0].IsConfirmed {
		for !strings.HasPrefix(scans[last].Prefix, added.Prefix) {
			added.Prefix = getParentDirectory(added.Prefix)
		}
		added.CompleteUntil, scans = scans[last].CompleteUntil, scans[:last]
	}
	if f.mayDelete() {
		f.progress.DeleteScans = slices.Concat(scans, []clustermap.DeleteScan{added})
	}
}

// mergeDirectories returns directories that enclose all given ones, none of which encloses another, within maxProtectedBytes.
func mergeDirectories(directories []string, root string) []string {
	for {
		var merged []string
		for _, directory := range slices.Sorted(slices.Values(directories)) {
			if len(merged) == 0 || !strings.HasPrefix(directory, merged[len(merged)-1]) {
				merged = append(merged, directory)
			}
		}
		if directories = merged; len(merged) <= 1 || getJSONSize(merged) <= maxProtectedBytes {
			return merged
		}
		for index, directory := range merged {
			merged[index] = max(getParentDirectory(directory), root)
		}
	}
}

func (f *follower) addProtectedDirectories(directories []string) {
	if root := f.SourceLocation.Prefix; len(directories) > 0 {
		f.progress.ProtectedDirectories = mergeDirectories(slices.Concat(f.progress.ProtectedDirectories, directories), root)
		f.protectedRetry.denied = mergeDirectories(slices.Concat(f.protectedRetry.denied, directories), root)
	}
}

// scanForDeletes compares the destination's slides with the source until deadline, but at least once.
// The first wait for new names extends deadline, since the following slides share it.
func (f *follower) scanForDeletes(ctx context.Context, deadline time.Time) error {
	retry := &f.protectedRetry
	if len(f.progress.DeleteScans) > 0 {
		return f.advanceScans(ctx, &f.progress.DeleteScans, &f.scanned, deadline)
	} else if !f.mayDelete() || len(f.progress.ProtectedDirectories) == 0 || time.Now().Before(retry.nextAt) {
		return nil
	}
	if len(retry.scans) == 0 {
		*retry = protectedRetry{}
		for _, directory := range f.progress.ProtectedDirectories {
			retry.scans = append(retry.scans, clustermap.DeleteScan{Prefix: directory})
		}
	}
	err := f.advanceScans(ctx, &retry.scans, &retry.scanned, deadline)
	if len(retry.scans) == 0 {
		f.progress.ProtectedDirectories = retry.denied
		retry.nextAt = time.Now().Add(max(maxRetryDelayFactor*f.Interval, retry.delay))
	}
	return err
}

// advanceScans removes each of scans that it has finished. scanned is the rest of the first one's page, or nil.
func (f *follower) advanceScans(ctx context.Context, scans *[]clustermap.DeleteScan, scanned **client.ChangePage, deadline time.Time) (err error) {
	for isFirst := true; len(*scans) > 0 && (isFirst || time.Now().Before(deadline.Add(f.later.firstWait))); isFirst = false {
		scan := (*scans)[0]
		if isRequested := scans == &f.progress.DeleteScans; isRequested && *scanned == nil && scan.Cursor == "" && !scan.IsConfirmed {
			if isAdmitted, err := f.checkScan(ctx, scan.Prefix, deadline); !isAdmitted {
				return err
			}
		}
		if *scanned == nil {
			if *scanned, err = f.listDestinationSlides(ctx, scan.Prefix, scan.Cursor); err != nil {
				return err
			}
		}
		page := *scanned
		count := min(len(page.Changes), scannedSlideCount)
		if _, err := f.runRound(ctx, roundPlan{changes: page.Changes[:count], scan: &scan}); errors.Is(err, errPartitionBehind) {
			return nil
		} else if err != nil || !f.mayDelete() {
			return err
		}
		if page.Changes = page.Changes[count:]; len(page.Changes) > 0 {
			continue
		}
		// A checkpoint may have the former slice.
		if *scans, *scanned = slices.Clone(*scans), nil; page.HasMore {
			(*scans)[0].Cursor = page.Cursor
		} else {
			*scans = (*scans)[1:]
		}
	}
	return nil
}

// listDestinationSlides returns a page of the partition's slides under directory. All names are those of the source.
func (f *follower) listDestinationSlides(ctx context.Context, directory, cursor string) (*client.ChangePage, error) {
	source, destination := f.SourceLocation.Prefix, f.Destination.Prefix
	options := client.ChangeOptions{Prefix: replaceDirectory(directory, source, destination), Cursor: cursor, IsPresentOnly: true}
	page, err := f.store.ReadChanges(ctx, f.Destination.Bucket, options)
	if errors.Is(err, client.ErrCursorExpired) {
		options.Cursor = ""
		page, err = f.store.ReadChanges(ctx, f.Destination.Bucket, options)
	}
	if err != nil {
		return nil, fmt.Errorf("list the slides of the destination: %w", err)
	}
	for index := range page.Changes {
		change := &page.Changes[index]
		change.Slide = replaceDirectory(max(change.Slide, options.Prefix), destination, source)
	}
	listsNumbered := directory == "" && destination != ""
	// The feed has those of the numbered directories that have a marker.
	page.Changes = slices.DeleteFunc(page.Changes, func(change client.Change) bool {
		locality := destination + tile.GetLocalityPrefix(change.Slide)
		return listsNumbered && change.Slide != "" && tile.GetLocalityPrefix(locality) != locality
	})
	if listsNumbered && options.Cursor == "" {
		numbered, err := f.listNumberedDirectories(ctx)
		if page.Changes = append(page.Changes, numbered...); err != nil {
			return nil, err
		}
	}
	page.Changes = slices.DeleteFunc(page.Changes, func(change client.Change) bool { return !f.ownsKey(change.Slide) })
	return &page, nil
}

// listNumberedDirectories returns those directly in the destination. They are slides only in the root of the source.
func (f *follower) listNumberedDirectories(ctx context.Context) (slides []client.Change, err error) {
	destination := f.Destination.Prefix
	for _, start := range "0123456789c" {
		for options := (client.ListOptions{Prefix: destination + string(start), Delimiter: "/"}); ; {
			page, err := retryingLister{f.store}.List(ctx, f.Destination.Bucket, options)
			if err != nil {
				return nil, fmt.Errorf("list the directories of the destination: %w", err)
			}
			for _, directory := range page.CommonPrefixes {
				if tile.GetLocalityPrefix(directory) != directory {
					slides = append(slides, client.Change{Slide: directory[len(destination):], Event: client.EventChanged})
				}
			}
			if options.StartAfter = page.NextStartAfter; options.StartAfter == "" {
				break
			}
		}
	}
	return slides, nil
}
