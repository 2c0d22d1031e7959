package transfer

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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
func readFeedEnd(ctx context.Context, store SlideReader, source Location) (client.ChangePage, error) {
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
	mayHaveChanged, err := e.listChangedSlides(ctx, start)
	for index := 0; err == nil && index < len(slides); index++ {
		// The feed may repeat an earlier change.
		slide, marker := slides[index], slides[index]+tile.CompletionMarker
		descriptor, isDeepZoom := tile.GetDescriptorKey(slide)
		if (mayHaveChanged[slide] || isDeepZoom && mayHaveChanged[tile.GetLocalityPrefix(descriptor)]) && !e.isStale[marker] {
			e.isStale[marker], err = e.hasOtherParts(ctx, slide, states[index])
		}
		if err == nil && mayHaveChanged[slide] && !e.isStale[marker] {
			e.isStale[marker], err = e.differsFromFiles(ctx, slide, states[index])
		}
	}
	return err
}

// hasOtherParts is differsFromFiles for the parts of an image.
func (e *exporter) hasOtherParts(ctx context.Context, slide string, state client.SlideState) (isDifferent bool, err error) {
	if !mayHaveParts(slide, e.source.Prefix) {
		return false, nil
	}
	var count int64
	err = visitStoredParts(ctx, e.store, e.source, e.source.Prefix, slide, func(info *client.Info) {
		count, isDifferent = count+1, isDifferent || !e.hasFileOf(info)
	})
	if err != nil || isDifferent || count != e.listedCounts[slide].partCount {
		return true, err
	}
	return e.hasOtherState(ctx, slide, state)
}

func (e *exporter) hasOtherState(ctx context.Context, slide string, state client.SlideState) (bool, error) {
	later, err := readSlideStates(ctx, e.store, e.source.Bucket, []string{slide})
	return err != nil || later[0] != state, err
}

// differsFromFiles reports whether the files of slide may be other than its tiles in state.
func (e *exporter) differsFromFiles(ctx context.Context, slide string, state client.SlideState) (bool, error) {
	var count int64
	for infos, err := range listTiles(ctx, retryingLister{e.store}, e.source.Bucket, nil, []string{slide}) {
		if err != nil {
			return false, err
		}
		for _, info := range slices.DeleteFunc(infos, func(info client.Info) bool { return !isTileOfSlide(info.Key, slide) }) {
			// An inner marker is exported later.
			if count++; !tile.IsCompletionMarker(info.Key) && !e.hasFileOf(&info) {
				return true, nil
			}
		}
	}
	if count != e.listedCounts[slide].tileCount {
		return true, nil
	}
	return e.hasOtherState(ctx, slide, state)
}

// hasFileOf is false for an escaped file, and for a multipart object.
func (e *exporter) hasFileOf(info *client.Info) bool {
	file, err := e.root.OpenFile(strings.TrimPrefix(info.Key, e.source.getParentPrefix()), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	digest := md5.New()
	_, err = io.Copy(digest, file)
	return err == nil && [md5.Size]byte(digest.Sum(nil)) == info.MD5
}

// listChangedSlides includes each Zarr around a changed named directory.
func (e *exporter) listChangedSlides(ctx context.Context, start client.ChangePage) (map[string]bool, error) {
	isChanged := map[string]bool{}
	for options := (client.ChangeOptions{Cursor: start.Cursor, Prefix: e.source.Prefix, IsSynced: true}); ; {
		page, err := e.store.ReadChanges(ctx, e.source.Bucket, options)
		for _, change := range page.Changes {
			for _, slide := range append(tile.ListOuterImages(change.Slide), change.Slide) {
				isChanged[slide] = true
			}
		}
		if options.Cursor = page.Cursor; err != nil || !page.HasMore {
			return isChanged, err
		}
	}
}
