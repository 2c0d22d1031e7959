package stripe

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// Two tiles of a chunk are read together if the gap between them is at most mergeTileCount
	// tiles of their batch's mean size, within minMergeGap and maxMergeGap.
	mergeTileCount = 16
	minMergeGap    = 32 << 10
	maxMergeGap    = 512 << 10
	// maxParallelReadCount bounds the chunk reads of one call.
	maxParallelReadCount = 48
)

// piece is the part of a tile that lies in one chunk.
type piece struct {
	span
	tile *pendingTile
}

// pendingTile is a TileRead that no single cached extent could serve.
type pendingTile struct {
	*TileRead
	flow flow
	// parts cover the tile, in order.
	parts []extentPart
}

type extentPart struct {
	span
	extent *extent
}

// extentRead is an extent that the call which created it must read.
type extentRead struct {
	extent *extent
	layout *segment.Layout
}

func (r *TileRead) getSpan() span { return span{r.Offset, r.Offset + r.Size} }

// resetResult clears the result and reports whether the read is inside its segment.
func (r *TileRead) resetResult() bool {
	r.Data, r.Err = nil, nil
	if limit := r.Layout.DataCount * r.Layout.ChunkDataSize; r.Offset < 0 || r.Size < 0 || r.Size > limit-r.Offset {
		r.Err = fmt.Errorf("%d bytes at offset %d are outside segment %v of %d bytes", r.Size, r.Offset, r.Layout.ID, limit)
	}
	return r.Err == nil
}

// acceptData sets Data if data matches Checksum.
func (r *TileRead) acceptData(data []byte) bool {
	if wire.Checksum(data) != r.Checksum {
		return false
	}
	r.Data = data
	return true
}

func (s *store) ReadCached(reader Reader, reads []TileRead) {
	hitCount, now := 0, s.Scheduler.Now()
	for index := range reads {
		read := &reads[index]
		if read.Layout == nil || !read.resetResult() {
			continue
		}
		// A cached tile that fails its checksum fails again in assembleTiles, which recovers it.
		if e := s.cache.findReady(read.Layout.ID, read.getSpan()); e != nil && read.acceptData(s.cache.serveSpan(e, read.getSpan())) {
			hitCount++
		} else if !s.isCachedAcrossChunks(read) {
			s.shapes.activeUntil.Store(int64(now + activePeriod))
		}
	}
	s.hitCount.Add(int64(hitCount))
	if int64(now) < s.shapes.activeUntil.Load() {
		s.shapes.recordReads(reader.account, reads, now)
	}
}

// isCachedAcrossChunks reports whether read spans several chunks, and needs no disk for any. ReadMisses joins its parts.
func (s *store) isCachedAcrossChunks(read *TileRead) bool {
	isCached, whole := true, read.getSpan()
	splitByChunk(read.Layout, whole, func(part span) {
		isCached = isCached && part != whole && s.cache.findReady(read.Layout.ID, part) != nil
	})
	return isCached
}

func (s *store) ReadMisses(reader Reader, reads []TileRead) {
	var pending []pendingTile
	for index := range reads {
		if read := &reads[index]; read.Layout != nil && read.Data == nil && read.Err == nil {
			pending = append(pending, pendingTile{TileRead: read})
		}
	}
	if len(pending) > 0 {
		missCount := s.readPending(reader, reads, pending)
		s.missCount.Add(int64(missCount))
		s.hitCount.Add(int64(len(pending) - missCount))
	}
}

func (s *store) ReadBackground(reads []TileRead, cause device.Cause) {
	var pending []pendingTile
	for index := range reads {
		if reads[index].Layout != nil && reads[index].resetResult() {
			pending = append(pending, pendingTile{TileRead: &reads[index]})
		}
	}
	extentReads := planReads(pending, createUncachedExtent)
	sched.RunLimited(s.Scheduler, len(extentReads), maxParallelReadCount, func(index int) {
		s.readExtent(extentReads[index].extent, fetchRequest{layout: extentReads[index].layout, priority: chunkstore.PriorityBackground, cause: cause})
	})
	s.assembleTiles(pending, chunkstore.PriorityBackground, cause)
}

func (s *store) ReadDirectory(layout *segment.Layout, cause device.Cause) ([]segment.Tile, error) {
	reads := []TileRead{{Layout: layout, Offset: layout.GetDirectoryOffset(), Size: layout.DirectorySize, Checksum: segment.DirectoryChecksum}}
	if s.ReadBackground(reads, cause); reads[0].Err != nil {
		return nil, reads[0].Err
	}
	return layout.ParseDirectory(reads[0].Data)
}

// splitByChunk calls visit with each part of whole that lies in one data chunk.
func splitByChunk(layout *segment.Layout, whole span, visit func(part span)) {
	for start := whole.start; start < whole.end; {
		end := min(whole.end, (start/layout.ChunkDataSize+1)*layout.ChunkDataSize)
		visit(span{start, end})
		start = end
	}
}

