package shard

import (
	"context"
	"sync"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
)

// uploadLocks runs direct writes that share a key one at a time. Only one of them can be accepted
// with its fence, so the stripes of the others would be abandoned.
type uploadLocks struct {
	mutex sync.Mutex
	// holders has the event that is set when a key is unlocked.
	holders map[tile.RoutingKey]*sched.Event
}

// lockKeys waits until no other write holds any of keys, and locks them all at once.
func (u *uploadLocks) lockKeys(scheduler sched.Scheduler, keys []tile.RoutingKey) (unlock func()) {
	// A write of one key may have a reservation that the holder waits for.
	if len(keys) == 1 {
		return func() {}
	}
	unlocked := &sched.Event{}
	for {
		holder := u.tryLockKeys(keys, unlocked)
		if holder == nil {
			break
		}
		holder.Wait(context.Background(), scheduler, sched.Forever)
	}
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, key := range keys {
			delete(u.holders, key)
		}
		// An emptied map keeps its memory.
		if len(u.holders) == 0 {
			u.holders = nil
		}
		unlocked.Set()
	}
}

// tryLockKeys returns nil after locking keys, or else the event of another holder.
func (u *uploadLocks) tryLockKeys(keys []tile.RoutingKey, unlocked *sched.Event) *sched.Event {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, key := range keys {
		if holder := u.holders[key]; holder != nil {
			return holder
		}
	}
	if u.holders == nil {
		u.holders = make(map[tile.RoutingKey]*sched.Event, len(keys))
	}
	for _, key := range keys {
		u.holders[key] = unlocked
	}
	return nil
}
