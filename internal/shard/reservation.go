package shard

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// reservationDuration is how long other writes of a key wait for the next attempt of its holder.
const reservationDuration = 100 * time.Millisecond

// reservation gives a write that keeps losing its key to other writes the time for one more attempt.
// It affects only the order of writes, and no answer depends on it.
type reservation struct {
	holder    protocol.RequestID
	expiresAt time.Duration
	released  sched.Event
}

// reservations holds at most one reservation for each running or recently refused write.
type reservations struct {
	mutex sync.Mutex
	byKey map[tile.RoutingKey]*reservation
}

// waitForKeys returns when no other write has reserved a key of checked, or after admissionTimeout.
// If shouldReserve is set, it then reserves the first key.
func (r *reservations) waitForKeys(scheduler sched.Scheduler, checked *guard, shouldReserve bool) {
	for deadline := scheduler.Now() + admissionTimeout; ; {
		now := scheduler.Now()
		other := r.findOrReserve(checked, shouldReserve, now)
		if other == nil || now >= deadline {
			return
		}
		other.released.Wait(background, scheduler, min(other.expiresAt, deadline)-now)
	}
}

// waitForPrefix is waitForKeys for the reserved keys that start with prefix.
func (r *reservations) waitForPrefix(scheduler sched.Scheduler, prefix tile.RoutingKey) {
	r.mutex.Lock()
	keys := slices.Sorted(maps.Keys(r.byKey))
	r.mutex.Unlock()
	keys = slices.DeleteFunc(keys, func(key tile.RoutingKey) bool { return !strings.HasPrefix(string(key), string(prefix)) })
	r.waitForKeys(scheduler, &guard{keys: keys}, false)
}

func (r *reservations) findOrReserve(checked *guard, shouldReserve bool, now time.Duration) *reservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, held := range r.byKey {
		if held.expiresAt <= now {
			delete(r.byKey, key)
		}
	}
	for _, key := range checked.keys {
		if held := r.byKey[key]; held != nil && held.holder != checked.id {
			return held
		}
	}
	if shouldReserve {
		if r.byKey == nil {
			r.byKey = map[tile.RoutingKey]*reservation{}
		}
		r.byKey[checked.keys[0]] = &reservation{holder: checked.id, expiresAt: now + reservationDuration}
	}
	return nil
}

// release ends the reservation of a write of one key, if it has one.
func (r *reservations) release(checked *guard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if held := r.byKey[checked.keys[0]]; held != nil && held.holder == checked.id {
		delete(r.byKey, checked.keys[0])
		held.released.Set()
	}
}