// planReads sorts pending and merges its tiles into ranges of one chunk. It calls assignExtents
// for each range, which appends to the parts of its tiles and returns the extents to be read.
func planReads(pending []pendingTile, assignExtents func(*segment.Layout, span, []piece) []*extent) []extentRead {
	slices.SortFunc(pending, func(a, b pendingTile) int {
		first, second := a.Layout.ID, b.Layout.ID
		return cmp.Or(cmp.Compare(first.Shard, second.Shard), cmp.Compare(first.Term, second.Term),
			cmp.Compare(first.Sequence, second.Sequence), a.Offset-b.Offset)
	})
	totalSize := 0
	for index := range pending {
		totalSize += pending[index].Size
	}
	mergeGap := min(max(mergeTileCount*totalSize/max(len(pending), 1), minMergeGap), maxMergeGap)

	var (
		extentReads []extentRead
		layout      *segment.Layout
		merged      span
		pieces      []piece
	)
	flushRange := func() {
		if len(pieces) > 0 {
			for _, e := range assignExtents(layout, merged, pieces) {
				extentReads = append(extentReads, extentRead{extent: e, layout: layout})
			}
		}
		pieces = pieces[:0]
	}
	for index := range pending {
		tile := &pending[index]
		splitByChunk(tile.Layout, tile.getSpan(), func(part span) {
			if len(pieces) == 0 || tile.Layout.ID != layout.ID || part.start > merged.end+mergeGap ||
				part.start/layout.ChunkDataSize != merged.start/layout.ChunkDataSize {
				flushRange()
				layout, merged = tile.Layout, part
			}
			merged = span{min(merged.start, part.start), max(merged.end, part.end)}
			pieces = append(pieces, piece{span: part, tile: tile})
		})
	}
	flushRange()
	return extentReads
}

func createUncachedExtent(layout *segment.Layout, required span, pieces []piece) []*extent {
	e := &extent{span: required, segmentID: layout.ID, isRemoved: true}
	for _, piece := range pieces {
		piece.tile.parts = append(piece.tile.parts, extentPart{span: piece.span, extent: e})
	}
	return []*extent{e}
}

// claimExtents covers pieces with cached extents, and with new ones that later misses wait for.
func (s *store) claimExtents(layout *segment.Layout, required span, pieces []piece) (created []*extent) {
	chunkStart := required.start - required.start%layout.ChunkDataSize
	chunk := span{chunkStart, chunkStart + layout.ChunkDataSize}
	s.cache.updateSegment(layout.ID, func(extents extentList) extentList {
		var plan readPlan
		for _, piece := range pieces {
			for offset := piece.start; offset < piece.end; {
				e := extents.findExtent(offset)
				if e == nil {
					now := missTime{s.Scheduler.Now(), s.readAhead.missCount.Add(1)}
					if created == nil {
						plan = s.readAhead.planRead(extents, chunk, required, piece.tile.flow.shape, len(pieces) > 1, now)
					}
					gap, first, last := extents.findGap(offset, plan.window)
					e = &extent{span: gap, segmentID: layout.ID, flow: piece.tile.flow, createdAt: now, runStart: plan.runStart}
					s.readAhead.trackExtent(e, plan, required)
					s.cache.dequeueExtents(extents[first:last]...)
					extents, created = slices.Replace(extents, first, last, e), append(created, e)
				}
				part := span{offset, min(piece.end, e.end)}
				piece.tile.parts = append(piece.tile.parts, extentPart{span: part, extent: e})
				offset = part.end
			}
		}
		return extents
	})
	return created
}

// assembleTiles waits for the extents of pending, and sets the result of each tile.
func (s *store) assembleTiles(pending []pendingTile, priority chunkstore.Priority, cause device.Cause) {
	recovery := tileRecovery{store: s, priority: priority, cause: cause}
	for index := range pending {
		if tile := &pending[index]; !s.assembleTile(tile) {
			recovery.recoverTile(tile)
		}
	}
}

// readExtent makes one attempt to read e. It sets the range of request.
func (s *store) readExtent(e *extent, request fetchRequest) {
	position := e.start / request.layout.ChunkDataSize
	request.targets, request.offset, request.length = []int{position}, e.start%request.layout.ChunkDataSize, e.getLength()
	var data []byte
	ranges, isDecoded, err := s.fetchRanges(request)
	if err == nil {
		data = ranges[position]
	}
	s.finishAttempt(e, request.layout, data, isDecoded, err)
}

func (s *store) finishAttempt(e *extent, layout *segment.Layout, data []byte, isDecoded bool, err error) {
	if !e.endAttempt(err == nil) {
		return
	}
	if err != nil {
		e.err, e.failedLayout = err, layout
		s.cache.removeExtent(e)
	} else {
		e.data, e.isDecoded = data, isDecoded
		s.cache.admitExtent(e, false)
		if e.usage != nil {
			e.usage.controller.recordReadAhead(e.usage.aheadBytes)
		}
	}
	e.done.Set()
}

// assembleTile waits for the tile's extents. It sets Data or Err and returns true, or returns
// false if the tile needs recovery.
func (s *store) assembleTile(tile *pendingTile) bool {
	for _, part := range tile.parts {
		part.extent.done.Wait(context.Background(), s.Scheduler, sched.Forever)
	}
	var data []byte
	for _, part := range tile.parts {
		if e := part.extent; e.err != nil {
			tile.Err = e.err
			// The failed read may have used a layout from before a repair.
			return slices.Equal(e.failedLayout.Chunks, tile.Layout.Chunks)
		}
		data = appendPart(data, s.cache.serveSpan(part.extent, part.span), tile.Size)
	}
	if tile.acceptData(data) {
		return true
	}
	s.mismatchCount.Add(1)
	return false
}

// appendPart appends to a tile of size bytes. It does not copy a part that is the whole tile.
func appendPart(data, part []byte, size int) []byte {
	if len(part) == size {
		return part
	}
	return append(slices.Grow(data, size-len(data)), part...)
}
