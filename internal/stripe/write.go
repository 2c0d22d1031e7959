package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
)

const (
	// maxDestinationCount is the number of nodes on which one chunk is tried.
	maxDestinationCount = 4
	// A write is slow if it takes minSlowWriteTime, and slowWriteFactor times its stripe's median.
	minSlowWriteTime = 500 * time.Millisecond
	slowWriteFactor  = 4

	// A request that finds a disk's queue full is sent up to busyAttemptCount times.
	busyAttemptCount = 6
	firstBusyDelay   = 20 * time.Millisecond
)

// chunkWrite is the state of the write of one chunk.
type chunkWrite struct {
	position     int
	node         *clustermap.Node
	attemptCount int
	// The remaining fields describe the last attempt.
	storageEpoch uint64
	duration     time.Duration
	err          error
}

// callNode sends a request to a node, retries while its disk is busy, and records the outcome.
func (s *store) callNode(id clustermap.NodeID, send func() error) error {
	for attempt := 1; ; attempt++ {
		err := send()
		s.health.recordResult(id, err)
		if !errors.Is(err, chunkstore.ErrBusy) || attempt == busyAttemptCount {
			return err
		}
		sched.Sleep(s.Scheduler, firstBusyDelay<<(attempt-1))
	}
}

func (s *store) Write(id chunkstore.SegmentID, geometry segment.Geometry, tiles []segment.Tile, cause device.Cause, urgency Urgency) (Written, error) {
	layout, err := segment.NewLayout(id, geometry, tiles)
	if err != nil {
		return Written{}, err
	}
	s.pacer.stripeCount.Add(1)
	defer s.pacer.stripeCount.Add(-1)
	stripeSize, bufferSize := int64(geometry.GetWidth()*layout.ChunkDataSize), geometry.ParityCount*layout.ChunkDataSize
	s.writeMemory.Acquire(context.Background(), stripeSize, sched.Forever)
	defer s.writeMemory.Release(stripeSize)

	positions := make([]int, geometry.GetWidth())
	for position := range positions {
		positions[position] = position
	}
	placement := s.newPlacement(layout, positions, cause)
	writes := placement.assignNodes(s.shufflePositions(positions))
	if len(writes) < len(positions) {
		return Written{}, fmt.Errorf("%w: %d for %d chunks", ErrTooFewNodes, len(writes), len(positions))
	}
	if err := s.probeFailingNodes(writes, cause); err != nil {
		return Written{}, err
	}
	buffer, _ := s.parityBuffers.Get().(*[]byte)
	if buffer == nil || len(*buffer) < bufferSize {
		buffer = new(make([]byte, bufferSize))
	}
	chunks, err := layout.Encode(tiles, (*buffer)[:bufferSize])
	if err != nil {
		return Written{}, err
	}

	written, err := s.writeChunks(layout, chunks, writes, placement, id.WriteID, cause, urgency)
	if err != nil {
		s.freeChunks(layout, writes)
		return Written{}, err
	}
	// The transport may still hold the data of a request that failed.
	if !slices.ContainsFunc(writes, func(write chunkWrite) bool { return write.attemptCount > 1 }) {
		s.parityBuffers.Put(buffer)
	}
	return written, nil
}

