package jobs

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/sched"
)

// See journal/write-latency.md for the measurements behind these values.
const (
	// baseRepairBytesPerSecond is the stripe bytes that a node's leaders rebuild each second, even if
	// that delays writes. It is doubled for a segment that cannot lose another chunk.
	baseRepairBytesPerSecond = 32 << 20
	// A delay of several times stallDelay divides that rate, by at most maxRepairSlowdown. It means
	// that repair saturates a link, where queues would grow until requests stall for seconds.
	stallDelay        = 50 * time.Millisecond
	maxRepairSlowdown = 4
	// maxRepairSpeedup is the highest multiple of that rate while clients write.
	maxRepairSpeedup = 16
	// A quorum round trip is late if it takes toleratedRepairDelay more than the fastest one.
	toleratedRepairDelay = 5 * time.Millisecond
	repairProbeInterval  = 4 * time.Millisecond
	// lateShareDivisor keeps the time in late round trips well under the 1% that would move a p99.
	lateShareDivisor = 200
)

// repairPacer spaces the rebuilds of a node by the delay that they cause. Unpaced, the loss of a node
// makes every leader read whole stripes at once, which delays puts.
type repairPacer struct {
	nextStartAt time.Duration
	// longestDelay is the delay of the latest round trip during the last rebuild.
	longestDelay time.Duration
	// lateTime is the smoothed time in late round trips during one rebuild.
	lateTime time.Duration
	// speedupSteps counts the measured rebuilds. Each raises the limit of the rate by the base rate.
	speedupSteps int
}

// getInterval returns the time from the start of a rebuild of size bytes to that of the next.
func (p *repairPacer) getInterval(size, margin int) time.Duration {
	base := time.Duration(size) * time.Second / baseRepairBytesPerSecond
	if margin == 0 {
		base /= 2
	}
	if slowdown := min(p.longestDelay/stallDelay, maxRepairSlowdown); slowdown > 1 {
		return base * slowdown
	}
	return min(max(p.lateTime*lateShareDivisor, base/time.Duration(1+p.speedupSteps)), base)
}

// recordRebuild takes the quorum round trips that were measured during one rebuild.
func (p *repairPacer) recordRebuild(roundTrips []time.Duration) {
	if len(roundTrips) == 0 {
		return
	}
	var lateTime time.Duration
	limit := slices.Min(roundTrips) + toleratedRepairDelay
	for _, roundTrip := range roundTrips {
		lateTime += max(roundTrip-limit, 0)
	}
	p.longestDelay = slices.Max(roundTrips) - limit
	p.lateTime += (lateTime - p.lateTime) / 4
	p.speedupSteps = min(p.speedupSteps+1, maxRepairSpeedup-1)
}

// runPacedRebuild runs rebuild. While clients write, a node runs one at a time, so that each starts
// only after the delay of the previous one is known.
func (r *repairer) runPacedRebuild(size, margin int, rebuild func()) {
	s, b := r.node, &r.node.Budget
	b.mutex.Lock()
	isIdle := b.pacer.IsIdle()
	b.mutex.Unlock()
	if isIdle {
		rebuild()
		return
	}
	s.repairLock.Acquire(context.Background(), 1, sched.Forever)
	defer s.repairLock.Release(1)
	if r.term.Sleep(max(s.repairPacer.nextStartAt-r.term.Now(), 0)) != nil {
		return
	}
	startedAt := r.term.Now()
	s.repairPacer.recordRebuild(r.measureRepairDelay(rebuild))
	s.repairPacer.nextStartAt = startedAt + s.repairPacer.getInterval(size, margin)
}

// measureRepairDelay runs rebuild, and meanwhile times confirmations of leadership. They pass the
// processors, links and connections that a put passes, and exist also on a node that leads no put.
func (r *repairer) measureRepairDelay(rebuild func()) (roundTrips []time.Duration) {
	scheduler := r.term.Scheduler
	var finished, measured sched.Event
	scheduler.Go(func() {
		defer measured.Set()
		for dueAt := r.term.Now(); !finished.Wait(context.Background(), scheduler, dueAt-r.term.Now()); dueAt = r.term.Now() + repairProbeInterval {
			// A confirmation that times out is the latest round trip of all.
			err := r.term.Replica.ConfirmLeadership(r.term.Number).Wait()
			if roundTrips = append(roundTrips, r.term.Now()-dueAt); err != nil {
				break
			}
		}
	})
	rebuild()
	finished.Set()
	measured.Wait(context.Background(), scheduler, sched.Forever)
	return roundTrips
}
