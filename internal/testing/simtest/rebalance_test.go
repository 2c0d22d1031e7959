package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func (r *trial) uploadSlides(count int) {
	for index := range count {
		r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 100)...))
	}
}

func (r *trial) addMachines(count int) *status.Status {
	for range count {
		r.AddMachine().Start()
	}
	r.WaitForStatus("the added nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == len(r.Machines) })
	r.Sleep(10 * time.Second)
	return r.WaitUntilHealthy()
}

func (r *trial) planRebalance(keepsGeometry bool) *status.RebalancePlan {
	plan, err := status.PlanRebalance(background, r.Main, r.Admin, r.GetStatus(), keepsGeometry)
	r.Require(err)
	return plan
}

func (r *trial) startRebalance(keepsGeometry bool) *status.RebalancePlan {
	plan := r.planRebalance(keepsGeometry)
	_, err := r.Administer(control.AdminRequest{Action: control.StartRebalance, Goal: plan.Goal, PlannedBytes: plan.WrittenBytes})
	r.Require(err)
	return plan
}

// waitForRebalance reads all tiles meanwhile.
func (r *trial) waitForRebalance() *status.Status {
	r.WaitForStatus("the end of the rebalance", 2*time.Minute, func(current *status.Status) bool {
		r.readAll()
		return !current.Settings.Rebalance.IsRequested
	})
	r.Sleep(15 * time.Second)
	return r.WaitUntilHealthy()
}

// getFillRange returns the fill percentages of the emptiest and the fullest node.
func getFillRange(current *status.Status) (lowest, highest float64) {
	var fills []float64
	for _, member := range current.Nodes {
		usedBytes, sizeBytes := member.GetCapacityUsage()
		fills = append(fills, 100*float64(usedBytes)/float64(sizeBytes))
	}
	return slices.Min(fills), slices.Max(fills)
}

func TestRebalanceFollowsItsPlan(t *testing.T) {
	t.Parallel()
	for _, growth := range []struct {
		addedCount, splitTileCount int
		keepsGeometry              bool
	}{{1, 0, false}, {5, 1200, false}, {5, 1200, true}} {
		t.Run(fmt.Sprint(growth), func(t *testing.T) {
			options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.SplitTileCount = int64(growth.splitTileCount) }}
			runScenario(t, options, func(r *trial) {
				r.uploadSlides(30)
				before := r.addMachines(growth.addedCount)
				if size := before.CapacityBytesWritten["rebalance"] + before.CapacityBytesWritten["leveling"]; size > 0 {
					r.Fatalf("%d bytes have moved in a nearly empty cluster without a request", size)
				}
				plan := r.startRebalance(growth.keepsGeometry)
				after := r.waitForRebalance()
				written, expectedStored := after.CapacityBytesWritten["rebalance"], before.StoredBytes+plan.WrittenBytes-plan.FreedBytes
				if written < plan.WrittenBytes*85/100 || written > plan.WrittenBytes*115/100 || after.StoredBytes > expectedStored*105/100 || after.CapacityBytesWritten["repair"] > 0 {
					r.Fatalf("the plan %+v has written %v, and left %d bytes stored", plan.RebalanceEstimate, after.CapacityBytesWritten, after.StoredBytes)
				}
				if isWidened := after.StoredBytes < before.StoredBytes*9/10; isWidened != (growth.addedCount == 5 && !growth.keepsGeometry) {
					r.Fatalf("the stored bytes went from %d to %d", before.StoredBytes, after.StoredBytes)
				}
				if lowest, highest := getFillRange(after); lowest < highest*0.4 {
					r.Fatalf("the nodes are %.2f%% to %.2f%% full", lowest, highest)
				}
				if next := r.planRebalance(growth.keepsGeometry); next.WrittenBytes > plan.WrittenBytes/20 {
					r.Fatalf("after the plan %+v, the next is %+v", plan.RebalanceEstimate, next.RebalanceEstimate)
				}
			})
		})
	}
}

