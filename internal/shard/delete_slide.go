package shard

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// The delete or expiry of a whole slide names the blocks of its slide index, in place of their keys.

const (
	// deleteSliceBlockCount bounds the blocks that one request removes: half a million tiles.
	deleteSliceBlockCount = 256
	// maxBlockRefusalCount bounds how often a delete is refused so that it can retain whole blocks under a later fence.
	maxBlockRefusalCount = 3
)

// selectsWholeSlide reports whether request deletes every tile of its locality that this shard has from its cursor on.
func (w *tileWriter) selectsWholeSlide(
	sender caller, request *protocol.DeletePrefixRequest, slice *deleteSlice, locality tile.RoutingKey,
) (isSelected bool) {
	if !request.AcceptsAnyCount || !strings.HasPrefix(request.LocalityPrefix, request.Prefix) ||
		slice.holds.FindOverlap(request.Bucket, request.LocalityPrefix) != nil || !w.jobs.Details.HasIndexedTiles() ||
		!tileindex.IsSlideKey(locality) {
		return false
	}
	if slice.modifiedBefore == 0 {
		return true
	}
	err := w.term.Index.ReadSlides(sender.keys, func(slides *tileindex.SlideReader) {
		slide, _ := slides.GetSlide(locality)
		isSelected = slide.NewestAt < slice.modifiedBefore
	})
	return isSelected && err == nil
}

// collectSlide fills slice with blocks, and with the entries around them. It leaves slice empty if the delete must name
// each key. Otherwise the blocks stay as they are while it has pins.
func (w *tileWriter) collectSlide(
	sender caller, request *protocol.DeletePrefixRequest, precondition *sequencer.WritePrecondition, slice *deleteSlice, pins *writePins,
) (cursor protocol.Cursor, err error) {
	locality := tile.NewPositionKey(request.Bucket, request.LocalityPrefix, request.LocalityPrefix)
	if !w.selectsWholeSlide(sender, request, slice, locality) {
		return cursor, nil
	}
	whole := tileindex.GetLocalityRange(locality)
	tryLock, isRetaining := w.jobs.Details.TryLockRanges, keepsVersions(slice.holds, request.Bucket)
	if isRetaining {
		tryLock = w.jobs.Details.TryLockForBlockMove
	}
	release := tryLock(whole)
	if release == nil {
		return cursor, nil
	}
	keys := tile.Range{Start: request.GetStart(request.Bucket), End: min(whole.End, cmp.Or(sender.keys.End, whole.End))}
	collected := *slice
	// The request's fence does not protect the later writes of keys that it does not name.
	if keys.Start < keys.End && !w.jobs.SlideIndexer.MayHaveIndexedAfter(request.Fence) {
		err = w.term.Index.Read(keys, func(index *tileindex.Reader) { keys.End = collected.addBlocks(index, keys, isRetaining) })
	} else if keys.Start < keys.End && isRetaining && w.term.Sequencer.CountRefusals(precondition) < maxBlockRefusalCount {
		err = sequencer.ErrStaleFence
	}
	if err != nil || len(collected.blocks) == 0 {
		release()
		return cursor, err
	}
	*slice, pins.release = collected, release
	if keys.End < whole.End {
		cursor = protocol.Cursor{HasMore: true, From: string(keys.End[len(locality)-len(request.LocalityPrefix):])}
	}
	return cursor, nil
}

// addBlocks adds all tiles of keys up to the returned key.
func (s *deleteSlice) addBlocks(index *tileindex.Reader, keys tile.Range, isRetaining bool) (end tile.RoutingKey) {
	index.IgnoreIndexedTiles()
	for isValid := index.Seek(keys.Start); isValid; isValid = index.Next() {
		key := index.GetKey()
		if s.isFull() || s.modifiedBefore != 0 && index.GetEntry().Info.ModifiedAt >= s.modifiedBefore {
			keys.End = key
			break
		}
		s.keys, s.keyBytes = append(s.keys, key), s.keyBytes+len(key)
	}
	for block := range index.VisitBlocks {
		// Earlier slices may have deleted the start of the first block.
		loaded := index.LoadBlock(block.LastKey)
		hasEarlierTiles := loaded == nil ||
			block.FirstKey < keys.Start && loaded.SumTiles(tile.Range{End: keys.Start}).TileCount > 0
		if hasEarlierTiles || len(s.blocks) == deleteSliceBlockCount || block.LastKey >= keys.End ||
			s.modifiedBefore != 0 && block.NewestAt >= s.modifiedBefore || isRetaining && !index.CanRetainBlock(block) {
			keys.End = min(keys.End, block.FirstKey)
			break
		}
		s.blocks = append(s.blocks, loaded)
	}
	s.keys = slices.DeleteFunc(s.keys, func(key tile.RoutingKey) bool { return key >= keys.End })
	return keys.End
}
