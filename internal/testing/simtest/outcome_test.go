package simtest

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

// runInterruptedPuts calls event while the responses to conditional puts are lost, and requires that
// each put then succeeds. One that is applied twice would fail its condition.
func (r *trial) runInterruptedPuts(event func()) {
	r.T.Helper()
	const address = "sender:1"
	sender := r.newCaller(address)
	sender.process = r.Main
	// The second put finds its locality registered, and a fence that the leader accepts.
	for range 2 {
		r.Require(sender.putTiles(background, r.newTile("slide/0", 100)))
	}
	for _, machine := range r.Machines {
		r.Network.BlockLink(machine.Address, address)
	}
	put := func(key string) func() {
		return func() {
			source := r.newTile(key, 100)
			source.Condition = client.Condition{IfAbsent: true}
			r.Require(sender.putTiles(background, source))
		}
	}
	r.runParallel(put("slide/1"), put("slide/z"), func() {
		r.Sleep(50 * time.Millisecond)
		for _, key := range []string{"slide/1", "slide/z"} {
			r.Require(r.observer.headTile(background, key))
		}
		event()
		r.Network.Heal()
	})
}

// restartFromCheckpoints restarts every machine with no log entry left to apply.
func (r *trial) restartFromCheckpoints() {
	r.Sleep(2 * time.Second)
	for _, machine := range r.Machines {
		r.Require(machine.Node.Host.TruncateLog())
	}
	r.killAll()
	startIfStopped(r.Machines...)
}

func TestOutcomeSurvivesTheRestartOfEveryReplica(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.runInterruptedPuts(r.restartFromCheckpoints)
	})
}

func TestOutcomeSurvivesASnapshot(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.TruncationLogSize = 1 }}
	runScenario(t, options, func(r *trial) {
		r.runInterruptedPuts(func() {
			preferred := r.findShard()[0]
			preferred.Destroy()
			preferred.Start()
			r.waitForLeadership(preferred)
		})
	})
}

func TestOutcomeSurvivesASplit(t *testing.T) {
	runScenario(t, simcluster.Options{Configure: func(config *node.Config) { config.SplitTileCount = 20 }}, func(r *trial) {
		r.runInterruptedPuts(func() {
			r.putSmallTiles("slide", 30)
			r.waitForEvent("shard has split")
		})
	})
}

// The result log drops its oldest generation, and a restart must not lose the two that it keeps.
func TestOutcomeSurvivesAfterManyGenerations(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		for range 100 {
			r.Require(r.observer.putTiles(background, r.newTile("other/0", 100)))
			r.Sleep(time.Second)
		}
		r.runInterruptedPuts(r.restartFromCheckpoints)
	})
}

// failTwoMachines returns once both are back.
func (r *trial) failTwoMachines() {
	targets := r.chooseMachines(2)
	if voters := r.findShard(); voters != nil {
		targets = voters[:2]
	}
	for _, target := range targets {
		r.waitForStep(time.Second, func(step simcluster.Step) bool { return step.Machine == target && step.Kind == simcluster.StepSSDSync })
		kind := choose(r.random, "kill", "pause", "destroy")
		r.logEvent("%s %s", kind, target.Address)
		map[string]func(){"kill": target.Kill, "pause": target.Process.Pause, "destroy": target.Destroy}[kind]()
	}
	r.Sleep(r.drawDuration(maxFaultDuration))
	for _, target := range targets {
		target.Process.Resume()
	}
	startIfStopped(targets...)
	r.WaitUntilHealthy()
}

// restartInTurn restarts each machine as soon as the previous one serves.
func (r *trial) restartInTurn() {
	for _, target := range r.chooseMachines(len(r.Machines)) {
		r.logEvent("restart %s", target.Address)
		r.Require(target.Node.Host.TruncateLog())
		target.KillProcess()
		r.Sleep(r.drawDuration(time.Second))
		target.Start()
		r.Sleep(500 * time.Millisecond)
	}
	r.WaitUntilHealthy()
}

