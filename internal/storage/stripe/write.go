package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// A request that finds a disk's queue full is sent up to busyAttemptCount times.
	busyAttemptCount = 6
	firstBusyDelay   = 20 * time.Millisecond
)

// callNode sends a request to a node, retries while its disk is busy, and records the outcome.
func (s *store) callNode(id clustermap.NodeID, send func() error) error {
	return s.retryWhileBusy(func() error {
		err := send()
		s.health.recordResult(id, err)
		return err
	})
}

func (s *store) retryWhileBusy(send func() error) error {
	for attempt := 1; ; attempt++ {
		err := send()
		if !errors.Is(err, chunkstore.ErrBusy) || attempt == busyAttemptCount {
			return err
		}
		sched.Sleep(s.Scheduler, firstBusyDelay<<(attempt-1))
	}
}

func (s *store) Write(id chunkstore.SegmentID, geometry segment.Geometry, tiles []segment.Tile, cause device.Cause, urgency Urgency) (Written, error) {
	usesReserve := urgency == Reserved
	reserveCause := getReserveCause(chunkstore.ChunkID{Segment: id, Write: id.WriteID}, cause, usesReserve)
	if usesReserve {
		urgency = Paced
	}
	layout, err := segment.NewLayout(id, geometry, tiles)
	if err != nil {
		return Written{}, err
	}
	s.pacer.stripeCount.Add(1)
	defer s.pacer.stripeCount.Add(-1)
	stripeSize, bufferSize := int64(geometry.GetWidth()*layout.ChunkDataSize), geometry.ParityCount*layout.ChunkDataSize
	s.writeMemory.Acquire(context.Background(), stripeSize, sched.Forever)
	defer s.writeMemory.Release(stripeSize)

	placement, wereFull, release := s.planPlacement(layout, reserveCause)
	release = sync.OnceFunc(release)
	defer release()
	positions := s.shufflePositions(listPositions(layout))
	writes := placement.assignNodes(positions)
	if len(writes) < len(positions) && wereFull == nil {
		return Written{}, fmt.Errorf("%w: %d for %d chunks", ErrTooFewNodes, len(writes), len(positions))
	}
	if err := s.probeFailingNodes(writes, reserveCause, urgency); err != nil {
		return Written{}, err
	}
	if urgency == Immediate && !placement.hasHealthyNode(anyPosition) {
		if err := s.probeQuietNodes(writes); err != nil {
			return Written{}, err
		}
	}
	buffer, _ := s.parityBuffers.Get().(*[]byte)
	if buffer == nil || len(*buffer) < bufferSize {
		buffer = new(make([]byte, bufferSize))
	}
	chunks, err := layout.Encode(tiles, (*buffer)[:bufferSize])
	if err != nil {
		return Written{}, err
	}

	stripe := &stripeWrite{store: s, layout: layout, chunks: chunks, placement: placement, id: id.WriteID, cause: cause, isHedged: urgency == Immediate, usesReserve: usesReserve}
	stored, err := stripe.writeToFullNodes(positions[len(writes):], wereFull)
	if release(); err != nil {
		s.freeChunks(layout, stored)
		return Written{}, s.explainFailure(err, reserveCause)
	}
	writes = append(stored, writes...)
	written, err := stripe.writeChunks(writes, len(stored), urgency)
	if err != nil {
		s.freeChunks(layout, writes)
		return Written{}, s.explainFailure(err, reserveCause)
	}
	// Staged tiles were served from memory until now, and the newest tiles are the likeliest to be read.
	if cause == device.CauseSeal && urgency == Paced {
		s.cache.addSealed(layout, chunks)
	}
	if written.MayHoldTiles = stripe.mayHoldChunks.Load(); !written.MayHoldTiles {
		s.parityBuffers.Put(buffer)
	}
	return written, nil
}

// ReservedWriteCause selects the nodes for a write with the urgency Reserved, whatever its own cause.
const ReservedWriteCause = device.CausePressure

// getReserveCause returns the cause for which a node must have space to be chosen for the chunk id.
func getReserveCause(id chunkstore.ChunkID, cause device.Cause, usesReserve bool) device.Cause {
	if usesReserve {
		return ReservedWriteCause
	}
	return id.GetReserveCause(cause)
}

func (w *stripeWrite) getReserveCause() device.Cause {
	return getReserveCause(w.getChunkID(0), w.cause, w.usesReserve)
}

// probeFailingNodes checks the destinations that have just failed. They are chosen only if no spare
// node is left, so another failure would waste the stripe's other chunks. A client does not wait for
// such a check.
func (s *store) probeFailingNodes(writes []chunkWrite, cause device.Cause, urgency Urgency) error {
	for _, write := range writes {
		if s.health.getWriteRank(write.node, cause) != rankFailing && s.getWriteRelay(write.node) == nil && !s.requiresWriteRelay(write.node) {
			continue
		}
		if urgency == Immediate && !s.health.getNode(write.node.ID).hasAnsweredSinceFailure() {
			s.getUnresponsiveDuration(write.node)
			return fmt.Errorf("%w: node %d has just failed", ErrTooFewNodes, write.node.ID)
		}
		if err := s.connectForWrite(write.node); err != nil {
			return fmt.Errorf("%w: probe node %d: %w", ErrTooFewNodes, write.node.ID, err)
		}
	}
	return nil
}

// shufflePositions keeps the data chunks, which take all reads, off any preferred set of nodes.
func (s *store) shufflePositions(positions []int) []int {
	for index := range positions {
		other := s.Scheduler.Random() % uint64(index+1)
		positions[index], positions[other] = positions[other], positions[index]
	}
	return positions
}

// freeChunks frees the stored chunks of an abandoned segment. Any that remain are orphans, which
// their nodes find.
func (s *store) freeChunks(layout *segment.Layout, writes []chunkWrite) {
	sched.RunParallel(s.Scheduler, len(writes), func(index int) {
		if write := writes[index]; write.err == nil {
			s.freeChunk(write.node, layout.GetChunkID(write.position))
		}
	})
}

func (s *store) freeChunk(node *clustermap.Node, id chunkstore.ChunkID) {
	err := s.Chunks.BindNode(node).Abandon(node.Address, []chunkstore.ChunkID{id})
	if s.health.recordResult(node.ID, err); err == nil {
		s.health.recordFree(node.ID)
	}
}

func (s *store) Rebuild(layout *segment.Layout, positions []int, write chunkstore.WriteID, cause device.Cause, copies ...ChunkCopy) (Written, error) {
	positions = slices.Compact(slices.Sorted(slices.Values(positions)))
	if len(positions) == 0 || positions[0] < 0 || positions[len(positions)-1] >= layout.GetWidth() {
		return Written{}, fmt.Errorf("positions %v are invalid for a stripe of %d chunks", positions, layout.GetWidth())
	}
	placement := s.newPlacement(layout, positions, cause, noRackLimit)
	placement.prefersRacks = true
	writes := placement.assignNodes(positions)
	if len(writes) == 0 {
		return Written{}, ErrTooFewNodes
	}
	stripe, err := s.readForCopy(layout, writes, placement, write, cause, copies...)
	if err != nil {
		return Written{}, err
	}
	written, err := stripe.writeChunks(writes, 0, Immediate)
	if len(written.StorageEpochs) == 0 {
		return Written{}, err
	}
	return written, nil
}