func TestRebalanceCanBeCanceledAndSurvivesPowerLosses(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, IsThrottled: true}, func(r *trial) {
		r.uploadSlides(40)
		r.addMachines(5)
		keepsGeometry := r.drawBool(0.5)
		plan := r.startRebalance(keepsGeometry)
		r.WaitForStatus("progress", time.Minute, func(current *status.Status) bool {
			return current.RebalanceRemainingBytes != nil && *current.RebalanceRemainingBytes < plan.WrittenBytes
		})
		_, err := r.Administer(control.AdminRequest{Action: control.CancelRebalance})
		r.Require(err)
		r.Sleep(10 * time.Second)
		if rest := r.planRebalance(keepsGeometry); rest.WrittenBytes == 0 || rest.WrittenBytes >= plan.WrittenBytes {
			r.Fatalf("after a cancel, %d of %d bytes are left", rest.WrittenBytes, plan.WrittenBytes)
		}
		r.startRebalance(keepsGeometry)
		for range 4 {
			r.waitForStep(5*time.Second, func(step simcluster.Step) bool { return step.Kind == simcluster.StepCapacitySync })
			r.Sleep(r.drawDuration(100 * time.Millisecond))
			r.killAll()
			startIfStopped(r.Machines...)
			r.WaitUntilHealthy()
		}
		r.waitForRebalance()
		if rest := r.planRebalance(keepsGeometry); rest.WrittenBytes > plan.WrittenBytes/20 {
			r.Fatalf("%d of %d bytes are left", rest.WrittenBytes, plan.WrittenBytes)
		}
	})
}

// publicationBlocker fails the requests that make a shard fetch new layouts while isBlocking is set.
type publicationBlocker struct {
	rpc.Transport
	isBlocking *bool
}

func (b publicationBlocker) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if *b.isBlocking && (method == rpc.MethodRefreshLayouts || method == rpc.MethodGetLayouts) {
		return nil, rpc.RemoteError(errInjected.Error())
	}
	return b.Transport.Call(ctx, address, method, timeout, body...)
}

func TestMovedChunksStayUntilEveryShardHasTheirSuccessors(t *testing.T) {
	isBlocking := false
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = 600, publicationBlocker{config.Transport, &isBlocking}
	}}
	runScenario(t, options, func(r *trial) {
		r.uploadSlides(8)
		r.addMachines(10)
		isBlocking = true
		r.startRebalance(true)
		current := r.waitForRebalance()
		r.readAll()
		if r.findChunkProblem(current) == nil {
			r.Fatalf("no replaced chunk is kept")
		}
		isBlocking = false
	})
}

// readStaller holds the range reads of chunks until isReleased.
type readStaller struct {
	rpc.Transport
	scheduler  sched.Scheduler
	isReleased func() bool
}

func (s readStaller) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	const methodRead, methodReadBulk = 65, 66 | rpc.Bulk
	for (method == methodRead || method == methodReadBulk) && !s.isReleased() {
		sched.Sleep(s.scheduler, 10*time.Millisecond)
	}
	return s.Transport.Call(ctx, address, method, timeout, body...)
}

func TestReadFollowsChunksThatMoveUnderIt(t *testing.T) {
	isReleased := true
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.Transport = readStaller{config.Transport, config.Scheduler, func() bool { return isReleased }}
	}}
	runScenario(t, options, func(r *trial) {
		r.uploadSlides(4)
		r.addMachines(10)
		isReleased = false
		r.startRebalance(true)
		r.runParallel(func() { r.readAll() }, func() {
			r.WaitForStatus("all moves", 5*time.Second, func(current *status.Status) bool { return !current.Settings.Rebalance.IsRequested })
			isReleased = true
		})
	})
}

func TestFillLevelsConvergeWithinTheWriteBudget(t *testing.T) {
	t.Parallel()
	for _, growth := range []struct {
		oldCount, addedCount int
		isFunded             bool
	}{{12, 4, true}, {5, 5, false}} {
		t.Run(fmt.Sprint(growth), func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: growth.oldCount, ShardCount: 2, CapacitySize: 6 << 20}, func(r *trial) {
				r.fillTo(70)
				r.addMachines(growth.addedCount)
				r.Sleep(time.Minute)
				current := r.GetStatus()
				lowest, highest := getFillRange(current)
				var failures []error
				if current.CapacityBytesWritten["leveling"] == 0 || current.CapacityBytesWritten["rebalance"] > 0 || current.CapacityAmplification > 1.9 {
					failures = append(failures, fmt.Errorf("%v were written, for an amplification of %.2f", current.CapacityBytesWritten, current.CapacityAmplification))
				}
				if isLevel := highest-lowest <= 20; isLevel != growth.isFunded {
					failures = append(failures, fmt.Errorf("the nodes are %.0f%% to %.0f%% full", lowest, highest))
				}
				r.T.Logf("%.0f%% to %.0f%% full, at %.2fx", lowest, highest, current.CapacityAmplification)
				r.Require(errors.Join(failures...))
			})
		})
	}
}

