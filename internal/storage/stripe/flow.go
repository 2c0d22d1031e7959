package stripe

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// missMemoryLimit bounds the tiles that wait for disks, for each class. A call counts at least
	// minMissWeight, so that waiting reads take at most half of a node's request handlers.
	missMemoryLimit = 192 << 20
	minMissWeight   = 48 << 10
	// maxBulkStartDelay is the time after which a bulk call starts no more reads. Its caller gets the
	// tiles so far and asks for the rest, instead of timing out.
	maxBulkStartDelay = 2 * time.Second
)

var (
	errTooManyMisses = fmt.Errorf("%w: %w: too many reads of the credential are waiting", ErrUnreadable, chunkstore.ErrBusy)
	errStartedLate   = fmt.Errorf("%w: %w: the earlier reads of the batch took %v", ErrUnreadable, chunkstore.ErrBusy, maxBulkStartDelay)
)

// Reader is the credential for which tiles are read.
type Reader struct {
	account uint32
	class   clustermap.ReadClass
	// caller is nil if it always waits for its reads.
	caller Caller
}

// Caller is the term of a leader. It must be comparable.
type Caller interface {
	// IsStopped reports whether the results of the caller's reads are no longer needed.
	IsStopped() bool
}

// BindCaller returns a Reader whose waiting reads fail with chunkstore.ErrBusy, without a decode, once caller has stopped.
func (r Reader) BindCaller(caller Caller) Reader {
	r.caller = caller
	return r
}

// NewReader returns the Reader of a credential.
func NewReader(accessKey string, class clustermap.ReadClass) Reader {
	return Reader{account: uint32(hashText(accessKey) >> 34), class: class}
}

// flow is the unit of fair sharing: the reads of one shape under one credential.
type flow struct {
	account uint32
	shape   readShape
}

func (f flow) isInteractive() bool { return f.shape >= shapePatch }

func (f flow) getID() chunkstore.Flow { return chunkstore.Flow(f.account<<2 | uint32(f.shape)) }

func (f flow) getPriority() chunkstore.Priority {
	if f.isInteractive() {
		return chunkstore.PriorityInteractive
	}
	return chunkstore.PriorityBulk
}

// classifyReads returns the flow of recorded reads. The reader's class overrides that of their shape.
func (s *store) classifyReads(reader Reader, reads []TileRead) flow {
	shape := s.shapes.classifyReads(reader.account, reads, s.Scheduler.Now())
	switch reader.class {
	case clustermap.ReadClassInteractive:
		shape = max(shape, shapePatch)
	case clustermap.ReadClassBulk:
		shape = min(shape, shapeScan)
	}
	return flow{account: reader.account, shape: shape}
}

// readPending sets the results of pending, which is the part of reads that the cache could not serve.
// It returns the number of tiles that had to wait.
func (s *store) readPending(reader Reader, reads []TileRead, pending []pendingTile) (missCount int) {
	initial, weight := s.classifyReads(reader, reads), 0
	for index := range pending {
		pending[index].flow = initial
		weight += pending[index].Size
	}
	weight = max(weight, minMissWeight)
	memory := s.missMemory[initial.getPriority()]
	if !memory.Acquire(uint64(initial.getID()), int64(weight), 0) {
		for index := range pending {
			pending[index].Err = errTooManyMisses
		}
		return len(pending)
	}
	defer memory.Release(uint64(initial.getID()), int64(weight))

	if delay := s.latencies.getGatherDelay(reader.account); len(reads) == 1 && delay >= minGatherDelay {
		s.startGathered(reader, pending, delay)
	} else {
		s.startExtents(reader, planReads(pending, s.claimExtents))
	}
	for index := range pending {
		if slices.ContainsFunc(pending[index].parts, func(part extentPart) bool { return !part.extent.done.IsSet() }) {
			missCount++
		}
	}
	current := s.promoteWhileWaiting(reader, reads, pending)
	s.assembleTiles(pending, current.getPriority(), device.CauseRead)
	return missCount
}

// startExtents reads claimed extents in other tasks, because a promoted read may complete them first.
func (s *store) startExtents(reader Reader, extentReads []extentRead) {
	if len(extentReads) == 0 {
		return
	}
	deadline := s.Scheduler.Now() + maxBulkStartDelay
	s.Scheduler.Go(func() {
		sched.RunLimited(s.Scheduler, len(extentReads), maxParallelReadCount, func(index int) {
			e, layout := extentReads[index].extent, extentReads[index].layout
			switch {
			case e.done.IsSet():
			case !e.flow.isInteractive() && s.Scheduler.Now() > deadline:
				s.finishAttempt(e, layout, nil, false, errStartedLate)
			default:
				s.readForFlow(e, layout, e.flow, reader.caller)
			}
		})
	})
}

func (s *store) readForFlow(e *extent, layout *segment.Layout, reading flow, caller Caller) {
	defer func(startedAt time.Duration) { s.latencies.recordFetch(reading, s.Scheduler.Now()-startedAt) }(s.Scheduler.Now())
	s.readExtent(e, fetchRequest{layout: layout, priority: reading.getPriority(), flow: reading.getID(), cause: device.CauseRead, extent: e, caller: caller})
}
