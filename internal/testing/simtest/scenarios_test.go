package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
)

const scenarioSeedCount = 3

// runScenario runs scenario for a few seeds, and then the checks of verifyCluster. The cluster has
// 7 nodes and one shard, and its scrub and reclaim times are a few seconds.
func runScenario(t *testing.T, options simcluster.Options, scenario func(r *trial)) {
	t.Parallel()
	options.ShardCount = max(options.ShardCount, 1)
	options.Settings = clustermap.Settings{ChunkSize: 128 << 10, RepairDelay: 2 * time.Second, ReclaimTime: 2 * time.Second}
	configure := options.Configure
	options.Configure = func(config *node.Config) {
		if config.ScrubPeriod, config.PayloadCacheSize, config.CacheSize = scrubPeriod, -1, 1; configure != nil {
			configure(config)
		}
	}
	for seed := range uint64(scenarioSeedCount) {
		options.Seed = seed
		runTrial(t, options, func(r *trial) {
			scenario(r)
			for _, ended := range r.backgroundPuts {
				if !ended.Wait(background, r.Main, time.Minute) {
					r.Fatalf("a put of startSeal has not returned within a minute")
				}
			}
			r.verifyCluster()
		})
	}
}

func (r *trial) putSlide(name string, count int) {
	r.T.Helper()
	for batch := range slices.Chunk(r.newSlide(name, count), 32) {
		r.Require(r.observer.putTiles(background, batch...))
	}
}

func (r *trial) waitForEvent(name string) {
	r.T.Helper()
	r.waitUntil(func() error {
		if r.coverage[name] == 0 {
			return fmt.Errorf("the event %q has not occurred", name)
		}
		return nil
	})
}

// startSeal stages more than a stripe, and returns while the leader writes its chunks.
func (r *trial) startSeal(name string) {
	r.T.Helper()
	const minTotalSize = 3*128<<10 + 32<<10
	first, rest := r.newSlide(name, 32), r.newSlide(name+"-rest", 50)
	missingSize := minTotalSize
	for _, source := range slices.Concat(first, rest) {
		missingSize -= len(source.Data)
	}
	if missingSize > 0 {
		rest = append(rest, r.newTile(name+"-rest/filler", max(missingSize, 16)))
	}
	r.Require(r.observer.putTiles(background, first...))
	if r.putUntilCapacityWrite(rest) {
		return
	}
	// The random delay of a seal ends once half a stripe more is staged.
	var margin []client.Tile
	for index := range 12 {
		margin = append(margin, r.newTile(fmt.Sprint(name, "-rest/margin-", index), 16<<10))
	}
	if !r.putUntilCapacityWrite(margin) {
		r.Fatalf("no seal has started")
	}
}

// putUntilCapacityWrite puts tiles in the background, and reports whether a capacity disk is written within a second.
func (r *trial) putUntilCapacityWrite(tiles []client.Tile) bool {
	ended := &sched.Event{}
	r.backgroundPuts = append(r.backgroundPuts, ended)
	r.Main.Go(func() {
		_ = r.observer.putTiles(background, tiles...)
		ended.Set()
	})
	_, isFound := r.waitForStep(time.Second, func(step simcluster.Step) bool { return step.Kind == simcluster.StepCapacityWrite })
	return isFound
}

func TestReturningNodeResurrectsNoTile(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.prepareCompaction()
		r.putSlide("staged", 10)
		absent := r.findShard()[0]
		absent.Kill()
		r.startCompaction()
		r.Require(r.observer.deletePrefix(background, "staged/"))
		r.waitForEvent("finished a job: compaction")
		r.WaitUntilHealthy()
		absent.Start()
		r.Sleep(2 * scrubPeriod)
	})
}

func TestResumedSealerDoesNotMixAttempts(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		sealer := r.findShard()[0]
		r.startSeal("first")
		sealer.Process.Pause()
		r.Sleep(failoverTime)
		r.putSlide("first", 20)
		r.putSlide("second", 100)
		r.WaitForStatus("two segments of the successor", convergenceTimeout, func(current *status.Status) bool { return current.SegmentCount >= 2 })
		sealer.Process.Resume()
		r.readAll()
	})
}

func TestWritesDuringAnInterruptedSealSurvive(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		voters := r.findShard()
		r.startSeal("slide")
		for _, voter := range voters {
			voter.Kill()
			voter.Start()
		}
		r.putSlide("slide", 100)
	})
}

func (r *trial) countChunks() (count int) {
	for _, machine := range r.Machines {
		count += len(r.listChunks(machine))
	}
	return count
}

