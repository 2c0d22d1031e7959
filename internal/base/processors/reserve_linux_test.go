package processors

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"
)

const processorCount = 4

func countRunning() int {
	running := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(running)
	return int(running[0].Value.Uint64())
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isMet(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", description)
		}
	}
}

func startReserve(t *testing.T) *Reserve {
	t.Helper()
	previous := runtime.GOMAXPROCS(processorCount)
	reserve, err := NewReserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		reserve.SetCount(0)
		waitUntil(t, "the return of all processors", func() bool { return reserve.countHeld() == 0 && countRunning() == 1 })
		runtime.GOMAXPROCS(previous)
	})
	return reserve
}

func waitUntilHeld(t *testing.T, reserve *Reserve, count int) {
	t.Helper()
	reserve.SetCount(count)
	waitUntil(t, "the held processors", func() bool { return reserve.countHeld() == count && countRunning() == count+1 })
}

func TestReserveFollowsItsCount(t *testing.T) {
	reserve := startReserve(t)
	for _, count := range []int{3, 1, 2, 0, 3} {
		waitUntilHeld(t, reserve, count)
	}
}

func TestLongComputationReleasesTheReserve(t *testing.T) {
	reserve := startReserve(t)
	for _, hasSocketInput := range []bool{false, true} {
		waitUntilHeld(t, reserve, processorCount-1)
		var isReleased atomic.Bool
		for deadline := time.Now().Add(2 * time.Minute); !isReleased.Load() && time.Now().Before(deadline); {
			if isReleased.Store(reserve.countHeld() < processorCount-1); hasSocketInput {
				NoteInput()
			}
		}
		if !isReleased.Load() {
			t.Fatalf("the reserve is held during a computation, with socket input: %v", hasSocketInput)
		}
	}
}

func TestSlowCallReleasesAProcessorBeforehand(t *testing.T) {
	reserve := startReserve(t)
	calls := &BlockingCalls{}
	_ = calls.Run(func() error { time.Sleep(minSlowCallTime); return nil })
	waitUntilHeld(t, reserve, processorCount-1)
	_ = calls.Run(func() error {
		waitUntil(t, "a release", func() bool { return reserve.countHeld() < processorCount-1 })
		return nil
	})
	waitUntilHeld(t, reserve, processorCount-1)
}

func TestHeldProcessorsStopForTheRuntime(t *testing.T) {
	reserve := startReserve(t)
	for range 10 {
		waitUntilHeld(t, reserve, processorCount-1)
		runtime.GC()
		waitUntilHeld(t, reserve, processorCount-1)
		runtime.GOMAXPROCS(1)
		time.Sleep(checkInterval)
		runtime.GOMAXPROCS(processorCount)
	}
}
