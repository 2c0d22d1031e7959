package jobs

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/replication"
)

const (
	repairProbeInterval = 4 * time.Millisecond
	// A node's first rebuild after repairIdleTime waits for one to two repairStartDelay. All nodes learn of a
	// loss at once, and its neighbors replace their voters in that moment.
	repairStartDelay = time.Second
	repairIdleTime   = 30 * time.Second
)

// runPacedRebuild runs rebuild. While clients are active, a node runs one at a time, so that each starts
// only after the delay of the previous one is known. margin is the chunks that the segment can still lose.
func (r *repairer) runPacedRebuild(size, margin int, rebuild func()) {
	governor, class := r.term.Governor, admission.Repair
	if !governor.IsPacing() {
		rebuild()
		return
	}
	if margin == 0 {
		class = admission.UrgentRepair
	}
	r.node.repairLock.Acquire(context.Background(), 1, sched.Forever)
	defer r.node.repairLock.Release(1)
	if r.term.Now() >= r.node.repairIdleAt {
		jitter := time.Duration(r.term.Scheduler.Random() % uint64(repairStartDelay))
		if r.term.Sleep(repairStartDelay+jitter) != nil {
			return
		}
	}
	// The rate may rise during a pause.
	for pause := governor.Reserve(class, 0); pause > 0; pause = governor.Reserve(class, 0) {
		if r.term.Sleep(min(pause, jobRetryDelay)) != nil {
			return
		}
	}
	governor.Reserve(class, int64(size))
	r.node.repairIdleAt = r.term.Now() + repairIdleTime
	var finished sched.Event
	defer finished.Set()
	r.term.Scheduler.Go(func() { r.measureRoundTrips(&finished) })
	rebuild()
}

// measureRoundTrips gives the governor measurements until finished, also on a node that leads no put.
func (r *repairer) measureRoundTrips(finished *sched.Event) {
	for dueAt := r.term.Now(); !finished.Wait(context.Background(), r.term.Scheduler, dueAt-r.term.Now()); dueAt = r.term.Now() + repairProbeInterval {
		err := r.term.Replica.ConfirmLeadership(r.term.Number).Wait()
		// A confirmation that times out is the slowest of all, but one after the term's end returns at once.
		if errors.Is(err, replication.ErrNotLeader) || errors.Is(err, replication.ErrOverloaded) {
			return
		}
		r.term.Governor.RecordLatency(admission.QuorumRoundTrip, r.term.Now()-dueAt)
		if err != nil {
			return
		}
	}
}
