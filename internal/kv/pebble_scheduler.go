package kv

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler is Pebble's scheduler with two changes. It starts no compaction during Open,
// which would wait for it (20 s at full scale; see journal/restart.md). And the monitor prompts it
// after each flush, instead of a 100 ms ticker that would also run in an idle node.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isOpen *atomic.Bool
}

func newCompactionScheduler(isOpen *atomic.Bool) compactionScheduler {
	return compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), isOpen}
}

// TrySchedule implements pebble.CompactionScheduler.
func (s compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// startWaiting starts the compactions that wait and have room. Returning a grant has that effect.
func (s compactionScheduler) startWaiting() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
