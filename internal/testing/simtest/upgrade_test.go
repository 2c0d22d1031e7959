package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

// upgradeSeedPeriod makes every third seed start at feature level 2, and every sixth at level 3.
const upgradeSeedPeriod = 3

func getInitialLevel(seed uint64) clustermap.Level {
	if seed%upgradeSeedPeriod == 0 {
		return clustermap.Level2
	}
	if seed%(2*upgradeSeedPeriod) == 1 {
		return clustermap.Level3
	}
	return clustermap.LatestLevel
}

func (r *trial) finalizeUpgrade() error {
	_, err := r.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.LatestLevel})
	return err
}

// startFinalization raises the level at a random time, and repeats the request while faults prevent it.
func (r *trial) startFinalization() {
	r.Main.Go(func() {
		r.Sleep(r.drawDuration(20 * time.Second))
		for r.finalizeUpgrade() != nil {
			r.coverage["refused a finalization"]++
			r.Sleep(r.drawDuration(2 * time.Second))
		}
		r.logEvent("finalized the upgrade")
		r.coverage["finalized an upgrade"]++
	})
}

// TestFinalizationRacesWithAnEmptyNode replaces a node's SSD at each stage of the finalization.
func TestFinalizationRacesWithAnEmptyNode(t *testing.T) {
	t.Parallel()
	refusalCount := 0
	for seed := range uint64(24) {
		runTrial(t, simcluster.Options{Seed: seed, IsThrottled: true, Settings: clustermap.Settings{Level: clustermap.Level2}}, func(r *trial) {
			if level := r.GetStatus().FeatureLevel; level != clustermap.Level2 {
				r.Fatalf("feature level is %d, expected 2", level)
			}
			r.runParallel(func() {
				r.Sleep(time.Duration(seed) * 200 * time.Microsecond)
				replaced := choose(r.random, r.Machines...)
				replaced.Kill()
				replaced.WipeSSD()
				replaced.Start()
			}, func() {
				for ; r.finalizeUpgrade() != nil; r.Sleep(100 * time.Millisecond) {
					refusalCount++
				}
			})
			r.WaitUntilHealthy()
			r.killAll()
			startIfStopped(r.Machines...)
			r.WaitUntilHealthy()
			for _, machine := range r.Machines {
				if format := machine.Node.Identity.Format; format != clustermap.LatestLevel || !machine.Node.Agent.GetMap().HasLevel(format) {
					r.Fatalf("%s has pinned level %d, and its map has %d", machine.Address, format, machine.Node.Agent.GetMap().Settings.Level)
				}
			}
		})
	}
	if refusalCount == 0 {
		t.Error("no finalization has met the empty node")
	}
}

// A node that had not pinned the level could be rolled back, and meet entries that it cannot read.
func TestEveryNodePinsTheLevelBeforeAnyUsesIt(t *testing.T) {
	const pinMessage = "pinned the feature level; this SSD can no longer be rolled back"
	runTrial(t, simcluster.Options{Seed: 1, IsThrottled: true, Settings: clustermap.Settings{Level: clustermap.Level2}}, func(r *trial) {
		stopped := r.Machines[len(r.Machines)-1]
		stopped.Kill()
		if err := r.finalizeUpgrade(); err == nil || r.coverage[pinMessage] > 0 {
			r.Fatalf("without one node, finalization has error %v and %d nodes have pinned the level", err, r.coverage[pinMessage])
		}
		stopped.Start()
		r.WaitUntilHealthy()
		r.runParallel(func() { r.Require(r.finalizeUpgrade()) }, func() {
			for !slices.ContainsFunc(r.Machines, func(machine *simcluster.Machine) bool {
				return machine.Node.Agent.GetMap().HasLevel(clustermap.Level3)
			}) {
				r.Sleep(10 * time.Microsecond)
			}
			if count := r.coverage[pinMessage]; count != len(r.Machines) {
				r.Fatalf("a node uses level 3, but only %d of %d have pinned it", count, len(r.Machines))
			}
		})
	})
}
