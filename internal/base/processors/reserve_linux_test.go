package processors

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

const (
	processorCount = 4
	maxDelay       = time.Millisecond
)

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
		reserve.Configure(0, maxDelay)
		waitUntil(t, "the return of all processors", func() bool { return reserve.countHeld() == 0 && countRunning() == 1 })
		runtime.GOMAXPROCS(previous)
	})
	return reserve
}

func waitUntilHeld(t *testing.T, reserve *Reserve, count int) {
	t.Helper()
	reserve.Configure(count, maxDelay)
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
	waitUntilHeld(t, reserve, processorCount-1)
	for deadline := time.Now().Add(2 * time.Minute); reserve.countHeld() == processorCount-1; {
		if time.Now().After(deadline) {
			t.Fatal("the whole reserve is held during a computation")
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
		time.Sleep(maxDelay)
		runtime.GOMAXPROCS(processorCount)
	}
}
