package feed

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/transport/protocol"
)

const (
	// slotTimeout is how long a read waits for its slot.
	slotTimeout = time.Second
	// maxShortScanSize is the most bytes of the log that a reader near its end scans.
	maxShortScanSize = 64 << 10
	// maxRecentScanSize is the same for a reader whose filter selects a small page among the other changes.
	maxRecentScanSize = 4 << 20
)

var errNoSlot = protocol.NewError(protocol.StatusOverloaded, "too many readers of the change feed are being served")

// ReadSlots admits a node's work for readers of the feed. A scan takes up to tens of milliseconds of processor time, so
// hundreds at a time would delay the node's heartbeats and depose its leaders. Each kind has one slot, so that readers
// which catch up do not delay those at the end of the log.
type ReadSlots struct {
	LongScans, RecentScans, ShortScans, Descriptions *sched.Semaphore
}

// NewReadSlots returns the slots of a node.
func NewReadSlots(scheduler sched.Scheduler) ReadSlots {
	return ReadSlots{sched.NewSemaphore(scheduler, 1), sched.NewSemaphore(scheduler, 1), sched.NewSemaphore(scheduler, 1), sched.NewSemaphore(scheduler, 1)}
}

func (s ReadSlots) selectScanSlot(size uint64) *sched.Semaphore {
	if size <= maxShortScanSize {
		return s.ShortScans
	}
	return s.LongScans
}

// selectDescriptionSlot counts the query of a few slides as a short scan.
func (s ReadSlots) selectDescriptionSlot(request *protocol.DescribeSlidesRequest) *sched.Semaphore {
	if len(request.Slides) <= protocol.SmallPageSlideCount && request.NestedFrom == "" {
		return s.ShortScans
	}
	return s.Descriptions
}

// runInSlot calls read while it holds slot. read must not call another node.
func runInSlot(term *leadership.Term, slot *sched.Semaphore, read func() error) error {
	if !slot.Acquire(context.Background(), 1, slotTimeout) {
		return errNoSlot
	}
	defer slot.Release(1)
	if term.IsStopped() {
		return replication.ErrNotLeader
	}
	return read()
}
