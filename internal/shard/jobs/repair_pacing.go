package jobs

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/admission"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
)

const repairProbeInterval = 4 * time.Millisecond

// runPacedRebuild runs rebuild. While clients write, a node runs one at a time, so that each starts
// only after the delay of the previous one is known. A segment that cannot lose another chunk costs half.
func (r *repairer) runPacedRebuild(size, margin int, rebuild func()) {
	governor := r.term.Governor
	if !governor.IsPacing() {
		rebuild()
		return
	}
	r.node.repairLock.Acquire(context.Background(), 1, sched.Forever)
	defer r.node.repairLock.Release(1)
	if margin == 0 {
		size /= 2
	}
	// The rate may rise during a pause.
	for pause := governor.GetPause(admission.Repair); pause > 0; pause = governor.GetPause(admission.Repair) {
		if r.term.Sleep(min(pause, jobRetryDelay)) != nil {
			return
		}
	}
	governor.Reserve(admission.Repair, int64(size))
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
