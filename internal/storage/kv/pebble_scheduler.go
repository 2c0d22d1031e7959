package kv

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler is Pebble's scheduler with two changes. It starts no compaction during Open,
// which would wait for it (20 s at full scale; see journal/decisions/restart.md). And the monitor prompts it
// after each flush, instead of a 100 ms ticker that would also run in an idle node.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isOpen *atomic.Bool
	// manualLifetime ends only after the last grant: Pebble panics if it is granted a manual
	// compaction that it had picked before the compaction's context ended.
	manualLifetime    context.Context
	endManualLifetime context.CancelFunc
	// manualMutex is read-locked during each manual compaction.
	manualMutex sync.RWMutex
}

func newCompactionScheduler(isOpen *atomic.Bool) *compactionScheduler {
	s := &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), isOpen: isOpen}
	s.manualLifetime, s.endManualLifetime = context.WithCancel(context.Background())
	return s
}

func (s *compactionScheduler) runManualCompaction(database *pebble.DB, span Span) error {
	s.manualMutex.RLock()
	defer s.manualMutex.RUnlock()
	if err := s.manualLifetime.Err(); err != nil {
		return err
	}
	return database.Compact(s.manualLifetime, span.Start, span.End, false)
}

// Unregister implements pebble.CompactionScheduler. Pebble calls it at the start of Close. It ends the manual compactions.
func (s *compactionScheduler) Unregister() {
	s.ConcurrencyLimitScheduler.Unregister()
	s.endManualLifetime()
	s.manualMutex.Lock()
	defer s.manualMutex.Unlock()
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// startWaiting starts the compactions that wait and have space. Returning a grant has that effect.
func (s *compactionScheduler) startWaiting() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
