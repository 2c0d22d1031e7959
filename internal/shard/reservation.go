package shard

import (
	"errors"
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

// reservation gives a write that keeps losing its key, or a prefix delete its keys, to other writes the
// time for one more attempt. It affects only the order of writes, and no answer depends on it.
type reservation struct {
	holder    protocol.RequestID
	key       tile.RoutingKey
	isPrefix  bool
	expiresAt time.Duration
	released  sched.Event
}

func (r *reservation) covers(key tile.RoutingKey) bool {
	return key == r.key || r.isPrefix && strings.HasPrefix(string(key), string(r.key))
}

func (g *guard) isBlockedBy(held *reservation) bool {
	if prefix := g.deletedPrefix; prefix != "" {
		return held.holder != g.id && (held.covers(prefix) || strings.HasPrefix(string(held.key), string(prefix)))
	}
	return held.holder != g.id && slices.ContainsFunc(g.keys, held.covers)
}

// reservations holds at most one reservation for each running or recently refused write.
//
// A write or a prefix delete takes its sequence under the mutex, together with its check for
// reservations. So it either waits for a holder, or precedes the fence that the holder is sent.
type reservations struct {
	mutex sync.Mutex
	held  []*reservation
}

// runIfFree calls action with the mutex held, or else returns the release and the expiry of a
// reservation that satisfies isBlocking. It yields to none from deadline on.
func (r *reservations) runIfFree(isBlocking func(*reservation) bool, now, deadline time.Duration, action func()) (released *sched.Event, expiresAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.held = slices.DeleteFunc(r.held, func(held *reservation) bool { return held.expiresAt <= now })
	for _, held := range r.held {
		if now < deadline && isBlocking(held) {
			return &held.released, held.expiresAt
		}
	}
	action()
	return nil, 0
}

// runWhenFree repeats runIfFree until it has called action.
func (r *reservations) runWhenFree(scheduler sched.Scheduler, isBlocking func(*reservation) bool, deadline time.Duration, action func()) {
	for {
		now := scheduler.Now()
		released, expiresAt := r.runIfFree(isBlocking, now, deadline, action)
		if released == nil {
			return
		}
		released.Wait(background, scheduler, min(expiresAt, deadline)-now)
	}
}

// beginAttempt waits for the reservations of other writes, because a refusal would return a fence
// that they are about to make stale. It extends the write's own reservation over its wait for admission.
func (r *reservations) beginAttempt(scheduler sched.Scheduler, checked *guard) {
	r.runWhenFree(scheduler, checked.isBlockedBy, scheduler.Now()+admissionTimeout, func() {
		if index := r.findOwn(checked); index >= 0 {
			r.held[index].expiresAt = scheduler.Now() + admissionTimeout
		}
	})
}

// reserve makes or renews the reservation of a prefix delete or a write of one key, if refusalCount is enough.
func (r *reservations) reserve(scheduler sched.Scheduler, refused *guard, refusalCount int) {
	if refusalCount < refusalsBeforeReservation {
		return
	}
	added := &reservation{holder: refused.id, key: refused.deletedPrefix, isPrefix: refused.deletedPrefix != ""}
	if !added.isPrefix {
		added.key = refused.keys[0]
	}
	duration := minReservationDuration << min(refusalCount-refusalsBeforeReservation, maxReservationDoublings)
	r.runWhenFree(scheduler, refused.isBlockedBy, scheduler.Now()+admissionTimeout, func() {
		if r.removeOwn(refused); !slices.ContainsFunc(r.held, refused.isBlockedBy) {
			added.expiresAt, r.held = scheduler.Now()+duration, append(r.held, added)
		}
	})
}

// release ends the reservation of a write, if it has one.
func (r *reservations) release(checked *guard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeOwn(checked)
}

// findOwn returns the index of a write's reservation, or -1. It requires the mutex.
func (r *reservations) findOwn(checked *guard) int {
	return slices.IndexFunc(r.held, func(held *reservation) bool { return held.holder == checked.id })
}

// removeOwn requires the mutex.
func (r *reservations) removeOwn(checked *guard) {
	if index := r.findOwn(checked); index >= 0 {
		r.held[index].released.Set()
		r.held = slices.Delete(r.held, index, index+1)
	}
}
