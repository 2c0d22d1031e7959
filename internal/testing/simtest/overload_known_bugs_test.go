package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simnet"
)

const stalledRequestPattern = "expected success within 1.5s"

// Pauses of each process for half of the time stand for saturated processors.
func TestKnownBugRequestsStallWhenTwoSaturatedNodesFail(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, stalledRequestPattern, func(t *testing.T) {
		runSlowNodeSeed(t, 1, nil, func(r *trial) {
			load, isEnded := r.startSteadyLoad(r.Machines[4:]), false
			for _, machine := range r.Machines[2:] {
				r.stallRepeatedly(machine, 400*time.Millisecond, 400*time.Millisecond, &isEnded)
			}
			r.Sleep(2 * time.Second)
			r.isolateMachines(r.Machines[:2]...)
			r.Sleep(5 * time.Second)
			load.isStopped, isEnded = true, true
		})
	})
}

func TestKnownBugRequestsStallBeforeAVerySlowLinkIsDemoted(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, stalledRequestPattern, func(t *testing.T) {
		runSlowNodeSeed(t, 1, nil, func(r *trial) {
			victim := r.Machines[6]
			load := r.startSteadyLoad(r.listOthers(victim))
			r.Sleep(2 * time.Second)
			r.Network.SetNodeFaults(victim.Address, simnet.NodeFaults{BytesPerSecond: 100_000})
			r.Sleep(reactionTime)
			load.isStopped = true
		})
	})
}
