package sched_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

func runOnBothSchedulers(t *testing.T, test func(scheduler sched.Scheduler)) {
	test(sched.Real{})
	if err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) { test(process) }); err != nil {
		t.Error(err)
	}
}

func TestSignalIsBinary(t *testing.T) {
	runOnBothSchedulers(t, func(scheduler sched.Scheduler) {
		signal := scheduler.NewSignal()
		signal.Notify()
		signal.Notify()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if !signal.Wait(ctx, 0) || signal.Wait(t.Context(), time.Millisecond) || signal.Wait(ctx, sched.Forever) {
			t.Errorf("%T: two notifications did not end exactly one wait", scheduler)
		}
	})
}

func TestEventReleasesAllWaiters(t *testing.T) {
	runOnBothSchedulers(t, func(scheduler sched.Scheduler) {
		var event sched.Event
		if event.Wait(t.Context(), scheduler, time.Millisecond) {
			t.Errorf("%T: event is set initially", scheduler)
		}
		sched.RunParallel(scheduler, 20, func(index int) {
			if index == 10 {
				event.Set()
			}
			if !event.Wait(t.Context(), scheduler, time.Minute) {
				t.Errorf("%T: waiter %d timed out", scheduler, index)
			}
		})
	})
}

func TestConcurrencyLimits(t *testing.T) {
	runOnBothSchedulers(t, func(scheduler sched.Scheduler) {
		semaphore := sched.NewSemaphore(scheduler, 6)
		var runningCount, holderCount, finishedCount atomic.Int64
		sched.RunLimited(scheduler, 100, 8, func(int) {
			if runningCount.Add(1) > 8 || !semaphore.Acquire(t.Context(), 2, time.Minute) || holderCount.Add(1) > 3 {
				t.Errorf("%T: %d tasks run and %d hold the semaphore", scheduler, runningCount.Load(), holderCount.Load())
			}
			sched.Sleep(scheduler, 100*time.Microsecond)
			holderCount.Add(-1)
			semaphore.Release(2)
			runningCount.Add(-1)
			finishedCount.Add(1)
		})
		if finishedCount.Load() != 100 {
			t.Errorf("%T: %d of 100 tasks finished", scheduler, finishedCount.Load())
		}
	})
}

func TestSemaphoreServesInOrderAndSkipsTimedOutWaiters(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
		semaphore := sched.NewSemaphore(process, 2)
		var grantTimes [3]time.Duration
		sched.RunParallel(process, 3, func(index int) {
			sched.Sleep(process, time.Duration(index+1))
			if semaphore.Acquire(t.Context(), []int64{1, 2, 1}[index], time.Second) {
				grantTimes[index] = process.Now()
			}
		})
		if expected := []time.Duration{1, 0, time.Second + 2}; !slices.Equal(grantTimes[:], expected) {
			t.Errorf("grant times are %v, expected %v", grantTimes, expected)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestEventReleasesTheWaitersThatRemainAfterTimeouts(t *testing.T) {
	const waiterCount = 4
	for timeoutMask := range 1 << waiterCount {
		err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
			var event sched.Event
			process.Go(func() {
				sched.Sleep(process, time.Minute)
				event.Set()
			})
			// The last waiter arrives after the timeouts.
			sched.RunParallel(process, waiterCount+1, func(index int) {
				timeout, isExpected := sched.Forever, timeoutMask>>index&1 == 0
				if sched.Sleep(process, time.Duration(index*index)*time.Second); !isExpected {
					timeout = time.Duration(15-index*index-index) * time.Second
				}
				if isSet := event.Wait(context.Background(), process, timeout); isSet != isExpected {
					t.Errorf("with timeoutMask %b, Wait of waiter %d returns %v", timeoutMask, index, isSet)
				}
			})
		})
		if err != nil {
			t.Errorf("with timeoutMask %b: %v", timeoutMask, err)
		}
	}
}
