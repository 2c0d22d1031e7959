package sched_test

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

// Many callers share a server that takes serviceTime for each request, one at a time.
func TestWindowFollowsTheServiceRate(t *testing.T) {
	const callerCount, phaseTime = 200, 10 * time.Second
	limits := sched.WindowLimits{MinSize: 2, MaxSize: 100, TargetTime: 100 * time.Millisecond}
	err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
		window, server := sched.NewWindow(process, limits), sched.NewSemaphore(process, 1)
		for _, phase := range []struct {
			serviceTime          time.Duration
			minCount, limitCount int
		}{{100 * time.Microsecond, 100, 100}, {5 * time.Millisecond, 10, 21}, {200 * time.Millisecond, 2, 2}, {100 * time.Microsecond, 100, 100}} {
			count, maxCount, startedAt := 0, 0, process.Now()
			sched.RunParallel(process, callerCount, func(int) {
				for process.Now() < startedAt+phaseTime {
					share, _ := window.Enter(t.Context(), 1, sched.Forever)
					if count++; process.Now() > startedAt+phaseTime/2 {
						maxCount = max(maxCount, count)
					}
					server.Acquire(t.Context(), 1, sched.Forever)
					sched.Sleep(process, phase.serviceTime)
					server.Release(1)
					count--
					share.Leave()
				}
			})
			if maxCount < phase.minCount || maxCount > phase.limitCount {
				t.Errorf("%d requests were in flight at %v each, expected %d to %d", maxCount, phase.serviceTime, phase.minCount, phase.limitCount)
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
}
