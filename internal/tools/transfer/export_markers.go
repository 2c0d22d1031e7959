package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// This file exports the completion markers, after all other tiles. The manifest records each one that an import must not
// take for a completion: its slide is incomplete, has changed during the export, or has a failed tile.

type exportedMarker struct {
	file exportedFile
	size int
}

// readFeedEnd returns a page whose cursor follows every acknowledged change of source, unless a shard is unavailable.
func readFeedEnd(ctx context.Context, store Store, source Location) (client.ChangePage, error) {
	return store.ReadChanges(ctx, source.Bucket, client.ChangeOptions{Cursor: client.CursorNow, Prefix: source.Prefix, IsSynced: true})
}

// exportMarkers takes the result of readFeedEnd from before the export's listing.
func (e *exporter) exportMarkers(ctx context.Context, start client.ChangePage, startError error) error {
	slides := slices.Sorted(maps.Keys(e.markers.markers))
	if err := e.findStaleMarkers(ctx, slides, start, startError); err != nil {
		return fmt.Errorf("read the states of the slides: %w", err)
	}
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(batchConcurrency)
	var batch download
	byteCount := 0
	for index, slide := range slides {
		marker := e.markers.markers[slide]
		batch.keys, batch.files, byteCount = append(batch.keys, slide+tile.CompletionMarker), append(batch.files, marker.file), byteCount+marker.size
		if full := batch; len(batch.keys) == tile.MaxSlideStateCount || byteCount >= maxBatchByteCount || index == len(slides)-1 {
			downloads.Go(func() error { return e.downloadBatch(ctx, full) })
			batch, byteCount = download{}, 0
		}
	}
	return downloads.Wait()
}

func (e *exporter) findStaleMarkers(ctx context.Context, slides []string, start client.ChangePage, startError error) error {
	for _, slide := range slides {
		e.isStale[slide+tile.CompletionMarker] = e.markers.hasFailure(slide)
	}
	// A cluster without a feed has no complete slides.
	if len(slides) == 0 || errors.Is(startError, client.ErrInvalid) {
		return nil
	} else if startError != nil {
		return startError
	}
	states, err := readSlideStates(ctx, e.store, e.source.Bucket, slides)
	if err != nil {
		return err
	}
	for index, slide := range slides {
		if !states[index].IsComplete {
			e.isStale[slide+tile.CompletionMarker] = true
		}
	}
	for options := (client.ChangeOptions{Cursor: start.Cursor, Prefix: e.source.Prefix, IsSynced: true}); ; {
		page, err := e.store.ReadChanges(ctx, e.source.Bucket, options)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			// The feed may repeat an earlier change.
			if !change.IsPurge && !change.Time.Before(start.CompleteUntil) {
				e.isStale[change.Slide+tile.CompletionMarker] = true
			}
		}
		if options.Cursor = page.Cursor; !page.HasMore {
			return nil
		}
	}
}