// rebalanceToAddedNodes leaves the rebalance running during the later faults.
func (n *round) rebalanceToAddedNodes(*simcluster.Machine) {
	goal := clustermap.RebalanceGoal{KeepsGeometry: n.drawBool(0.5), FirstNewNode: clustermap.NodeID(len(n.Machines) + 1)}
	for range min(1+n.random.IntN(3), 12-len(n.Machines)) {
		n.addNode(nil)
	}
	n.Main.Go(func() {
		n.Sleep(n.drawDuration(3 * time.Second))
		if _, err := n.Administer(control.AdminRequest{Action: control.StartRebalance, Goal: goal}); err == nil {
			n.coverage["started a rebalance"]++
		}
	})
}

// The checkpoints do not have the new layouts yet.
func TestLossOfEverySSDDuringARebalanceLosesNoSealedTile(t *testing.T) {
	t.Parallel()
	for _, keepsGeometry := range []bool{true, false} {
		t.Run(fmt.Sprint("keeps-geometry-", keepsGeometry), func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(s *recoveryScenario) {
				s.putTiles(s.newTiles("old", 1500))
				grown := &trial{Cluster: s.Cluster}
				grown.addMachines(7)
				stagedBytes := s.waitForCheckpoints().StagedBytes
				grown.startRebalance(keepsGeometry)
				s.WaitForStatus("the end of the rebalance", time.Minute, func(current *status.Status) bool { return !current.Settings.Rebalance.IsRequested })
				s.Sleep(3 * time.Second)
				loseSSDs(s.Machines)
				s.Sleep(time.Minute)
				s.requireRecovery(true, "Recovered groups")
				s.verifyRecovered(stagedBytes)
			})
		})
	}
}

func TestLevelingUnderFaults(t *testing.T) {
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(candidate fault) bool {
		return !slices.Contains([]string{"crash", "power loss", "pause", "partition", "lossy network", "slow disk"}, candidate.name)
	})
	options := simcluster.Options{NodeCount: 9, CapacitySize: 5 << 20, IsThrottled: true, Configure: func(config *node.Config) { config.SplitTileCount = 1200 }}
	runScenario(t, options, func(r *trial) {
		r.fillTo(66)
		for range 3 {
			r.AddMachine().Start()
		}
		r.runRound(faults, []*caller{{trial: r, process: r.World.NewProcess()}})
		startIfStopped(r.Machines...)
		r.WaitForStatus("chunks on the added nodes", time.Minute, func(current *status.Status) bool {
			lowest, _ := getFillRange(current)
			return current.CapacityBytesWritten["leveling"] > 0 && lowest > 10
		})
	})
}

func (r *trial) fillTo(percent int) {
	for index := 0; clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) < percent; index++ {
		r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 100)...))
		r.Sleep(100 * time.Millisecond)
	}
}

func TestRebalanceSpreadsOldStripesOverNewlyLabeledRacks(t *testing.T) {
	t.Parallel()
	hasRacks := false
	runTrial(t, simcluster.Options{NodeCount: 32, ShardCount: 16, Configure: func(config *node.Config) {
		if config.Location.Rack = ""; hasRacks {
			assignRack(config, 4)
		}
	}}, func(r *trial) {
		r.uploadSlides(10)
		hasRacks = true
		r.killAll()
		startIfStopped(r.Machines...)
		r.Sleep(15 * time.Second)
		if r.WaitUntilHealthy().SurvivesRackLoss {
			r.Fatalf("stripes that were placed without racks survive the loss of one")
		}
		r.startRebalance(false)
		if !r.waitForRebalance().SurvivesRackLoss {
			r.Fatalf("the rebalanced stripes do not survive the loss of a rack")
		}
	})
}
