package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// repeatStalls stalls each of machines again and again until the returned function is called. A stall lasts up to
// maxStall, and the pause between two up to maxPause.
func (l *ringLoad) repeatStalls(machines []*simcluster.Machine, maxStall, maxPause time.Duration, setStalled func(machine *simcluster.Machine, stall time.Duration)) (stop func()) {
	isStopped := false
	for _, machine := range machines {
		l.Main.Go(func() {
			for l.Sleep(l.drawDuration(maxPause)); !isStopped; l.Sleep(time.Duration(l.random.Int64N(int64(maxPause)))) {
				stall := l.drawDuration(maxStall)
				setStalled(machine, stall)
				l.Sleep(stall)
				setStalled(machine, 0)
			}
		})
	}
	return func() { isStopped = true }
}

func pauseProcess(machine *simcluster.Machine, stall time.Duration) {
	if stall > 0 {
		machine.Process.Pause()
	} else {
		machine.Process.Resume()
	}
}

func (l *ringLoad) delayTraffic(machine *simcluster.Machine, stall time.Duration) {
	l.Network.SetExtraLatency(machine.Address, stall)
}

func TestStagedBytesStayBoundedWhenAllNodesStall(t *testing.T) {
	t.Parallel()
	runRingLoad(t, func(l *ringLoad) {
		l.repeatStalls(l.Machines, 500*time.Millisecond, 500*time.Millisecond, pauseProcess)
		l.runShare(1, 2*time.Second)
		result := l.runShare(1, 2*time.Second)
		sizes := result.counts.BytesByCode
		if l.T.Log(result); sizes[1] > (sizes[2]+sizes[3])/2 || result.journalRatio > 3.8 || result.failureCount > 0 {
			l.T.Error("expected at most a third of the bytes as copies, a journal ratio of at most 3.8, and no failure")
		}
	})
}

func TestElectionsEndWhenAllLinksStall(t *testing.T) {
	t.Parallel()
	runRingLoad(t, func(l *ringLoad) {
		stop := l.repeatStalls(l.Machines, 700*time.Millisecond, 2*time.Second, l.delayTraffic)
		l.runShare(0.05, 8*time.Second)
		before := l.coverage["started leading"]
		l.runShare(0.05, 10*time.Second)
		electionCount := l.coverage["started leading"] - before
		if l.T.Log(electionCount, "elections"); electionCount > 24 {
			l.T.Error("expected at most 24")
		}

		// The longer timeouts still allow a failover within its limit.
		stop()
		l.runShare(0.05, time.Second)
		l.gateways = l.Machines[:6]
		l.World.After(200*time.Millisecond, func() {
			l.Machines[6].Process.Pause()
			l.Machines[7].Process.Pause()
		})
		result := l.runShare(0.1, 2*time.Second)
		if l.T.Log(result); getPercentile(result.putLatencies, 100) > 1500*time.Millisecond || result.failureCount > 0 {
			l.T.Error("expected no put above 1.5 s, and no failure")
		}
	})
}

func TestLateConfirmationsDoNotMultiplyBatches(t *testing.T) {
	t.Parallel()
	runRingLoad(t, func(l *ringLoad) {
		l.runShare(0.5, time.Second/2)
		l.Network.SetBaseLatency(150 * time.Millisecond)
		l.runShare(0.5, 2*time.Second)
		result := l.runShare(0.5, time.Second)
		count := 2 * int64(result.clockCallCount)
		for _, batchCount := range result.counts.Traffic.Batches {
			count += batchCount
		}
		if l.T.Log(result, result.clockCallCount, result.counts.Traffic.Batches); count/ringNodeCount > 900 {
			l.T.Errorf("with round trips of 300 ms, a node has sent %d batches and calls in a second, expected at most 900", count/ringNodeCount)
		}
	})
}
