package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// maxDestinationCount is the number of nodes on which one chunk is tried, apart from those that are full.
	maxDestinationCount = 4
	// A write is slow if it takes minSlowWriteTime, and slowWriteFactor times its stripe's median.
	minSlowWriteTime = 500 * time.Millisecond
	slowWriteFactor  = 4
	// minWriteHedgeDelay replaces minSlowWriteTime for the decision to duplicate a write.
	minWriteHedgeDelay = 250 * time.Millisecond
	// writeCheckInterval is how often a hedged write is compared with the others.
	writeCheckInterval = 50 * time.Millisecond
	// maxWriteUnresponsiveDuration of a node fails a hedged write that has no spare node.
	maxWriteUnresponsiveDuration = 250 * time.Millisecond
	// minStalledWriteTime replaces minSlowWriteTime for that failure. A node with a hung disk answers probes.
	minStalledWriteTime = 2500 * time.Millisecond
	// minHungWriteTime replaces it if no other node of the awaited rack can take the chunk.
	minHungWriteTime = time.Second
)

var (
	errNodeUnresponsive = errors.New("node does not answer")
	errNodeLeft         = errors.New("node was lost or removed during the write")
)

// chunkWrite is the write of one chunk to one node.
type chunkWrite struct {
	position int
	node     *clustermap.Node

	storageEpoch uint64
	duration     time.Duration
	err          error
}

func (c *chunkWrite) describeError() error {
	return fmt.Errorf("%w: write chunk %d to node %d: %w", ErrTooFewNodes, c.position, c.node.ID, c.err)
}

// stripeWrite stores chunks of one segment.
type stripeWrite struct {
	store     *store
	layout    *segment.Layout
	chunks    [][][]byte
	placement *placement
	id        chunkstore.WriteID
	cause     device.Cause
	// isHedged duplicates a slow write on a spare node.
	isHedged bool
	// usesReserve is true for the urgency Reserved.
	usesReserve bool
	// mayHoldChunks means that the transport may still read chunks, for a failed or overtaken request.
	mayHoldChunks atomic.Bool
	// hasFullNode makes every pending write overdue, because too few may succeed for a median.
	hasFullNode atomic.Bool

	mutex sync.Mutex
	// durations has those of the stored chunks, in ascending order.
	durations []time.Duration
}

// chunkRace is the concurrent writes of one chunk. stripeWrite.mutex guards it.
type chunkRace struct {
	signal  sched.Signal
	pending []*clustermap.Node
	// result is the first write that succeeded, or else the last that failed.
	result chunkWrite
	// isDecided makes a later write free its chunk.
	isDecided bool
}

// writeChunks stores the chunks of writes[storedCount:] in parallel, and replaces each with its result.
// It returns a copy of the layout with the chunks that were stored, and an error if any was not.
func (w *stripeWrite) writeChunks(writes []chunkWrite, storedCount int, urgency Urgency) (Written, error) {
	s, unsent := w.store, writes[storedCount:]
	isStarted := make([]sched.Event, len(unsent))
	sched.RunParallel(s.Scheduler, len(unsent), func(index int) {
		if index > 0 && s.pacer.getChunkInterval(w.layout.ChunkDataSize, urgency) > 0 {
			isStarted[index-1].Wait(context.Background(), s.Scheduler, sched.Forever)
			sched.Sleep(s.Scheduler, s.pacer.getChunkInterval(w.layout.ChunkDataSize, urgency))
		}
		isStarted[index].Set()
		unsent[index] = w.storeChunk(unsent[index].position, unsent[index].node, w.placement)
	})
	if urgency == Paced {
		w.resumeWrites(writes)
	}

	written := Written{Layout: new(*w.layout), StorageEpochs: make(map[clustermap.NodeID]uint64, len(writes))}
	written.Layout.Chunks = slices.Clone(w.layout.Chunks)
	var err error
	clusterMap := s.getMap()
	for index := range writes {
		write := &writes[index]
		if node := clusterMap.GetNode(write.node.ID); node == nil || node.State == clustermap.NodeLost || node.State == clustermap.NodeRemoved {
			write.err = errNodeLeft
		}
		if write.err != nil {
			err = write.describeError()
			continue
		}
		if w.isSlow(write.duration, minSlowWriteTime) {
			s.health.recordSlowWrite(write.node.ID)
		}
		chunk := &written.Layout.Chunks[write.position]
		chunk.Node, chunk.Write = write.node.ID, w.id
		written.StorageEpochs[write.node.ID] = write.storageEpoch
	}
	return written, err
}

// isSlow compares duration with the stripe's median, which is unknown until half of it is stored.
func (w *stripeWrite) isSlow(duration, minimum time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	middle := w.layout.GetWidth() / 2
	return middle < len(w.durations) && duration > max(minimum, slowWriteFactor*w.durations[middle])
}

