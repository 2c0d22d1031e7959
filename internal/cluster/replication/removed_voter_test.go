package replication

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// stepUntil polls isReached several times within the latency of the leader's links.
func (c *testCluster) stepUntil(description string, isReached func() bool) {
	c.Helper()
	for deadline := c.world.Now() + 5*time.Second; !isReached(); c.sleepFor(200 * time.Microsecond) {
		if c.world.Now() > deadline {
			c.Fatalf("timed out waiting for %s\n%s", description, c.describeReplicas())
		}
	}
}

// removeVoterAndCrash replaces node 5 by node 6, and crashes nodes 1 and 2. Of the others, only node 5 knows
// that the joint configuration has ended, and it has the longest log.
func (c *testCluster) removeVoterAndCrash() {
	leader, removed := c.nodes[0].host.replicas.get(0), c.nodes[4].host.replicas.get(0)
	survivors := []*testNode{c.nodes[2], c.nodes[3], c.nodes[5]}
	c.network.SetExtraLatency(c.nodes[0].address, 2*time.Millisecond)
	c.changePlacement(0, []clustermap.NodeID{1, 2, 3, 4, 6})
	c.publishMap(c.nodes...)
	c.stepUntil("the proposal to leave the joint configuration", func() bool {
		return leader.table.Load().outgoing != 0 && leader.leader.pendingConfigIndex > leader.commit
	})
	acquireLock(leader.stateLock) // The leader is slow to apply the removal.
	c.stepUntil("its commit", func() bool { return leader.commit >= leader.leader.pendingConfigIndex })
	for _, n := range survivors {
		c.network.BlockLink(c.nodes[0].address, n.address)
	}
	c.main.Go(func() { _ = c.commitProposal(0, newPut(2, 100)) })
	c.stepUntil("a later entry on the removed voter", func() bool {
		return !removed.table.Load().hasVoter(removed.key.id) && removed.log.getLastIndex() > leader.commit
	})
	c.crashNode(c.nodes[0])
	c.crashNode(c.nodes[1])
}

func TestRemovedVoterWithTheLongestLogDoesNotBlockAnElection(t *testing.T) {
	for _, restartedIndexes := range [][]int{nil, {4}, {2, 3, 5}, {2, 3, 4, 5}} {
		for _, options := range []clusterOptions{{groupCount: 1}, oneCodedGroup} {
			options.nodeCount = 6
			runCluster(t, 1, options, func(c *testCluster) {
				c.commitPuts(0, 5, 60_000)
				c.removeVoterAndCrash()
				for _, index := range restartedIndexes {
					c.crashNode(c.nodes[index])
					c.startNode(c.nodes[index])
				}
				c.waitForWrites(5 * time.Second)
				c.readAllPayloads()
				c.network.Heal()
				c.startStoppedNodes()
				c.waitForConvergence()
			})
		}
	}
}