// TestTwoFailuresFailNoRequest runs one seed for every eight of TestRandomFaults.
func TestTwoFailuresFailNoRequest(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		options := simcluster.Options{Seed: first + uint64(index), NodeCount: 5 + 2*(index%3), Configure: func(config *node.Config) {
			config.TruncationLogSize, config.SplitTileCount = 2<<10, 100
		}}
		runSubtest(t, fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				load := r.startWorkload()
				for range 4 {
					choose(r.random, r.failTwoMachines, r.failTwoMachines, r.restartInTurn)()
				}
				load.stop()
				if index := slices.IndexFunc(r.operations, hasFailed); index >= 0 {
					r.Fatalf("a request has failed: %v", r.operations[index])
				}
				r.Sleep(maxMessageDelay)
				r.verifyCluster()
			})
		})
	})
}

func hasFailed(operation history.Operation) bool {
	return (operation.Outcome == history.Unknown || operation.Outcome == history.Refused) && !strings.Contains(operation.Error, context.Canceled.Error())
}

// The delete is rejected once. Its second attempt finds the put accepted and not yet applied.
func TestAbandonedPutDoesNotSupersedeALaterDelete(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		const key = "slide/0"
		deleter, writer := r.newCaller("deleter:1"), r.newCaller("writer:1")
		for _, sender := range []*caller{deleter, writer} {
			sender.process = r.Main
			r.Require(sender.putTiles(background, r.newTile(key, 100)))
		}
		r.Network.SetExtraLatency("deleter:1", 10*time.Millisecond)
		r.Network.SetExtraLatency("writer:1", 35*time.Millisecond)
		for _, machine := range r.Machines {
			machine.SSD.InjectDelay(30 * time.Millisecond)
		}
		ctx, cancel := context.WithCancel(background)
		r.World.After(time.Millisecond, cancel)
		_ = writer.putTiles(ctx, r.newTile(key, 100))
		r.Require(deleter.deleteTiles(background, key))
		for _, machine := range r.Machines {
			machine.SSD.ClearFaults()
		}
		if size := r.readAll(); size != 0 {
			r.Fatalf("the abandoned put has replaced the delete")
		}
	})
}

// The resumed leader gives out a fence that is older than all remembered results.
func TestOutcomeIsKnownAtALeaderThatWasPausedForLong(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		sender, paused := r.newCaller("sender:1"), r.findShard()[0]
		sender.process = r.Main
		r.Require(sender.putTiles(background, r.newTile("slide/0", 100)))
		r.isolateMachines(paused)
		paused.Process.Pause()
		for range 100 {
			r.Require(r.observer.putTiles(background, r.newTile("slide/1", 100)))
			r.Sleep(time.Second)
		}
		paused.Process.Resume()
		r.Require(sender.putTiles(background, r.newTile("slide/0", 100)))
		r.Network.Heal()
	})
}

// The resumed client receives a response whose fence is older than all remembered results.
func TestOutcomeIsKnownAtAClientThatWasPausedForLong(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		const address = "sender:1"
		sender := r.newCaller(address)
		r.Require(sender.putTiles(background, r.newTile("slide/0", 100)))
		r.Network.SetExtraLatency(address, 10*time.Millisecond)
		var finished sched.Event
		sender.process.Go(func() {
			r.Require(sender.headTile(background, "slide/0"))
			r.Network.BlockLink(r.findShard()[0].Address, address)
			r.World.After(time.Second, r.Network.Heal)
			r.Require(sender.putTiles(background, r.newTile("slide/0", 100)))
			finished.Set()
		})
		r.Sleep(15 * time.Millisecond)
		sender.process.Pause()
		for range 100 {
			r.Require(r.observer.putTiles(background, r.newTile("slide/1", 100)))
			r.Sleep(time.Second)
		}
		sender.process.Resume()
		finished.Wait(background, r.Main, sched.Forever)
	})
}