// storeChunk writes a chunk to node, and to spare nodes while its writes fail or need a hedge.
func (w *stripeWrite) storeChunk(position int, node *clustermap.Node, spares *placement) chunkWrite {
	s := w.store
	race := &chunkRace{signal: s.Scheduler.NewSignal()}
	checkInterval := sched.Forever
	if w.isHedged {
		checkInterval = writeCheckInterval
	}
	var startedAt time.Duration
	for destinationCount := 0; ; {
		if node != nil {
			destinationCount, startedAt = destinationCount+1, s.Scheduler.Now()
			w.startWrite(race, chunkWrite{position: position, node: node}, spares)
		}
		race.signal.Wait(context.Background(), checkInterval)
		w.mutex.Lock()
		result, isDecided, pending := race.result, race.isDecided, slices.Clone(race.pending)
		w.mutex.Unlock()
		if isDecided {
			return result
		}
		// A write is overdue long before its node counts as unresponsive or slow, so that probes are rare.
		elapsed, silence := s.Scheduler.Now()-startedAt, time.Duration(0)
		if len(pending) > 0 && w.isHedged && (w.hasFullNode.Load() || w.isSlow(elapsed, writeCheckInterval)) {
			silence = sched.Forever
			for _, awaited := range pending {
				silence = min(silence, s.getUnresponsiveDuration(awaited))
			}
			spares.probeBest(position, s.getUnresponsiveDuration)
		}
		node = nil
		if len(pending) == 0 && errors.Is(result.err, chunkstore.ErrFull) {
			destinationCount--
		}
		if destinationCount < maxDestinationCount && (len(pending) == 0 || w.needsHedge(position, elapsed, silence, spares)) {
			node = spares.takeNode(position)
		}
		if node == nil && len(pending) == 1 && w.isHedged && w.isSlow(elapsed, minSlowWriteTime) && !spares.hasHealthyNode(position) {
			node = spares.takeNodeInRack(pending[0].Rack)
		}
		switch {
		case node != nil && len(pending) > 0:
			s.writeHedgeCount.Add(1)
			w.mayHoldChunks.Store(true)
			s.health.recordSlowWrite(pending[len(pending)-1].ID)
		case node == nil && len(pending) == 0:
			return result
		case node == nil && silence >= maxWriteUnresponsiveDuration,
			node == nil && w.isHedged && w.isSlow(elapsed, minHungWriteTime) && !spares.hasHealthyNode(position) &&
				w.isSlow(elapsed, w.getMinStalledTime(spares, pending[0])):
			return w.abandonRace(race, chunkWrite{position: position, node: pending[0], err: errNodeUnresponsive})
		}
	}
}

// getMinStalledTime waits longer for a rack that has nodes beyond its limit, because a hedge has shown or will show
// that the whole rack is slow.
func (w *stripeWrite) getMinStalledTime(spares *placement, awaited *clustermap.Node) time.Duration {
	rackSize := countDestinations(w.store.getMap().Nodes, noRackLimit, func(node *clustermap.Node) bool {
		return node.Rack == awaited.Rack && node.IsInNormalService()
	})
	if spares.isEmpty() || rackSize <= spares.racks.limit {
		return minHungWriteTime
	}
	return minStalledWriteTime
}

func (w *stripeWrite) needsHedge(position int, elapsed, silence time.Duration, spares *placement) bool {
	return w.isHedged && spares.hasHealthyNode(position) &&
		(silence >= probeHedgeDelay || w.isSlow(elapsed, minWriteHedgeDelay) && w.store.health.writeHedges.takeCredit(writeHedgeCost, maxWriteHedgeDebt))
}

// abandonRace returns failure, unless a write has just succeeded.
func (w *stripeWrite) abandonRace(race *chunkRace, failure chunkWrite) chunkWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !race.isDecided {
		race.result, race.isDecided = failure, true
	}
	return race.result
}

func (w *stripeWrite) getChunkID(position int) chunkstore.ChunkID {
	return chunkstore.ChunkID{Segment: w.layout.ID, Position: uint8(position), Write: w.id}
}

func (w *stripeWrite) startWrite(race *chunkRace, write chunkWrite, spares *placement) {
	w.mutex.Lock()
	race.pending = append(race.pending, write.node)
	w.mutex.Unlock()
	w.store.Scheduler.Go(func() {
		if w.sendChunk(&write); write.err != nil {
			spares.racks.removeChunk(write.node)
		}
		if isLoser := w.finishWrite(race, write); isLoser && write.err == nil {
			w.store.health.recordSlowWrite(write.node.ID)
			w.store.freeChunk(write.node, w.getChunkID(write.position))
		}
	})
}

// sendChunk sets the result of write.
func (w *stripeWrite) sendChunk(write *chunkWrite) {
	s, position := w.store, write.position
	send := chunkstore.Client.Write
	if w.cause == device.CauseSeal && position < w.layout.DataCount {
		// New slides are the most viewed. See journal/decisions/devices.md.
		send = chunkstore.Client.WriteThrough
	} else if w.usesReserve || w.cause == device.CauseRepair && mayRepairIntoReserve(s.getMap(), w.layout, position, write.node) {
		send = chunkstore.Client.WriteReserved
	}
	startedAt := s.Scheduler.Now()
	write.err = s.callWriteDestination(write.node, func(destination chunkstore.Client) (err error) {
		write.storageEpoch, err = send(destination, write.node.Address, w.getChunkID(position), w.chunks[position], w.layout.Chunks[position].Checksum, w.cause)
		if err != nil {
			w.mayHoldChunks.Store(true)
		}
		return err
	})
	write.duration = s.Scheduler.Now() - startedAt
	if errors.Is(write.err, chunkstore.ErrFull) {
		w.hasFullNode.Store(true)
		s.health.recordFull(write.node, w.getReserveCause())
	} else if write.err == nil {
		s.health.clearFullState(write.node, w.getReserveCause())
	}
}

// finishWrite reports whether the race was decided without write.
func (w *stripeWrite) finishWrite(race *chunkRace, write chunkWrite) (isLoser bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if race.isDecided {
		return true
	}
	race.pending = slices.DeleteFunc(race.pending, func(node *clustermap.Node) bool { return node == write.node })
	if race.result, race.isDecided = write, write.err == nil; race.isDecided {
		index, _ := slices.BinarySearch(w.durations, write.duration)
		w.durations = slices.Insert(w.durations, index, write.duration)
		w.store.health.writeHedges.earnCredit()
	}
	race.signal.Notify()
	return false
}