func TestStartWithoutAnyLeaderRemovesNoChunk(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.prepareCompaction()
		r.Sleep(time.Second)
		expected := r.countChunks()
		r.killAll()
		for _, machine := range r.Machines {
			for _, disk := range machine.GetDisks() {
				attached := disk.Attach(r.Main)
				_, emptyErr := attached.Create("slots-0000000000000001.log", 0)
				_, sparseErr := attached.Create("chunks.tmp", 1<<20)
				r.Require(errors.Join(emptyErr, sparseErr, attached.WriteFile("identity.tmp", []byte("{"))))
			}
		}
		// The shard and the control group are on the first five machines.
		startIfStopped(r.Machines[3:]...)
		r.Sleep(2 * time.Minute)
		if count := r.countChunks(); count != expected || r.GetStatus().ControlLeader != 0 {
			r.Fatalf("%d of %d chunks are left, and the control leader is %d", count, expected, r.GetStatus().ControlLeader)
		}
		startIfStopped(r.Machines...)
	})
}

func TestCompactionOnFullDisksKeepsItsSource(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.prepareCompaction()
		// Only four machines have space, so that every attempt leaves a partial stripe.
		for _, machine := range r.chooseMachines(3) {
			machine.CapacityDisks[0].InjectError(device.OperationWrite, device.ErrNoSpace)
		}
		r.startCompaction()
		r.waitForEvent("background job failed and will be retried: compaction")
		r.readAll()
		for _, machine := range r.Machines {
			machine.CapacityDisks[0].ClearFaults()
		}
		r.waitForEvent("finished a job: compaction")
	})
}

func TestFailedFileCreationLeavesNoPhantomTile(t *testing.T) {
	options := simcluster.Options{Configure: func(config *node.Config) { config.JournalExtentSize = 64 << 10 }}
	runScenario(t, options, func(r *trial) {
		load := r.startWorkload()
		targets := r.findShard()[:4]
		for _, target := range targets {
			target.SSD.InjectError(device.OperationCreate, device.ErrNoSpace)
		}
		r.Sleep(8 * time.Second)
		for _, target := range targets {
			target.SSD.ClearFaults()
		}
		startIfStopped(targets...)
		load.stop()
		r.WaitUntilHealthy()
		r.readAll()
		for _, key := range r.keys {
			r.Require(r.observer.putTiles(background, r.newTile(key, 20)))
		}
	})
}

func TestLostIndexIsRebuiltFromAThinnedHistory(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		const key = "old/12/0_0.jpeg"
		r.prepareCompaction()
		r.Require(r.observer.deleteTiles(background, key))
		r.Require(r.observer.uploadTiles(background, append(r.newSlide("newer", 60), r.newTile(key, 5000))...))
		r.Require(r.observer.deleteTiles(background, key))
		r.startCompaction()
		r.waitForEvent("finished a job: compaction")
		target := r.findShard()[0]
		target.Kill()
		target.Store, r.getState(target).mayWipeSSD = kv.NewMemory(), true
		target.Start()
		r.waitForLeadership(target)
	})
}

func (r *trial) waitForLeadership(machine *simcluster.Machine) {
	r.T.Helper()
	r.waitUntil(func() error {
		if machine.Node == nil || len(machine.Node.Shards.GetReports()) == 0 {
			return fmt.Errorf("%s leads no shard", machine.Address)
		}
		return nil
	})
}

func TestReplacedReplicaServesNoStaleRead(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.putSlide("slide", 80)
		// This client knows only the first leader and the first placement.
		stale := r.newCaller("stale:1")
		stale.process = r.Main
		_, err := stale.getTiles(background, r.keys...)
		r.Require(err)
		absent := r.findShard()[0]
		absent.Kill()
		r.WaitUntilHealthy()
		r.putSlide("slide", 100)
		r.isolateMachines(absent)
		absent.Start()
		for range 20 {
			_, _ = stale.getTiles(background, r.keys...)
			r.Sleep(50 * time.Millisecond)
		}
		r.Network.Heal()
	})
}

func TestWipedMemberDoesNotVoteAsItsFormerSelf(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		voters := r.findShard()
		r.isolateMachines(voters[3:]...)
		r.Sleep(time.Second)
		r.putSlide("slide", 20)
		voters[2].Destroy()
		r.Network.Heal()
		r.isolateMachines(voters[:2]...)
		voters[2].Start()
		r.Sleep(failoverTime)
		if _, err := r.observer.getTiles(background, r.keys...); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("a read without the holders of the last writes returned %v, expected a refusal", err)
		}
		r.Network.Heal()
	})
}

func TestBitRotNeverReachesAReader(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("sealed", 55)...))
		for _, machine := range r.Machines {
			for _, header := range r.listChunks(machine) {
				switch {
				case checkpoint.IsPart(header.ID.Segment):
				case header.ID.Position == 0:
					machine.Kill()
					machine.WipeCapacityDisks()
					machine.Start()
				case header.ID.Position == 3:
					machine.CapacityDisks[0].CorruptBytes(simcluster.CapacityFileName, header.Offset+chunkstore.HeaderSize, int64(header.Length))
				}
			}
		}
		r.readAll()
		r.waitForEvent("found a corrupt chunk")
		r.WaitUntilHealthy()

		staged := r.newTile("staged/0", 3000)
		r.Require(r.observer.putTiles(background, staged))
		// One replica stores the start of a payload, and it need not be the leader.
		corruptedCount := 0
		for _, machine := range r.Machines {
			for _, found := range machine.SSD.FindBytes(staged.Data[:32]) {
				machine.SSD.CorruptBytes(found.Name, found.Offset, 1)
				corruptedCount++
			}
		}
		if corruptedCount != 1 {
			r.Fatalf("the SSDs have the start of the staged tile %d times, expected 1", corruptedCount)
		}
		r.putSlide("staged", 80)
		r.waitForEvent("dropped a corrupt payload")
	})
}

