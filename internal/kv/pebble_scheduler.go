package kv

import (
	"sync/atomic"

	"stripeseal/internal/admission"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler is Pebble's scheduler with three changes. It paces compactions. It starts no compaction during Open,
// which would wait for it (20 s at full scale; see journal/restart.md). And the monitor prompts it
// after each flush, instead of a 100 ms ticker that would also run in an idle node.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isOpen *atomic.Bool
	pacer  *compactionPacer
}

func newCompactionScheduler(isOpen *atomic.Bool, governor *admission.Governor) compactionScheduler {
	return compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), isOpen, &compactionPacer{governor: governor}}
}

// Register implements pebble.CompactionScheduler.
func (s compactionScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutineCount, pacedDatabase{database, s.pacer})
}

// TrySchedule implements pebble.CompactionScheduler.
func (s compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	isGranted, grant := s.ConcurrencyLimitScheduler.TrySchedule()
	return isGranted, s.pacer.wrapGrant(grant)
}

// startWaiting starts the compactions that wait and have room. Returning a grant has that effect.
func (s compactionScheduler) startWaiting() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
