package transfer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
)

// The destination ends the completion of an image when a follower changes its descriptor or a named directory, so a
// round that is interrupted leaves no mixed image complete. That can follow the image's marker, as when another partition
// has the part. So each round also compares the states of the images whose completions have ended there.

const (
	// endedImagesTimeout keeps an unavailable feed of the destination from delaying the copies.
	endedImagesTimeout = 5 * time.Second
	// endedImagesOverlap is how long before its last save a former process may have read that feed.
	endedImagesOverlap = time.Minute
)

// findDestinationCursor returns the first cursor of readEndedImages. previous is the record before the claim, or nil.
func (f *follower) findDestinationCursor(ctx context.Context, previous *clustermap.Follower) (string, error) {
	bucket, err := f.store.GetBucket(ctx, f.Destination.Bucket)
	if err != nil || previous == nil {
		return client.CursorNow, err
	}
	// The feed refuses a cursor from before the bucket's creation.
	return client.FormatPastCursor(min(time.Since(previous.SavedAt)+endedImagesOverlap, time.Since(bucket.CreatedAt)-clock.Tolerance)), nil
}

// readEndedImages returns a change of the marker of each such image since f.destinationCursor, and the next cursor.
// After an error, a later round finds the rest.
func (f *follower) readEndedImages(ctx context.Context) (markers []client.Change, cursor string) {
	ctx, cancel := context.WithTimeout(ctx, endedImagesTimeout)
	defer cancel()
	options := client.ChangeOptions{Cursor: f.destinationCursor, Prefix: f.Destination.Prefix, IsSynced: true}
	if f.Destination.Prefix == f.SourceLocation.Prefix {
		options.PartitionIndex, options.PartitionCount = f.Partition.Index, f.Partition.Count
	}
	for len(markers) < maxRoundRangeCount {
		page, err := f.store.ReadChanges(ctx, f.Destination.Bucket, options)
		if errors.Is(err, client.ErrCursorExpired) {
			return markers, client.CursorNow
		} else if err != nil {
			break
		}
		for _, change := range page.Changes {
			slide := replaceDirectory(change.Slide, f.Destination.Prefix, f.SourceLocation.Prefix)
			if marker := slide + tile.CompletionMarker; slide != "" && mayEndImage(change) && f.ownsKey(slide) {
				markers = append(markers, client.Change{Slide: slide, Event: change.Event, Ranges: []client.KeyRange{{First: marker, Last: marker}}})
			}
		}
		isPosition := strings.HasPrefix(options.Cursor, client.CursorNow)
		if options.Cursor = page.Cursor; !page.HasMore && !isPosition {
			break
		}
	}
	return markers, options.Cursor
}

// mayEndImage reports whether change has the marker of an image that is not complete.
func mayEndImage(change client.Change) bool {
	marker := change.Slide + tile.CompletionMarker
	_, isDeepZoom := tile.GetDescriptorKey(change.Slide)
	hasMarker := len(change.Ranges) == 0 || slices.ContainsFunc(change.Ranges, func(keys client.KeyRange) bool {
		return keys.First <= marker && (keys.Last == "" || marker <= keys.Last)
	})
	return change.Event == client.EventChanged && !change.IsPurge && hasMarker && (isDeepZoom || tile.IsZarrDirectory(change.Slide))
}
