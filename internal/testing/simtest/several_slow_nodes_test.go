package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// requireDemotions injects a fault into count machines at once. It requires that all are demoted within timeout, and no other.
func (b *balanceTrial) requireDemotions(injected slowFault, count int, timeout time.Duration) {
	var slowIDs, demotedIDs []clustermap.NodeID
	for _, machine := range b.chooseMachines(count) {
		defer injected.inject(b.trial, machine)()
		slowIDs = clustermap.UniteNodes(slowIDs, []clustermap.NodeID{machine.Node.Identity.NodeID})
	}
	for deadline := b.World.Now() + timeout; !slices.Equal(demotedIDs, slowIDs); b.Sleep(100 * time.Millisecond) {
		if b.World.Now() > deadline {
			b.Fatalf("the nodes %v are demoted after %v, expected %v", demotedIDs, timeout, slowIDs)
		}
		demotedIDs = nil
		for _, member := range b.findNewestMap().Nodes {
			if member.IsDemoted() {
				demotedIDs = append(demotedIDs, member.ID)
			}
		}
	}
}

// One node is demoted within 3 s of a slow processor or SSD, and within 8 s of packet loss.
func TestSeveralSlowNodesAreDemotedPromptly(t *testing.T) {
	t.Parallel()
	processor, loss, ssd := slowFaults[0], slowFaults[1], slowFaults[4]
	for _, test := range []struct {
		nodeCount, slowCount int
		injected             slowFault
		timeout              time.Duration
	}{
		{7, 2, processor, 4 * time.Second},
		{10, 2, loss, 8 * time.Second},
		{16, 2, ssd, 4 * time.Second},
		{24, 2, processor, 4 * time.Second},
		{16, 3, loss, 16 * time.Second},
		{20, 4, processor, 12 * time.Second},
	} {
		t.Run(fmt.Sprintf("%s on %d of %d", test.injected.name, test.slowCount, test.nodeCount), func(t *testing.T) {
			t.Parallel()
			runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
				runBalanceTrial(t, seed, test.nodeCount, func(b *balanceTrial) { b.requireDemotions(test.injected, test.slowCount, test.timeout) })
			})
		})
	}
}

func TestSlownessOfAllNodesMovesFewLeaderships(t *testing.T) {
	t.Parallel()
	const nodeCount = 10
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
		runBalanceTrial(t, seed, nodeCount, func(b *balanceTrial) {
			for _, machine := range b.Machines {
				defer b.limitProcessor(machine)()
				b.Sleep(7 * time.Millisecond)
			}
			if result := b.observeFor(30 * time.Second); result.demotedCount > 0 || result.electionCount > leaderShare || result.probeRate > 50 {
				t.Errorf("expected no demotion, at most one share of transfers, and at most 50 probes a second")
			}
		})
	})
}
