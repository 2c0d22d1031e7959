package shard

import (
	"slices"
	"time"

	"stripeseal/internal/sched"
)

// See journal/write-latency.md for the measurements behind these values.
const (
	// minRepairBytesPerSecond is the stripe bytes that a node's leaders rebuild each second, however
	// much that delays writes. It is doubled for a segment that cannot lose another chunk.
	minRepairBytesPerSecond = 32 << 20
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
	// lateTime is the smoothed time in late round trips during one rebuild.
	lateTime time.Duration
	// speedupSteps counts the measured rebuilds. Each raises the limit of the rate by the least rate.
	speedupSteps int
}

// reserveTurn returns the start time for a rebuild of size bytes.
func (p *repairPacer) reserveTurn(size, margin int, now time.Duration) time.Duration {
	longest := time.Duration(size) * time.Second / minRepairBytesPerSecond
	if margin == 0 {
		longest /= 2
	}
	startAt := max(now, p.nextStartAt)
	p.nextStartAt = startAt + min(max(p.lateTime*lateShareDivisor, longest/time.Duration(1+p.speedupSteps)), longest)
	return startAt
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
	p.lateTime += (lateTime - p.lateTime) / 4
	p.speedupSteps = min(p.speedupSteps+1, maxRepairSpeedup-1)
}

func (s *Service) waitForRepairTurn(size, margin int) {
	b, now := &s.budget, s.Scheduler.Now()
	b.mutex.Lock()
	startAt := now
	if !b.pacer.IsIdle() {
		startAt = b.repairPacer.reserveTurn(size, margin, now)
	}
	b.mutex.Unlock()
	if startAt > now {
		sched.Sleep(s.Scheduler, startAt-now)
	}
}

// measureRepairDelay runs rebuild, and meanwhile times confirmations of leadership. They pass the
// processors, links and connections that a put passes, and exist also on a node that leads no put.
func (l *leader) measureRepairDelay(rebuild func()) {
	b, scheduler := &l.service.budget, l.service.Scheduler
	var finished sched.Event
	scheduler.Go(func() {
		var roundTrips []time.Duration
		for dueAt := l.now(); !finished.Wait(background, scheduler, dueAt-l.now()); dueAt = l.now() + repairProbeInterval {
			// A confirmation that times out is the latest round trip of all.
			err := l.replica.ConfirmLeadership(l.term).Wait()
			if roundTrips = append(roundTrips, l.now()-dueAt); err != nil {
				break
			}
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.repairPacer.recordRebuild(roundTrips)
	})
	rebuild()
	finished.Set()
}
