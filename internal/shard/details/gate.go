package details

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
)

const maxSuspensionWait = time.Second

// gate keeps apart the changes that need tiles to stay expanded, and those that add or delete whole blocks. The
// latter never wait, so a write waits for at most their commit.
type gate struct {
	scheduler sched.Scheduler

	mutex sync.Mutex
	pins  list.List
	locks []*rangeLock
	// suspensionCount is the callers of SuspendBlockMoves that have not resumed.
	suspensionCount int
	// resumed is set when the last of them has.
	resumed *sched.Event
}

type rangeLock struct {
	ranges   []tile.Range
	released sched.Event
}

func (l *rangeLock) containsAny(keys []tile.RoutingKey) bool {
	return slices.ContainsFunc(keys, func(key tile.RoutingKey) bool {
		tileKey := key.GetTileKey()
		return slices.ContainsFunc(l.ranges, func(locked tile.Range) bool { return locked.Contains(tileKey) })
	})
}

// PinKeys returns once no block is added or deleted that has any of keys. None is until release is called. A version
// key stands for its tile.
func (g *gate) PinKeys(keys []tile.RoutingKey) (release func()) {
	g.mutex.Lock()
	pin, locks := g.pins.PushBack(keys), slices.Clone(g.locks)
	g.mutex.Unlock()
	for _, held := range locks {
		if held.containsAny(keys) {
			held.released.Wait(context.Background(), g.scheduler, sched.Forever)
		}
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.pins.Remove(pin)
	}
}

// TryLockRanges lets the caller add or delete blocks in ranges until it calls release. It returns nil if a key in them
// is pinned or locked.
func (g *gate) TryLockRanges(ranges ...tile.Range) (release func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.addLock(ranges)
}

// TryLockForBlockMove is TryLockRanges for a write that retains or restores blocks. It also returns nil if a suspension
// lasts for maxSuspensionWait. That wait limits the rate at which the callers expand tiles instead.
func (g *gate) TryLockForBlockMove(ranges ...tile.Range) (release func()) {
	g.mutex.Lock()
	if resumed := g.resumed; g.suspensionCount > 0 {
		g.mutex.Unlock()
		resumed.Wait(context.Background(), g.scheduler, maxSuspensionWait)
		g.mutex.Lock()
	}
	defer g.mutex.Unlock()
	if g.suspensionCount > 0 {
		return nil
	}
	return g.addLock(ranges)
}

// SuspendBlockMoves returns once no block is retained or restored. None is until resume is called.
func (g *gate) SuspendBlockMoves() (resume func()) {
	g.mutex.Lock()
	if g.suspensionCount++; g.suspensionCount == 1 {
		g.resumed = &sched.Event{}
	}
	locks := slices.Clone(g.locks)
	g.mutex.Unlock()
	for _, held := range locks {
		held.released.Wait(context.Background(), g.scheduler, sched.Forever)
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.suspensionCount--; g.suspensionCount == 0 {
			g.resumed.Set()
		}
	}
}

// addLock requires the mutex.
func (g *gate) addLock(ranges []tile.Range) (release func()) {
	added := &rangeLock{ranges: ranges}
	for pin := g.pins.Front(); pin != nil; pin = pin.Next() {
		if added.containsAny(pin.Value.([]tile.RoutingKey)) {
			return nil
		}
	}
	for _, held := range g.locks {
		if slices.ContainsFunc(held.ranges, func(locked tile.Range) bool { return slices.ContainsFunc(ranges, locked.Overlaps) }) {
			return nil
		}
	}
	g.locks = append(g.locks, added)
	return func() {
		g.mutex.Lock()
		g.locks = slices.DeleteFunc(g.locks, func(held *rangeLock) bool { return held == added })
		g.mutex.Unlock()
		added.released.Set()
	}
}