// probeFailingNodes checks the destinations that have just failed. They are chosen only if no spare
// node is left, so another failure would waste the stripe's other chunks.
func (s *store) probeFailingNodes(writes []chunkWrite, cause device.Cause) error {
	for _, write := range writes {
		if s.health.getWriteRank(write.node, cause) != rankFailing {
			continue
		}
		if err := s.callNode(write.node.ID, func() error {
			_, _, err := s.Chunks.FindMissing(write.node.Address, nil)
			return err
		}); err != nil {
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

// writeChunks stores chunks in parallel. It returns a copy of layout with the chunks that were
// stored, and an error if any was not.
func (s *store) writeChunks(
	layout *segment.Layout, chunks [][][]byte, writes []chunkWrite, placement *placement, writeID chunkstore.WriteID, cause device.Cause, urgency Urgency,
) (Written, error) {
	isStarted := make([]sched.Event, len(writes))
	sched.RunParallel(s.Scheduler, len(writes), func(index int) {
		if index > 0 && s.pacer.getChunkInterval(layout.ChunkDataSize, urgency) > 0 {
			isStarted[index-1].Wait(context.Background(), s.Scheduler, sched.Forever)
			sched.Sleep(s.Scheduler, s.pacer.getChunkInterval(layout.ChunkDataSize, urgency))
		}
		isStarted[index].Set()
		write := &writes[index]
		id := chunkstore.ChunkID{Segment: layout.ID, Position: uint8(write.position), Write: writeID}
		for destinationCount := 1; ; destinationCount++ {
			s.writeChunk(write, id, chunks[write.position], layout.Chunks[write.position].Checksum, cause)
			if write.err == nil || destinationCount == maxDestinationCount {
				return
			}
			placement.releaseRack(write.node)
			spare := placement.takeNode(write.position)
			if spare == nil {
				return
			}
			write.node = spare
		}
	})

	if urgency == Paced {
		s.resumeWrites(layout, chunks, writes, cause)
	}

	durations := make([]time.Duration, len(writes))
	for index := range writes {
		durations[index] = writes[index].duration
	}
	slices.Sort(durations)
	written := Written{Layout: new(*layout), StorageEpochs: make(map[clustermap.NodeID]uint64, len(writes))}
	written.Layout.Chunks = slices.Clone(layout.Chunks)
	var err error
	for _, write := range writes {
		if write.err != nil {
			err = fmt.Errorf("%w: write chunk %d to node %d: %w", ErrTooFewNodes, write.position, write.node.ID, write.err)
			continue
		}
		if write.duration > max(minSlowWriteTime, slowWriteFactor*durations[len(durations)/2]) {
			s.health.recordSlowWrite(write.node.ID)
		}
		chunk := &written.Layout.Chunks[write.position]
		chunk.Node, chunk.Write = write.node.ID, writeID
		written.StorageEpochs[write.node.ID] = write.storageEpoch
	}
	return written, err
}

func (s *store) writeChunk(write *chunkWrite, id chunkstore.ChunkID, parts [][]byte, checksum uint32, cause device.Cause) {
	startedAt := s.Scheduler.Now()
	write.err = s.callNode(write.node.ID, func() (err error) {
		write.attemptCount++
		write.storageEpoch, err = s.Chunks.Write(write.node.Address, id, parts, checksum, cause)
		return err
	})
	write.duration = s.Scheduler.Now() - startedAt
	if errors.Is(write.err, chunkstore.ErrFull) {
		s.health.recordFull(write.node.ID, cause)
	}
}

// freeChunks frees the stored chunks of an abandoned segment. Any that remain are orphans, which
// their nodes find.
func (s *store) freeChunks(layout *segment.Layout, writes []chunkWrite) {
	sched.RunParallel(s.Scheduler, len(writes), func(index int) {
		if write := writes[index]; write.err == nil {
			err := s.Chunks.Abandon(write.node.Address, []chunkstore.ChunkID{layout.GetChunkID(write.position)})
			s.health.recordResult(write.node.ID, err)
		}
	})
}

func (s *store) Rebuild(layout *segment.Layout, positions []int, write chunkstore.WriteID, cause device.Cause) (Written, error) {
	positions = slices.Compact(slices.Sorted(slices.Values(positions)))
	if len(positions) == 0 || positions[0] < 0 || positions[len(positions)-1] >= layout.GetWidth() {
		return Written{}, fmt.Errorf("positions %v are invalid for a stripe of %d chunks", positions, layout.GetWidth())
	}
	placement := s.newPlacement(layout, positions, cause)
	writes := placement.assignNodes(positions)
	if len(writes) == 0 {
		return Written{}, ErrTooFewNodes
	}
	request := fetchRequest{
		layout: layout, length: layout.ChunkDataSize, isVerified: true, priority: chunkstore.PriorityBackground, cause: cause,
	}
	for _, write := range writes {
		request.targets = append(request.targets, write.position)
	}
	chunks, _, err := s.fetchRanges(request)
	if err != nil {
		return Written{}, err
	}
	written, err := s.writeChunks(layout, slices.Collect(slices.Chunk(chunks, 1)), writes, placement, write, cause, Immediate)
	if len(written.StorageEpochs) == 0 {
		return Written{}, err
	}
	return written, nil
}
