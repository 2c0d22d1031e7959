package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

const (
	maxRunningWriteCount = 512
	// A write of one key is usually not late before minProtectedAge. Until then, those of a hot key need no order.
	minProtectedAge = 50 * time.Millisecond
	// A write whose fence was stale counts as running for retryTimeout, in which its next attempt should arrive.
	retryTimeout = 200 * time.Millisecond
	// The requests that have queued during a pause of the leader usually arrive within backlogDelay of each other.
	backlogDelay     = 2 * time.Millisecond
	stopPollInterval = 10 * time.Millisecond
	// The writes that have waited for an election usually arrive within electionBacklogDelay of each other.
	electionBacklogDelay = 20 * time.Millisecond
)

type runningWrite struct {
	id protocol.RequestID
	// number orders the writes by their first arrival.
	number uint64
	// next is an earlier write that has only the same key.
	next *runningWrite
	// keys is sorted.
	keys        []tile.RoutingKey
	isOverwrite bool
	isLate      bool
	wasMisdated bool
	// arrivalSequence and receivedAt are those of the first attempt, and startedAt is the least of any.
	arrivalSequence       uint64
	receivedAt, startedAt time.Duration
	// The calls that arrive from protectedFrom to expiresAt must not overtake the write.
	protectedFrom, expiresAt time.Duration
	// attemptEnded is replaced for each attempt.
	attemptEnded *sched.Event
}

func (w *runningWrite) contains(key tile.RoutingKey) bool {
	_, isFound := slices.BinarySearch(w.keys, key)
	return isFound
}

// RunningWrites is the writes of gateways that have arrived and have no final result. One that a later call
// overtakes after its deadline is refused, so such calls wait for it. That affects only the order of
// writes, and no answer depends on it.
type RunningWrites struct {
	mutex  sync.Mutex
	writes runningSet
}

// add records the attempt of a gateway's write, and returns the start by which any write is ordered, and its first arrival.
func (r *RunningWrites) add(arrived *WritePrecondition, termStart time.Duration) (startedAt, receivedAt time.Duration) {
	if arrived.Call.ConnectionID == 0 {
		return arrived.GetStartedAt(), arrived.ReceivedAt
	}
	keys := arrived.Keys
	if !slices.IsSorted(keys) {
		keys = slices.Sorted(slices.Values(keys))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writes.removeExpired(arrived.ReceivedAt)
	running := r.writes.byID[arrived.ID]
	if running == nil && len(r.writes.byID) == maxRunningWriteCount {
		return arrived.GetStartedAt(), arrived.ReceivedAt
	}
	if running == nil {
		running = &runningWrite{
			id: arrived.ID, keys: keys, isOverwrite: arrived.IsOverwrite, arrivalSequence: arrived.arrivalSequence,
			receivedAt: arrived.ReceivedAt, startedAt: arrived.Timing.StartedAt, attemptEnded: &sched.Event{},
		}
		r.writes.add(running)
	}
	running.startedAt, running.isLate = min(running.startedAt, arrived.GetStartedAt()), arrived.Timing.IsLate
	running.protectedFrom, running.expiresAt = running.startedAt, sched.Forever
	if len(keys) == 1 && !arrived.Timing.IsLate && running.startedAt >= termStart+electionBacklogDelay {
		running.protectedFrom += minProtectedAge
	}
	return running.startedAt, running.receivedAt
}

// findOvertaken returns a copy of a running write that arrived would overtake without superseding it, or nil.
// needsFence means that arrived would supersede it with a new fence.
func (r *RunningWrites) findOvertaken(arrived *WritePrecondition, startedAt, now time.Duration) (overtaken *runningWrite, needsFence bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSingleOverwrite := arrived.canSupersede() && len(arrived.Keys) == 1
	// A late overwrite may succeed only by being superseded, which arrived could not do after a wait.
	overlapping := r.writes.listOverlapping(arrived.Keys)
	isUrgent := isSingleOverwrite && slices.ContainsFunc(overlapping, func(running *runningWrite) bool {
		return running.isLate && running.isOverwrite && running.expiresAt > now && len(running.keys) == 1
	})
	for _, running := range overlapping {
		if isUrgent && !running.isOverwrite && len(running.keys) == 1 {
			continue // Its condition usually fails after arrived.
		}
		if running.startedAt >= startedAt || running.protectedFrom > arrived.ReceivedAt || running.expiresAt <= now || running.id == arrived.ID {
			continue
		}
		canSupersede := isSingleOverwrite && running.isOverwrite && len(running.keys) == 1
		if !canSupersede || arrived.Fence.Index <= running.arrivalSequence {
			return new(*running), canSupersede
		}
	}
	return nil, false
}

// hasOtherWith reports whether another running write of at least minKeyCount keys has a key of arrived.
func (r *RunningWrites) hasOtherWith(arrived *WritePrecondition, minKeyCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.writes.listOverlapping(arrived.Keys), func(running *runningWrite) bool {
		return len(running.keys) >= minKeyCount && running.id != arrived.ID
	})
}