func TestNoMachineIsUsedTwiceAfterGrowthDrainAndRepair(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 6, ShardCount: 4, CapacityDiskCount: 3}, func(r *trial) {
		load := r.startWorkload()
		r.Sleep(2 * time.Second)
		r.AddMachine().Start()
		r.AddMachine().Start()
		r.Sleep(2 * time.Second)
		_, err := r.Administer(control.AdminRequest{Action: control.DrainNode, Node: 1})
		r.Require(err)
		r.Machines[1].Destroy()
		r.WaitUntilHealthy()
		load.stop()
		for _, machine := range r.Machines[2:] {
			for _, report := range machine.Node.Shards.GetReports() {
				if len(slices.Compact(slices.Clone(report.Voters))) != clustermap.VoterCount {
					r.Fatalf("shard %d has the voters %v", report.Shard, report.Voters)
				}
			}
		}
	})
}

func TestRetriedWritesKeepListingsAndReadsInAgreement(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.prepareCompaction()
		load := r.startWorkload()
		// Half of the delayed calls fail at once, so their retry overtakes the first attempt.
		r.Network.SetFaults(simnet.Faults{DelayProbability: 0.1, MaxDelay: 500 * time.Millisecond})
		r.startCompaction()
		r.Sleep(10 * time.Second)
		r.Network.SetFaults(simnet.Faults{})
		load.stop()
		r.waitForEvent("finished a job: compaction")
	})
}

func TestPurgeReachesFormerReplicas(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.putSlide("slide", 20)
		_, err := r.Administer(control.AdminRequest{Action: control.DrainNode, Node: 1})
		r.Require(err)
		r.waitForEvent("destroyed a removed replica")
		r.Require(r.observer.deletePrefix(background, "slide/"))
		r.verifyPurge()
	})
}

func TestPurgeIncludesTheChildOfAConcurrentSplit(t *testing.T) {
	runScenario(t, simcluster.Options{Configure: func(config *node.Config) { config.SplitTileCount = 100 }}, func(r *trial) {
		r.putSlide("slide", 100)
		r.waitForEvent("finished a job: seal")
		r.putSlide("tail", 4)
		// The first split job reserves the child, which is not yet in the client's map.
		if _, isFound := r.waitForStep(convergenceTimeout, func(simcluster.Step) bool { return r.coverage["finished a job: split"] > 0 }); !isFound {
			r.Fatalf("no split has started within %v", convergenceTimeout)
		}
		r.verifyPurge()
	})
}

func TestDelayedPutDoesNotSurviveAPrefixDelete(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		sender := r.newCaller("sender:1")
		sender.process = r.Main
		// The first key's locality is in the catalog, and that of the second is not.
		for _, key := range []string{"study/known/1", "study/new/1"} {
			r.Require(sender.putTiles(background, r.newTile("study/known/0", 100)))
			r.Network.SetExtraLatency("sender:1", time.Second)
			ctx, cancel := context.WithCancel(background)
			r.World.After(100*time.Millisecond, cancel)
			if err := sender.putTiles(ctx, r.newTile(key, 100)); !errors.Is(err, client.ErrUnknownOutcome) {
				r.Fatalf("the delayed put returned %v, expected an unknown outcome", err)
			}
			r.Network.SetExtraLatency("sender:1", 0)
			r.Require(r.observer.deletePrefix(background, "study/"))
			r.Sleep(2 * time.Second)
			if size := r.readAll(); size != 0 {
				r.Fatalf("%q was stored after the prefix delete", key)
			}
		}
	})
}

func TestHealthIncludesTheChildOfASplit(t *testing.T) {
	options := simcluster.Options{NodeCount: 15, Configure: func(config *node.Config) { config.SplitTileCount = 40 }}
	runScenario(t, options, func(r *trial) {
		// These machines have no replica yet. The child is placed on the last five, which have no quorum.
		r.Network.Partition(listAddresses(r.Machines[5:13]), listAddresses(r.Machines[13:]))
		r.Network.Partition(listAddresses(r.Machines[10:11]), listAddresses(r.Machines[11:13]))
		r.putSlide("slide", 50)
		r.Sleep(2 * time.Second)
		if pending, current := r.Machines[0].Node.Agent.GetMap().PendingShards, r.GetStatus(); len(pending) != 1 || current.Health != status.HealthDegraded {
			r.Fatalf("health is %s with the pending shards %v, expected degraded with one", current.Health, pending)
		}
		r.Network.Heal()
	})
}
