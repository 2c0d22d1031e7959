package stripe

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
)

const (
	// resumeTimeout is how long a background stripe waits for a destination that has failed.
	resumeTimeout  = 20 * time.Second
	resumeInterval = 250 * time.Millisecond
)

// resumeWrites completes a stripe that has lost a destination and has no spare node, if no other
// stripe could be written instead. Abandoning it would waste the chunks that are stored.
func (w *stripeWrite) resumeWrites(writes []chunkWrite) {
	s := w.store
	hasFailed := func(write chunkWrite) bool { return write.err != nil }
	isFull := func(write chunkWrite) bool { return errors.Is(write.err, chunkstore.ErrFull) }
	for deadline := s.Scheduler.Now() + resumeTimeout; slices.ContainsFunc(writes, hasFailed); {
		if slices.ContainsFunc(writes, isFull) || s.Scheduler.Now() >= deadline {
			return
		}
		sched.Sleep(s.Scheduler, resumeInterval)
		if s.probeFailingNodes(writes, w.getReserveCause(), Paced) == nil {
			// A node may have lost its chunk during the wait. One that still has it writes nothing.
			sched.RunParallel(s.Scheduler, len(writes), func(index int) {
				w.sendChunk(&writes[index])
				writes[index].duration = 0
			})
		} else if _, isPossible := s.fitGeometry(s.getMap().Nodes, w.getReserveCause(), rankSlow); isPossible {
			return
		}
	}
}