// HasOverwrite reports whether an overwrite of key is running.
func (r *RunningWrites) HasOverwrite(key tile.RoutingKey, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.writes.listOverlapping([]tile.RoutingKey{key}), func(running *runningWrite) bool {
		return running.isOverwrite && running.expiresAt > now
	})
}

// waitForBacklog delays a gateway's write of a hot key that has waited on its way, as for a paused leader, because earlier
// calls may arrive just after it. It reports whether the attempt must be repeated, since its age omits a long wait.
func (r *RunningWrites) waitForBacklog(arrived *WritePrecondition, current *Sequencer) (isMisdated bool) {
	transitTime := arrived.ReceivedAt - arrived.Timing.Age - arrived.Timing.StartedAt
	if arrived.Call.ConnectionID == 0 || len(arrived.Keys) > 1 || transitTime < backlogDelay {
		return false
	}
	current.mutex.Lock()
	_, isHot := current.changes.find(xxh3.HashString(string(arrived.Keys[0])))
	current.mutex.Unlock()
	isMisdated = transitTime >= minProtectedAge
	if isHot || isMisdated {
		sched.Sleep(current.Scheduler, backlogDelay)
	}
	return isMisdated && (isHot || r.hasOtherWith(arrived, 1)) && r.markMisdated(arrived.ID)
}

// markMisdated returns true once for a running write, because a wrong reading of the leader's clock misdates every attempt.
func (r *RunningWrites) markMisdated(id protocol.RequestID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	running := r.writes.byID[id]
	if running == nil || running.wasMisdated {
		return false
	}
	running.wasMisdated = true
	return true
}

// BeginAttempt waits for the earlier calls and the reservations that have a key of arrived. It returns
// ErrStaleFence if arrived should take a new fence instead. EndAttempt must follow.
func (r *RunningWrites) BeginAttempt(arrived *WritePrecondition, current *Sequencer) error {
	startedAt, receivedAt := r.add(arrived, current.createdAt)
	if r.waitForBacklog(arrived, current) {
		return ErrStaleFence
	}
	// The writes that have waited longer for this term may still be on their way.
	isInBacklog := arrived.Call.ConnectionID != 0 && arrived.Fence.Term == current.Term && startedAt < current.createdAt+electionBacklogDelay
	if delay := receivedAt + electionBacklogDelay - current.Scheduler.Now(); isInBacklog && delay > 0 {
		if len(arrived.Keys) == 1 && arrived.IsOverwrite && current.WaitUntilSuperseded(arrived) {
			return ErrStaleFence
		}
		sched.Sleep(current.Scheduler, delay)
	}
	deadline := arrived.ReceivedAt + AdmissionTimeout
	for now := current.Scheduler.Now(); now < deadline && arrived.Fence.Term == current.Term; now = current.Scheduler.Now() {
		overtaken, needsFence := r.findOvertaken(arrived, startedAt, now)
		if overtaken == nil {
			break
		}
		if needsFence {
			return ErrStaleFence
		}
		current.Reservations.Release(arrived)
		overtaken.attemptEnded.Wait(context.Background(), current.Scheduler, min(overtaken.expiresAt-now, deadline-now, stopPollInterval))
		// Later calls would overtake a write that stayed at a deposed leader.
		if err := current.lockForPrecondition(nil); err != nil {
			return err
		}
		current.mutex.Unlock()
	}
	arrived.precedesBatch = r.hasOtherWith(arrived, 2)
	current.Reservations.BeginAttempt(current.Scheduler, arrived)
	return nil
}

// EndAttempt lets later calls proceed, unless expectsRetry.
func (r *RunningWrites) EndAttempt(id protocol.RequestID, expectsRetry bool, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	running := r.writes.byID[id]
	if running == nil {
		return
	}
	running.attemptEnded.Set()
	if expectsRetry {
		running.expiresAt, running.attemptEnded = now+retryTimeout, &sched.Event{}
		r.writes.addExpiring(running)
	} else {
		r.writes.remove(running)
	}
}
