package stripe

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// This file has the single chunk reads of a fetch.

var errUnknownNode = errors.New("node is not in the cluster map, or is removed")

func (f *fetch) startRead(position int) {
	f.isStarted[position], f.sentAt[position] = true, f.store.Scheduler.Now()
	latency.CountChunkRead(cmp.Or(f.hedgeCause, priorityCauses[f.priority]), f.length)
	f.mutex.Lock()
	f.progress.pendingCount++
	f.mutex.Unlock()
	f.store.Scheduler.Go(func() {
		data, err := f.readChunk(position)
		targetCount := 0
		if slices.Contains(f.targets, position) {
			targetCount = 1
		}
		f.mutex.Lock()
		f.progress.pendingCount--
		f.failures[position] = err
		if err == nil {
			f.ranges[position] = data
			f.progress.readCount++
			f.progress.readTargetCount += targetCount
		} else {
			f.progress.lastErr = fmt.Errorf("chunk %d on node %d: %w", position, f.layout.Chunks[position].Node, err)
			f.progress.failedCount++
			f.progress.failedTargetCount += targetCount
		}
		f.mutex.Unlock()
		if err == nil && targetCount > 0 && f.priority != chunkstore.PriorityBackground {
			f.store.earnCredit(f.length)
		}
		f.signal.Notify()
	})
}

func (f *fetch) readChunk(position int) (data []byte, err error) {
	s, id := f.store, f.layout.GetChunkID(position)
	node := f.clusterMap.GetNode(f.layout.Chunks[position].Node)
	if node == nil || node.State == clustermap.NodeRemoved {
		return nil, errUnknownNode
	}
	startedAt := s.Scheduler.Now()
	isRefused := false
	read := func(chunks chunkstore.Client) (err error) {
		if isRefused && f.isEnded.Load() {
			return nil
		}
		if f.isVerified {
			data, err = chunks.ReadVerified(node.Address, id, f.priority, f.cause)
		} else {
			data, err = chunks.Read(node.Address, f.getExtent(position), f.priority, f.cause)
		}
		// After the fetch, a refusal is not repeated. It may answer a cancellation, so it says only that the node is alive.
		if isRefused = errors.Is(err, chunkstore.ErrBusy); isRefused && f.isEnded.Load() {
			return nil
		}
		return err
	}
	// The result of a relayed read says nothing about the direct path.
	if f.isRelayed(position) {
		err = read(s.Chunks.NewRelayed(f.route.node.Address))
	} else {
		err = s.callNode(node.ID, func() error { return read(s.Chunks) })
	}
	if errors.Is(err, rpc.ErrTimeout) {
		f.cancelRead(position)
	}
	if err != nil {
		return nil, err
	}
	if f.priority != chunkstore.PriorityBackground {
		elapsed := s.Scheduler.Now() - startedAt
		chunkLatencies[f.priority].Record(elapsed)
		s.latencies.recordChunkRead(f.priority, elapsed, node.HasSlowChunks())
	}
	if isRefused {
		return nil, chunkstore.ErrBusy
	}
	if len(data) != f.length || f.isVerified && wire.Checksum(data) != f.layout.Chunks[position].Checksum {
		s.Logger.Error("chunk does not match its layout", "segment", id.Segment, "position", position, "node", node.ID)
		return nil, chunkstore.ErrMissing
	}
	return data, nil
}

func (f *fetch) getExtent(position int) chunkstore.Extent {
	return chunkstore.Extent{Chunk: f.layout.GetChunkID(position), Offset: f.offset, Length: f.length, Flow: f.flow}
}

func (f *fetch) isPending(position int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isStarted[position] && f.ranges[position] == nil && f.failures[position] == nil
}

// cancelReads ends the fetch's retries, and removes its late reads from their disks' queues. A recent read has
// probably left its queue, and is not worth a message.
func (f *fetch) cancelReads() {
	f.isEnded.Store(true)
	now := f.store.Scheduler.Now()
	for position, sentAt := range f.sentAt {
		if f.isPending(position) && now-sentAt >= minHedgeDelay {
			f.cancelRead(position)
		}
	}
}

func (f *fetch) cancelRead(position int) {
	node := f.clusterMap.GetNode(f.layout.Chunks[position].Node)
	if node != nil && f.priority != chunkstore.PriorityBackground && !f.isVerified && !f.isRelayed(position) && f.clusterMap.HasLevel(clustermap.Level4) {
		f.store.Chunks.CancelRead(node.Address, f.getExtent(position))
	}
}
