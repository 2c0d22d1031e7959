package sched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Sleep blocks for duration.
func Sleep(scheduler Scheduler, duration time.Duration) {
	scheduler.NewSignal().Wait(context.Background(), duration)
}

// RunParallel calls task for each index in [0, count) concurrently and waits for all calls.
func RunParallel(scheduler Scheduler, count int, task func(index int)) {
	RunLimited(scheduler, count, count, task)
}

// RunLimited is RunParallel with at most limit calls at a time, started in index order.
func RunLimited(scheduler Scheduler, count, limit int, task func(index int)) {
	workerCount := min(count, limit)
	if workerCount <= 1 {
		for index := range count {
			task(index)
		}
		return
	}
	var nextIndex, finishedCount atomic.Int64
	done := scheduler.NewSignal()
	work := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			task(index)
		}
		if int(finishedCount.Add(1)) == workerCount {
			done.Notify()
		}
	}
	for range workerCount - 1 {
		scheduler.Go(work)
	}
	work()
	done.Wait(context.Background(), Forever)
}

// Event is a one-time broadcast. The zero value is not set.
type Event struct {
	mutex sync.Mutex
	isSet atomic.Bool
	// first and last delimit a list in the order of arrival. Thousands of waiters may time out, so each leaves in constant time.
	first, last *eventWaiter
}

type eventWaiter struct {
	signal         Signal
	previous, next *eventWaiter
}

// Set releases all current and future waiters. It never blocks.
func (e *Event) Set() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSet.Store(true)
	for waiter := e.first; waiter != nil; waiter = waiter.next {
		waiter.signal.Notify()
	}
	e.first, e.last = nil, nil
}

// IsSet reports whether Set was called.
func (e *Event) IsSet() bool { return e.isSet.Load() }

// Wait returns true once the event is set, or false once timeout has elapsed or ctx is done.
func (e *Event) Wait(ctx context.Context, scheduler Scheduler, timeout time.Duration) bool {
	if e.IsSet() {
		return true
	}
	waiter := &eventWaiter{signal: scheduler.NewSignal()}
	e.mutex.Lock()
	if e.IsSet() {
		e.mutex.Unlock()
		return true
	}
	*e.getLinkAfter(e.last), waiter.previous = waiter, e.last
	e.last = waiter
	e.mutex.Unlock()
	if waiter.signal.Wait(ctx, timeout) {
		return true
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.IsSet() {
		return true
	}
	if *e.getLinkAfter(waiter.previous) = waiter.next; waiter.next == nil {
		e.last = waiter.previous
	} else {
		waiter.next.previous = waiter.previous
	}
	return false
}

// getLinkAfter returns the pointer to the successor of waiter, or to the first waiter if that is nil.
func (e *Event) getLinkAfter(waiter *eventWaiter) **eventWaiter {
	if waiter == nil {
		return &e.first
	}
	return &waiter.next
}

// Semaphore is a weighted semaphore that serves waiters in arrival order.
type Semaphore struct {
	scheduler Scheduler

	mutex    sync.Mutex
	capacity int64
	used     int64
	waiters  []*semaphoreWaiter
}

type semaphoreWaiter struct {
	weight    int64
	signal    Signal
	isGranted bool
}

// NewSemaphore returns a Semaphore of the given capacity. A weight above the capacity is
// granted when nothing else is held.
func NewSemaphore(scheduler Scheduler, capacity int64) *Semaphore {
	return &Semaphore{scheduler: scheduler, capacity: capacity}
}

func (s *Semaphore) hasCapacity(weight int64) bool { return s.used == 0 || s.used+weight <= s.capacity }

// Acquire takes weight and returns true, or returns false once timeout has elapsed or ctx is done.
func (s *Semaphore) Acquire(ctx context.Context, weight int64, timeout time.Duration) bool {
	return s.acquireWhile(ctx, weight, timeout, nil)
}

// acquireWhile is Acquire, but restarts an elapsed timeout if isExtended, which may be nil, returns true.
func (s *Semaphore) acquireWhile(ctx context.Context, weight int64, timeout time.Duration, isExtended func() bool) bool {
	s.mutex.Lock()
	isGranted := len(s.waiters) == 0 && s.hasCapacity(weight)
	if isGranted {
		s.used += weight
	}
	if isGranted || timeout <= 0 {
		s.mutex.Unlock()
		return isGranted
	}
	waiter := &semaphoreWaiter{weight: weight, signal: s.scheduler.NewSignal()}
	s.waiters = append(s.waiters, waiter)
	s.mutex.Unlock()
	isGranted = waiter.signal.Wait(ctx, timeout)
	for !isGranted && isExtended != nil && ctx.Err() == nil && isExtended() {
		isGranted = waiter.signal.Wait(ctx, timeout)
	}
	if isGranted {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters = slices.DeleteFunc(s.waiters, func(other *semaphoreWaiter) bool { return other == waiter })
	s.grantWaiters()
	return waiter.isGranted
}

// Release returns weight. It never blocks.
func (s *Semaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used -= weight
	s.grantWaiters()
}

func (s *Semaphore) getUsed() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used
}

func (s *Semaphore) releaseAndResize(weight, capacity int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used, s.capacity = s.used-weight, capacity
	s.grantWaiters()
}

func (s *Semaphore) grantWaiters() {
	for len(s.waiters) > 0 && s.hasCapacity(s.waiters[0].weight) {
		waiter := s.waiters[0]
		s.waiters = s.waiters[1:]
		s.used += waiter.weight
		waiter.isGranted = true
		waiter.signal.Notify()
	}
}
