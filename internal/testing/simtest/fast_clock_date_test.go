package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/testing/simcluster"
)

// With two nodes stopped, no round sets back the verified time of a node whose monotonic clock runs fast.
func TestOneFastMonotonicClockMisdatesNoChange(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		checkDates := func() error {
			for _, machine := range r.Machines {
				if !machine.IsRunning() || machine.Node == nil {
					continue
				}
				// A clock that is 20% fast gains 1 s between two rounds.
				if now, isKnown := machine.Node.Clock.Read(); isKnown && now.LikelyTime.Sub(r.Main.WallTime()).Abs() > time.Second+clock.Tolerance {
					return fmt.Errorf("%s dates a change %v, expected %v", machine.Address, now.LikelyTime, r.Main.WallTime())
				}
			}
			return nil
		}
		r.Sleep(10 * time.Second)
		stopped := r.Machines[1:3]
		for _, machine := range stopped {
			machine.KillProcess()
		}
		r.Machines[4].Process.SetClockRate(1.2)
		r.Sleep(time.Minute)
		r.requireThroughout(10*time.Second, checkDates)
		for _, machine := range stopped {
			machine.Start()
			r.Sleep(time.Second)
		}
		r.Machines[4].Process.SetClockRate(1)
		r.requireThroughout(30*time.Second, checkDates)
	})
}
