// Package sched is the seam between protocol code and time, concurrency and randomness. The same
// code runs on goroutines in production (Real) and on seeded coroutines in package sim.
//
// Code that runs in the simulation obeys four rules:
//
//  1. It starts tasks with Scheduler.Go, and blocks only in this package, in an rpc.Transport or
//     in a device. It uses no go statement, channel, select, sync.WaitGroup, sync.Cond, timer or
//     time.Now.
//  2. It never holds a sync.Mutex while it blocks. A Semaphore may be held.
//  3. Map iteration order never affects its behavior.
//  4. A killed task unwinds by panic from the call in which it blocks, so deferred calls must be
//     valid there: a function that defers Unlock does not also unlock in order to block.
//
// Nodes are crash-only: background tasks end with the process and need no shutdown path.
package sched

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Forever is the timeout that never expires.
const Forever = time.Duration(math.MaxInt64)

// Scheduler runs the tasks of one process.
type Scheduler interface {
	// Go starts task concurrently.
	Go(task func())
	// NewSignal returns a Signal that is not pending.
	NewSignal() Signal
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// RawNow is a monotonic time whose rate no time daemon adjusts. It costs a system call.
	RawNow() time.Duration
	// WallTime returns the calendar time, which can jump.
	WallTime() time.Time
	// Random returns a uniformly distributed value. It is not suitable for secrets.
	Random() uint64
}

// Signal is a binary semaphore with at most one waiter at a time.
type Signal interface {
	// Notify makes the signal pending. It never blocks, and may be called with a mutex held.
	Notify()
	// Wait consumes the pending state and returns true, or returns false once timeout has
	// elapsed or ctx is done. The simulation checks ctx only on entry.
	Wait(ctx context.Context, timeout time.Duration) bool
}

// Real is the production Scheduler.
type Real struct{}

var processStart = time.Now()

// Go implements Scheduler.
func (Real) Go(task func()) { go task() }

// NewSignal implements Scheduler.
func (Real) NewSignal() Signal { return make(channelSignal, 1) }

// Now implements Scheduler.
func (Real) Now() time.Duration { return time.Since(processStart) }

// RawNow implements Scheduler.
func (Real) RawNow() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic("read CLOCK_MONOTONIC_RAW: " + err.Error())
	}
	return time.Duration(now.Nano())
}

// WallTime implements Scheduler.
func (Real) WallTime() time.Time { return time.Now() }

// Random implements Scheduler.
func (Real) Random() uint64 { return rand.Uint64() }

// stoppedTimers saves a timed wait three allocations.
var stoppedTimers sync.Pool

func startTimer(timeout time.Duration) *time.Timer {
	timer, isPooled := stoppedTimers.Get().(*time.Timer)
	if !isPooled {
		return time.NewTimer(timeout)
	}
	timer.Reset(timeout)
	return timer
}

func releaseTimer(timer *time.Timer) {
	timer.Stop()
	stoppedTimers.Put(timer)
}

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s channelSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
		return true
	default:
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := startTimer(timeout)
		defer releaseTimer(timer)
		expired = timer.C
	} else if ctx.Done() == nil {
		<-s
		return true
	}
	select {
	case <-s:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}
