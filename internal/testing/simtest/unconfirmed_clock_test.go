package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// The leader's clock gains between two of its rounds, and the samples that would show it are slow.
func TestFastClockWithSlowPeersDoesNotHideDelete(t *testing.T) {
	for _, sampleDelay := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			const key = "slide/0"
			r.Sleep(10 * time.Second)
			leader, abandoned := r.findShard()[0], newRemoteCaller(r.Main, time.Millisecond)
			r.Sleep(2 * minCallerTimeout)
			r.Require(r.observer.deleteTiles(background, key))
			r.onStep = func(step simcluster.Step) {
				if step.Machine == leader && (step.Method == rpc.MethodReadClock || step.Method == rpc.MethodSampleClock) {
					r.Sleep(sampleDelay)
				}
			}
			leader.Process.SetClockRate(1.1)
			r.Sleep(2 * time.Second)
			r.requireRefusedPut(r.Dial(r.Main, "gateway:1"), abandoned, key)
		})
	}
}

// After the restart, no replica knows when it has received the prefix delete. The leader's clock then stops for longer
// than the put has waited, so that the restart seems to precede the put.
func TestLongStopOfALeaderClockDoesNotHidePrefixDeleteBeforeARestart(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 8, ShardCount: 8}, func(r *trial) {
		const directory = "slide-0/"
		abandoned := newRemoteCaller(r.Main, time.Millisecond)
		r.Sleep(time.Second)
		r.Require(r.observer.deletePrefix(background, directory))
		historyEvents["restart of all replicas"](r)
		r.checkPutAcrossLongStop(r.Dial(r.Main, "gateway:1"), abandoned, directory)
	})
}
