package shard

import (
	"time"

	"stripeseal/internal/sched"
)

// repairBytesPerSecond is the stripe bytes that a node's leaders rebuild each second while clients
// write. It is doubled for a segment that cannot lose another chunk.
const repairBytesPerSecond = 32 << 20

// waitForRepairTurn paces a rebuild of size bytes. Unpaced, the loss of a node makes every leader
// read whole stripes at once, which delays puts.
func (s *Service) waitForRepairTurn(size, margin int) {
	duration := time.Duration(size) * time.Second / repairBytesPerSecond
	if margin == 0 {
		duration /= 2
	}
	b, now := &s.budget, s.Scheduler.Now()
	b.mutex.Lock()
	startAt := now
	if !b.pacer.IsIdle() {
		startAt = max(now, b.nextRepairAt)
		b.nextRepairAt = startAt + duration
	}
	b.mutex.Unlock()
	if startAt > now {
		sched.Sleep(s.Scheduler, startAt-now)
	}
}
