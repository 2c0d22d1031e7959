package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

func runWorld(t *testing.T, world *World, main func(process *Process)) {
	t.Helper()
	if err := world.Run(time.Hour, main); err != nil {
		t.Fatal(err)
	}
}

func TestSeedDeterminesSchedule(t *testing.T) {
	getTraceHash := func(seed uint64) uint64 {
		world := NewWorld(seed)
		runWorld(t, world, func(process *Process) {
			sched.RunParallel(process, 50, func(int) { sched.Sleep(process, time.Duration(process.Random()%5)) })
		})
		return world.GetTraceHash()
	}
	if first, replayed, other := getTraceHash(1), getTraceHash(1), getTraceHash(2); first != replayed || first == other {
		t.Errorf("seeds 1, 1 and 2 have trace hashes %x, %x and %x", first, replayed, other)
	}
}

func TestPauseAndKill(t *testing.T) {
	world := NewWorld(1)
	runWorld(t, world, func(process *Process) {
		ticker, tickCount, isUnwound := world.NewProcess(), 0, false
		ticker.Go(func() {
			defer func() { isUnwound = true }()
			for ; ; tickCount++ {
				sched.Sleep(ticker, 10)
			}
		})
		for index, step := range []struct {
			action        func()
			expectedCount int
		}{{func() {}, 2}, {ticker.Pause, 2}, {ticker.Resume, 5}, {ticker.Kill, 5}} {
			step.action()
			if sched.Sleep(process, 25); tickCount != step.expectedCount || isUnwound != ticker.IsKilled() {
				t.Errorf("step %d: %d ticks, expected %d; isUnwound is %t", index, tickCount, step.expectedCount, isUnwound)
			}
		}
	})
}

func TestRunReportsDeadlock(t *testing.T) {
	if NewWorld(1).Run(time.Hour, func(process *Process) { sched.Sleep(process, sched.Forever) }) == nil {
		t.Error("Run returned no error")
	}
}

func TestPanicUnwindsNoOtherTask(t *testing.T) {
	isUnwound := false
	defer func() {
		if value := recover(); !strings.HasPrefix(fmt.Sprint(value), "planted") || isUnwound {
			t.Errorf("Run panicked with %v and isUnwound is %v, expected the task's panic and false", value, isUnwound)
		}
	}()
	runWorld(t, NewWorld(1), func(process *Process) {
		process.Go(func() {
			defer func() { isUnwound = true }()
			sched.Sleep(process, time.Minute)
		})
		sched.Sleep(process, time.Second)
		panic("planted")
	})
}
