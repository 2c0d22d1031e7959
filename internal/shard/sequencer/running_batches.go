package sequencer

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

const (
	maxRunningBatchCount = 64
	// runningBatchDuration is how long a batch is remembered after its last attempt began, unless it succeeds.
	runningBatchDuration = 2 * time.Second
)

type runningBatch struct {
	id   protocol.RequestID
	keys []tile.RoutingKey
	// sequence is the first fence index that was given out after the batch had arrived.
	sequence             uint64
	startedAt, expiresAt time.Duration
}

// RunningBatches is the batches of gateways that have arrived and not succeeded. One that is overtaken
// becomes late, and then needs evidence that the other caller waited after it began. A write on a
// connection that was idle has none, unless it takes a new fence, for which its gateway probes the caller.
type RunningBatches struct {
	mutex   sync.Mutex
	batches []runningBatch
}

// Admit returns ErrStaleFence if the write must take a new fence. Otherwise it remembers the write if that is a batch of a gateway.
func (r *RunningBatches) Admit(arrived *WritePrecondition, current *Sequencer) error {
	if arrived.Timing.CallID == 0 || arrived.Fence.Term != current.Term {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batches = slices.DeleteFunc(r.batches, func(batch runningBatch) bool { return batch.expiresAt <= arrived.ReceivedAt || batch.id == arrived.ID })
	isOvertaking := arrived.IsOverwrite && !arrived.Timing.IsLate && slices.ContainsFunc(r.batches, func(batch runningBatch) bool {
		return arrived.Timing.Deadline < batch.startedAt && arrived.Fence.Index < batch.sequence && slices.ContainsFunc(arrived.Keys, batch.contains)
	})
	if len(arrived.Keys) > 1 && len(r.batches) < maxRunningBatchCount && slices.IsSorted(arrived.Keys) {
		r.batches = append(r.batches, runningBatch{arrived.ID, arrived.Keys, current.AdvanceFence(), arrived.GetStartedAt(), arrived.ReceivedAt + runningBatchDuration})
	}
	if isOvertaking {
		return ErrStaleFence
	}
	return nil
}

func (b runningBatch) contains(key tile.RoutingKey) bool {
	_, isFound := slices.BinarySearch(b.keys, key)
	return isFound
}

// Remove forgets a batch that has succeeded.
func (r *RunningBatches) Remove(id protocol.RequestID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batches = slices.DeleteFunc(r.batches, func(batch runningBatch) bool { return batch.id == id })
}
