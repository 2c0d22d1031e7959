package sequencer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

const (
	// Other writes of a key wait minReservationDuration for the next attempt of its holder, which may
	// never come. Each further refusal doubles that, because the holder's round trip may be longer.
	minReservationDuration    = 100 * time.Millisecond
	maxReservationDoublings   = 2
	refusalsBeforeReservation = 2
)

// ErrReserved means that a write must wait for a reservation, and be submitted again.
var ErrReserved = errors.New("another write has reserved a key")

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

// IsBlockedBy reports whether another write's reservation has a key of this write.
func (g *WritePrecondition) IsBlockedBy(held *reservation) bool {
	if prefix := g.DeletedPrefix; prefix != "" {
		return held.holder != g.ID && (held.covers(prefix) || strings.HasPrefix(string(held.key), string(prefix)))
	}
	return held.holder != g.ID && slices.ContainsFunc(g.Keys, held.covers)
}

// Reservations holds at most one reservation for each running or recently refused write.
//
// A write or a prefix delete takes its sequence under the mutex, together with its check for
// reservations. So it either waits for a holder, or precedes the fence that the holder is sent.
type Reservations struct {
	mutex sync.Mutex
	held  []*reservation
}

// runIfFree calls action with the mutex held, or else returns the release and the expiry of a
// reservation that satisfies isBlocking. It yields to none from deadline on.
func (r *Reservations) runIfFree(isBlocking func(*reservation) bool, now, deadline time.Duration, action func()) (released *sched.Event, expiresAt time.Duration) {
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

// RunWhenFree repeats runIfFree until it has called action.
func (r *Reservations) RunWhenFree(scheduler sched.Scheduler, isBlocking func(*reservation) bool, deadline time.Duration, action func()) {
	for {
		now := scheduler.Now()
		released, expiresAt := r.runIfFree(isBlocking, now, deadline, action)
		if released == nil {
			return
		}
		released.Wait(context.Background(), scheduler, min(expiresAt, deadline)-now)
	}
}

// BeginAttempt waits for the reservations of other writes, because a refusal would return a fence
// that they are about to make stale. It extends the write's own reservation over its wait for admission.
func (r *Reservations) BeginAttempt(scheduler sched.Scheduler, precondition *WritePrecondition) {
	r.RunWhenFree(scheduler, precondition.IsBlockedBy, scheduler.Now()+AdmissionTimeout, func() {
		if index := r.findOwn(precondition); index >= 0 {
			r.held[index].expiresAt = scheduler.Now() + AdmissionTimeout
		}
	})
}

// Reserve makes or renews the reservation of a prefix delete or a write of one key, if refusalCount is enough.
func (r *Reservations) Reserve(scheduler sched.Scheduler, refused *WritePrecondition, refusalCount int) {
	if refusalCount < refusalsBeforeReservation {
		return
	}
	added := &reservation{holder: refused.ID, key: refused.DeletedPrefix, isPrefix: refused.DeletedPrefix != ""}
	if !added.isPrefix {
		added.key = refused.Keys[0]
	}
	duration := minReservationDuration << min(refusalCount-refusalsBeforeReservation, maxReservationDoublings)
	r.RunWhenFree(scheduler, refused.IsBlockedBy, scheduler.Now()+AdmissionTimeout, func() {
		r.removeOwn(refused)
		if !slices.ContainsFunc(r.held, refused.IsBlockedBy) {
			added.expiresAt, r.held = scheduler.Now()+duration, append(r.held, added)
		}
	})
}

// Release ends the reservation of a write, if it has one.
func (r *Reservations) Release(precondition *WritePrecondition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeOwn(precondition)
}

// releaseAll lets the waiting writes of a deposed leader fail, and go to the next one.
func (r *Reservations) releaseAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, held := range r.held {
		held.released.Set()
	}
	r.held = nil
}

// findOwn returns the index of a write's reservation, or -1. It requires the mutex.
func (r *Reservations) findOwn(precondition *WritePrecondition) int {
	return slices.IndexFunc(r.held, func(held *reservation) bool { return held.holder == precondition.ID })
}

// removeOwn requires the mutex.
func (r *Reservations) removeOwn(precondition *WritePrecondition) {
	if index := r.findOwn(precondition); index >= 0 {
		r.held[index].released.Set()
		r.held = slices.Delete(r.held, index, index+1)
	}
}
