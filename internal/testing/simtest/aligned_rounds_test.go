package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

var roundOptions = simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 20, IsThrottled: true}

// timePut writes a tile to one of 200 slides, as a gateway does for a connection that has been idle for idleTime.
func (r *trial) timePut(index int, idleTime time.Duration) time.Duration {
	startedAt, remote := r.World.Now(), newRemoteCaller(r.Main, 0)
	remote.timing.ConnectionIdleTime = idleTime
	r.Require(r.observer.putTiles(router.WithCaller(background, remote), r.newTile(fmt.Sprintf("slide-%d/%d", r.random.IntN(200), index), 600)))
	return r.World.Now() - startedAt
}

// runOpenLoopPuts returns the sorted latencies of count puts at rate a second. The peak share of five nodes is 1,500.
func (r *trial) runOpenLoopPuts(firstIndex, count int, rate float64) (latencies []time.Duration) {
	for index := range count {
		r.Main.Go(func() {
			latency := r.timePut(firstIndex+index, r.drawDuration(60*time.Millisecond))
			latencies = append(latencies, latency)
		})
		r.Sleep(time.Duration(r.random.ExpFloat64() * float64(time.Second) / rate))
	}
	r.Sleep(50 * time.Millisecond)
	if slices.Sort(latencies); len(latencies) != count {
		r.Fatalf("%d of %d puts have ended 50 ms after the last one began", len(latencies), count)
	}
	return latencies
}

// One sync in each period on each of five nodes is 1.04 for each put at 600 a second. A commit to a new journal file takes two.
func TestOpenLoopPutsShareSyncs(t *testing.T) {
	t.Parallel()
	const putCount = 1500
	for name, load := range map[string]struct {
		rate, maxSyncsPerPut float64
		recyclesFiles        bool
	}{
		"recycled_files": {600, 1.4, true},
		"new_files":      {600, 2.4, false},
		"peak_share":     {1500, 0.9, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, warmUpCount := roundOptions, putCount
			if load.recyclesFiles {
				options.Settings.ChunkSize, warmUpCount = 16<<10, 12*putCount
				options.Configure = func(config *node.Config) { config.JournalCapacity, config.JournalExtentSize = 16<<20, 256<<10 }
			}
			runTrial(t, options, func(r *trial) {
				r.WaitUntilHealthy()
				r.runOpenLoopPuts(2*putCount, warmUpCount, load.rate)
				syncCount := 0
				r.onStep = func(step simcluster.Step) {
					if step.Kind == simcluster.StepSSDSync {
						syncCount++
					}
				}
				p99, maxSyncCount := r.runOpenLoopPuts(putCount, putCount, load.rate)[putCount*99/100], int(putCount*load.maxSyncsPerPut)
				if syncCount > maxSyncCount || p99 > rounds.Period+4*time.Millisecond {
					r.Fatalf("%d puts took %d syncs and had a p99 of %v, expected at most %d and 12 ms", putCount, syncCount, p99, maxSyncCount)
				}
			})
		})
	}
}

func TestPutsAtThePeakShareDoNotWaitForAlignedRounds(t *testing.T) {
	t.Parallel()
	const putCount = 1500
	runTrial(t, roundOptions, func(r *trial) {
		r.WaitUntilHealthy()
		r.runOpenLoopPuts(0, 2*putCount, 1500)
		if median := r.runOpenLoopPuts(2*putCount, putCount, 1500)[putCount/2]; median > 5*time.Millisecond {
			r.Fatalf("the median is %v, expected at most 5 ms; aligned rounds take 6", median)
		}
	})
}

func TestClockStepsDoNotDelayAlignedRounds(t *testing.T) {
	t.Parallel()
	const putCount = 300
	runTrial(t, roundOptions, func(r *trial) {
		r.WaitUntilHealthy()
		r.runOpenLoopPuts(0, putCount, 600)
		for step := range 4 {
			r.Main.Go(func() {
				r.Sleep(100 * time.Millisecond)
				for _, machine := range r.Machines {
					machine.Process.WallClockOffset = r.drawDuration(200*time.Millisecond) - 100*time.Millisecond
				}
			})
			if worst := slices.Max(r.runOpenLoopPuts((step+1)*putCount, putCount, 600)); worst > 2*rounds.Period {
				r.Fatalf("a put took %v, expected at most %v", worst, 2*rounds.Period)
			}
		}
	})
}

func TestClosedLoopPutsDoNotWaitForAlignedRounds(t *testing.T) {
	t.Parallel()
	const connectionCount, putCount = 4, 750
	runTrial(t, roundOptions, func(r *trial) {
		r.WaitUntilHealthy()
		waitingCount := 0
		sched.RunParallel(r.Main, connectionCount, func(connection int) {
			for index := range putCount {
				if r.timePut(connection*putCount+index, 0) > rounds.Period*3/4 {
					waitingCount++
				}
			}
		})
		if limit := connectionCount * putCount / 100; waitingCount > limit {
			r.Fatalf("%d puts have waited for a round, expected at most %d", waitingCount, limit)
		}
	})
}
