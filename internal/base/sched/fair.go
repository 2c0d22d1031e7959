package sched

import (
	"context"
	"slices"
	"sync"
	"time"
)

// fairShareFactor times the free capacity is the most that one owner may hold. A single owner thus
// gets three quarters of the capacity.
const fairShareFactor = 3

// FairSemaphore is a weighted semaphore that no owner can exhaust for the others. Each owner's
// waiters are served in arrival order.
type FairSemaphore struct {
	scheduler Scheduler
	capacity  int64

	mutex sync.Mutex
	used  int64
	// owners has those that hold or wait, and waitingOwners those that wait, in order of their turn.
	owners        map[uint64]*semaphoreOwner
	waitingOwners []*semaphoreOwner
}

type semaphoreOwner struct {
	held    int64
	waiters []*semaphoreWaiter
}

// NewFairSemaphore returns a FairSemaphore. An owner that holds nothing is granted any weight while
// some capacity is free, so the total can exceed capacity by one weight.
func NewFairSemaphore(scheduler Scheduler, capacity int64) *FairSemaphore {
	return &FairSemaphore{scheduler: scheduler, capacity: capacity, owners: map[uint64]*semaphoreOwner{}}
}

func (s *FairSemaphore) tryGrant(owner *semaphoreOwner, weight int64) bool {
	free := s.capacity - s.used
	if free <= 0 || owner.held > 0 && owner.held+weight > fairShareFactor*(free-weight) {
		return false
	}
	owner.held += weight
	s.used += weight
	return true
}

// Acquire takes a positive weight for ownerID and returns true, or returns false once timeout has elapsed.
func (s *FairSemaphore) Acquire(ownerID uint64, weight int64, timeout time.Duration) bool {
	s.mutex.Lock()
	owner := s.owners[ownerID]
	if owner == nil {
		owner = &semaphoreOwner{}
		s.owners[ownerID] = owner
	}
	isGranted := len(owner.waiters) == 0 && s.tryGrant(owner, weight)
	if isGranted || timeout <= 0 {
		s.forgetIfIdle(ownerID)
		s.mutex.Unlock()
		return isGranted
	}
	if len(owner.waiters) == 0 {
		s.waitingOwners = append(s.waitingOwners, owner)
	}
	waiter := &semaphoreWaiter{weight: weight, signal: s.scheduler.NewSignal()}
	owner.waiters = append(owner.waiters, waiter)
	s.mutex.Unlock()
	if waiter.signal.Wait(context.Background(), timeout) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner.waiters = slices.DeleteFunc(owner.waiters, func(other *semaphoreWaiter) bool { return other == waiter })
	s.grantWaiters()
	s.forgetIfIdle(ownerID)
	return waiter.isGranted
}

// Release returns weight. It never blocks.
func (s *FairSemaphore) Release(ownerID uint64, weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.owners[ownerID].held -= weight
	s.used -= weight
	s.grantWaiters()
	s.forgetIfIdle(ownerID)
}

func (s *FairSemaphore) forgetIfIdle(ownerID uint64) {
	if owner := s.owners[ownerID]; owner.held == 0 && len(owner.waiters) == 0 {
		delete(s.owners, ownerID)
	}
}

// grantWaiters moves each owner that it serves to the end of waitingOwners.
func (s *FairSemaphore) grantWaiters() {
	for index := 0; index < len(s.waitingOwners); {
		owner := s.waitingOwners[index]
		if len(owner.waiters) > 0 {
			waiter := owner.waiters[0]
			if !s.tryGrant(owner, waiter.weight) {
				index++
				continue
			}
			owner.waiters, waiter.isGranted = owner.waiters[1:], true
			waiter.signal.Notify()
		}
		s.waitingOwners = slices.Delete(s.waitingOwners, index, index+1)
		if len(owner.waiters) > 0 {
			s.waitingOwners = append(s.waitingOwners, owner)
		}
	}
}
