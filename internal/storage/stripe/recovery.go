package stripe

import (
	"context"
	"fmt"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

type recoveryKey struct {
	chunk chunkstore.ChunkID
	// isExhaustive verifies every chunk of the segment, because any input of a decode is suspect.
	isExhaustive bool
	priority     chunkstore.Priority
}

// recovery is a verified read of a whole chunk, which concurrent callers share.
type recovery struct {
	done sched.Event
	data []byte
	err  error
}

// tileRecovery rereads the tiles of one call from verified chunks. Verification also makes a node
// drop a corrupt chunk, which is how repair learns of it.
type tileRecovery struct {
	store    *store
	priority chunkstore.Priority
	cause    device.Cause

	// The tiles are sorted, so remembering the last chunk reads each chunk once.
	lastKey recoveryKey
	last    *recovery
}

func (r *tileRecovery) recoverTile(tile *pendingTile) {
	isExhaustive := false
	for _, part := range tile.parts {
		isExhaustive = isExhaustive || part.extent.isDecoded
		r.store.cache.removeExtent(part.extent)
	}
	var data []byte
	tile.Err = nil
	splitByChunk(tile.Layout, tile.getSpan(), func(part span) {
		position, offset := part.start/tile.Layout.ChunkDataSize, part.start%tile.Layout.ChunkDataSize
		key := recoveryKey{chunk: tile.Layout.GetChunkID(position), isExhaustive: isExhaustive, priority: r.priority}
		if r.last == nil || key != r.lastKey {
			r.lastKey, r.last = key, r.store.recoverChunk(tile.Layout, key, r.cause)
		}
		if r.last.err != nil {
			tile.Err = r.last.err
			return
		}
		data = append(data, r.last.data[offset:offset+part.getLength()]...)
	})
	if tile.Err == nil && !tile.acceptData(data) {
		tile.Err = fmt.Errorf("%w: %d bytes at offset %d of segment %v fail their checksum, although their chunks are intact",
			ErrUnreadable, tile.Size, tile.Offset, tile.Layout.ID)
	}
}

func (s *store) recoverChunk(layout *segment.Layout, key recoveryKey, cause device.Cause) *recovery {
	s.recoveryMutex.Lock()
	result, isStarted := s.recoveries[key]
	if !isStarted {
		result = &recovery{}
		s.recoveries[key] = result
	}
	s.recoveryMutex.Unlock()
	if isStarted {
		result.done.Wait(context.Background(), s.Scheduler, sched.Forever)
		return result
	}

	position := int(key.chunk.Position)
	s.Logger.Warn("verifying a chunk after a failed read", "segment", layout.ID, "position", position, "node", layout.Chunks[position].Node)
	chunks, _, err := s.fetchRanges(fetchRequest{
		layout: layout, targets: []int{position}, length: layout.ChunkDataSize, isVerified: true, isExhaustive: key.isExhaustive,
		priority: key.priority, cause: cause,
	})
	if result.err = err; err == nil {
		result.data = chunks[position]
	}
	s.recoveryMutex.Lock()
	delete(s.recoveries, key)
	s.recoveryMutex.Unlock()
	result.done.Set()
	return result
}
