package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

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

// invalidateMarkers precedes the writes of tiles. The markers of an earlier export complete their slides no longer, unless
// this export gets as far as writing them again.
func (e *exporter) invalidateMarkers(tiles []client.Info) error {
	if e.wasEmpty {
		return nil
	}
	for _, listed := range tiles {
		slides := listEnclosingSlides(listed.Key)
		for _, slide := range slides {
			if name, isInside := strings.CutPrefix(slide, e.source.getParentPrefix()); isInside && !slices.Contains(e.lastSlides, slide) {
				if err := e.invalidateMarker(path.Clean(name)); err != nil {
					return fmt.Errorf("record that the earlier export of %q is being replaced: %w", slide, err)
				}
			}
		}
		e.lastSlides = slides
	}
	return nil
}

func (e *exporter) invalidateMarker(directoryName string) error {
	if info, _ := e.root.Lstat(path.Join(directoryName, tile.CompletionMarker)); info == nil || !info.Mode().IsRegular() {
		return nil
	}
	directory, err := e.root.OpenRoot(directoryName)
	if err != nil {
		return err
	}
	defer directory.Close()
	records, _ := readManifest(filepath.Join(directory.Name(), manifestName)) // appendManifest reports a damaged one.
	record := *cmp.Or(records[tile.CompletionMarker], &manifestRecord{Version: manifestVersion, File: tile.CompletionMarker})
	if record.CompletesNoSlide {
		return nil
	}
	record.CompletesNoSlide = true
	return e.manifests.appendManifest(directory, []manifestRecord{record})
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
		if e.tileCounts[slide+tile.CompletionMarker] = max(states[index].TileCount, 0); !states[index].IsComplete {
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
