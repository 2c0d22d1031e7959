package sequencer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
)

// DatedWrites is the writes that leave versions, from before they get their time until they have their result. A read waits for
// those of its keys, so none that starts after the time of a change returns the state before it. The zero value is empty.
type DatedWrites struct {
	count      atomic.Int32
	mutex      sync.Mutex
	byLocality map[tile.RoutingKey][]*datedWrite
}

type datedWrite struct {
	precondition *WritePrecondition
	finished     sched.Event
}

// Add precedes the reading of the clock for a write.
func (d *DatedWrites) Add(precondition *WritePrecondition) (finish func()) {
	added := &datedWrite{precondition: precondition}
	var localities []tile.RoutingKey
	for _, keys := range [...][]tile.RoutingKey{precondition.Keys, precondition.DeletedBlocks} {
		for _, key := range keys {
			localities = append(localities, key.GetLocality())
		}
	}
	slices.Sort(localities)
	localities = slices.Compact(localities)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.count.Add(1); d.byLocality == nil {
		d.byLocality = map[tile.RoutingKey][]*datedWrite{}
	}
	for _, locality := range localities {
		d.byLocality[locality] = append(d.byLocality[locality], added)
	}
	return func() {
		d.mutex.Lock()
		for _, locality := range localities {
			if d.byLocality[locality] = slices.DeleteFunc(d.byLocality[locality], func(other *datedWrite) bool { return other == added }); len(d.byLocality[locality]) == 0 {
				delete(d.byLocality, locality)
			}
		}
		d.count.Add(-1)
		d.mutex.Unlock()
		added.finished.Set()
	}
}

// PendingWrites is some of the DatedWrites.
type PendingWrites []*datedWrite

// AppendWritesOf appends the writes that may change key, or with isWholeLocality any key of its locality. It never blocks.
func (d *DatedWrites) AppendWritesOf(pending PendingWrites, key tile.RoutingKey, isWholeLocality bool) PendingWrites {
	if d.count.Load() == 0 {
		return pending
	}
	locality := key.GetLocality()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, write := range d.byLocality[locality] {
		if isWholeLocality || len(write.precondition.DeletedBlocks) > 0 || slices.Contains(write.precondition.Keys, key) {
			pending = append(pending, write)
		}
	}
	return pending
}

// Wait returns once each write has its result.
func (p PendingWrites) Wait(scheduler sched.Scheduler) {
	for _, write := range p {
		write.finished.Wait(context.Background(), scheduler, sched.Forever)
	}
}
