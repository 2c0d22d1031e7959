package shard

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

const (
	// Other writes of a key wait minReservationDuration for the next attempt of its holder, which may
	// never come. Each further refusal doubles that, because the holder's round trip may be longer.
	minReservationDuration    = 100 * time.Millisecond
	maxReservationDoublings   = 2
	refusalsBeforeReservation = 2
)

// errReserved means that a write must wait for a reservation, and be submitted again.
var errReserved = errors.New("another write has reserved a key")

// reservation gives a write that keeps losing its key to other writes the time for one more attempt.
// It affects only the order of writes, and no answer depends on it.
type reservation struct {
	holder    protocol.RequestID
	expiresAt time.Duration
	released  sched.Event
}

// reservations holds at most one reservation for each running or recently refused write.
//
// A write or a prefix delete takes its sequence under the mutex, together with its check for
// reservations. So it either waits for a holder, or precedes the fence that the holder is sent.
type reservations struct {
	mutex sync.Mutex
	byKey map[tile.RoutingKey]*reservation
}

// contender is a request that yields to the reservations of other requests, until deadline.
type contender struct {
	id   protocol.RequestID
	keys []tile.RoutingKey
	// prefix, unless empty, replaces keys with all keys that start with it.
	prefix   tile.RoutingKey
	deadline time.Duration
}

func (g *guard) newContender(deadline time.Duration) contender {
	return contender{id: g.id, keys: g.keys, deadline: deadline}
}

// runIfFree calls action with the mutex held, or else returns a reservation that request must wait for.
func (r *reservations) runIfFree(request contender, now time.Duration, action func()) *reservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byKey, func(_ tile.RoutingKey, held *reservation) bool { return held.expiresAt <= now })
	if request.prefix != "" {
		isOutside := func(key tile.RoutingKey) bool { return !strings.HasPrefix(string(key), string(request.prefix)) }
		request.keys = slices.DeleteFunc(slices.Sorted(maps.Keys(r.byKey)), isOutside)
	}
	for _, key := range request.keys {
		if held := r.byKey[key]; held != nil && held.holder != request.id && now < request.deadline {
			return held
		}
	}
	action()
	return nil
}

// runWhenFree repeats runIfFree until it has called action.
func (r *reservations) runWhenFree(scheduler sched.Scheduler, request contender, action func()) {
	for {
		now := scheduler.Now()
		other := r.runIfFree(request, now, action)
		if other == nil {
			return
		}
		other.released.Wait(background, scheduler, min(other.expiresAt, request.deadline)-now)
	}
}

// beginAttempt waits for the reservations of other writes, because a refusal would return a fence
// that they are about to make stale. It extends the write's own reservation over its wait for admission.
func (r *reservations) beginAttempt(scheduler sched.Scheduler, checked *guard) {
	r.runWhenFree(scheduler, checked.newContender(scheduler.Now()+admissionTimeout), func() {
		if own := r.findOwn(checked); own != nil {
			own.expiresAt = scheduler.Now() + admissionTimeout
		}
	})
}

// reserve makes or renews the reservation of a write of one key, if refusalCount is enough for one.
func (r *reservations) reserve(scheduler sched.Scheduler, refused *guard, refusalCount int) {
	if refusalCount < refusalsBeforeReservation {
		return
	}
	duration := minReservationDuration << min(refusalCount-refusalsBeforeReservation, maxReservationDoublings)
	r.runWhenFree(scheduler, refused.newContender(scheduler.Now()+admissionTimeout), func() {
		if r.removeOwn(refused); r.byKey[refused.keys[0]] == nil {
			r.byKey[refused.keys[0]] = &reservation{holder: refused.id, expiresAt: scheduler.Now() + duration}
		}
	})
}

// release ends the reservation of a write, if it has one.
func (r *reservations) release(checked *guard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeOwn(checked)
}

// findOwn returns the reservation of a write, or nil. It requires the mutex.
func (r *reservations) findOwn(checked *guard) *reservation {
	if held := r.byKey[checked.keys[0]]; held != nil && held.holder == checked.id {
		return held
	}
	return nil
}

// removeOwn requires the mutex.
func (r *reservations) removeOwn(checked *guard) {
	if own := r.findOwn(checked); own != nil {
		delete(r.byKey, checked.keys[0])
		own.released.Set()
	}
}
