package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// killVoterBesideTwoLaggingOnes leaves the only shard's leader with one follower that is caught up. The SSDs of two others hang.
func (r *trial) killVoterBesideTwoLaggingOnes() {
	var leader *simcluster.Machine
	var followers []*simcluster.Machine
	for _, machine := range r.Machines {
		if len(machine.Node.Shards.GetReports()) > 0 {
			leader = machine
		} else {
			followers = append(followers, machine)
		}
	}
	followers[0].SSD.InjectHang(true)
	followers[1].SSD.InjectHang(true)
	r.Require(r.observer.putTiles(background, r.newTile("slide/tile", 100)))
	r.Sleep(time.Second)
	followers[2].Kill()
	for range 5000 {
		if reports := leader.Node.Shards.GetReports(); len(reports) > 0 && reports[0].HealthyVoterCount < clustermap.QuorumSize {
			return
		}
		r.Sleep(time.Millisecond)
	}
	r.Fatalf("%s has not reported a HealthyVoterCount below %d", leader.Address, clustermap.QuorumSize)
}

func TestStatusWaitsForVotersThatCatchUp(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.killVoterBesideTwoLaggingOnes()
		r.Main.Go(func() {
			r.Sleep(300 * time.Millisecond)
			for _, machine := range r.Machines {
				machine.SSD.InjectHang(false)
			}
		})
		if current := r.GetStatus(); current.Health != status.HealthDegraded {
			r.Fatalf("the health after one kill is %s %q, expected degraded", current.Health, current.Problems)
		}
		startIfStopped(r.Machines...)
	})
}

func TestHealthIsUnavailableWhileNoNodeHasALease(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 13, ShardCount: 1}, func(r *trial) {
		current := r.Machines[0].Node.Agent.GetMap()
		voters := clustermap.UniteNodes(current.Control.Nodes[:clustermap.QuorumSize], current.Shards[0].Nodes[:clustermap.QuorumSize])
		for _, machine := range r.Machines {
			if !slices.Contains(voters, machine.Node.Identity.NodeID) {
				machine.Kill()
			}
		}
		r.Sleep(2 * control.LeaseExpiryTime)
		if summary := r.GetStatus(); summary.Health != status.HealthUnavailable || !containsText(summary.Problems, "cannot check for revoked credentials") {
			r.Fatalf("the health is %s %q, expected unavailable with the credential check as a problem", summary.Health, summary.Problems)
		}
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
	})
}

func TestNodesThatNeverStartDoNotEndTheLeases(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(c *simcluster.Cluster) {
		writer := c.Initialize()
		for range 6 {
			added := c.AddMachine()
			added.Start()
			for len(c.Machines[0].Node.Agent.GetMap().Nodes) < len(c.Machines) {
				c.Sleep(100 * time.Microsecond)
			}
			added.Kill()
		}
		c.Sleep(2 * control.LeaseExpiryTime)
		for _, node := range c.Machines[0].Node.Agent.GetMap().Nodes[5:] {
			if node.StorageEpoch != 0 {
				c.Fatalf("node %d has sent a heartbeat, expected none", node.ID)
			}
		}
		c.Require(getError(writer.Put(background, simcluster.Bucket, client.Tile{Key: "slide/tile", Data: []byte("content")})))
	})
}
