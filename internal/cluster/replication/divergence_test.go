package replication

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
)

// startDivergedNode starts node 1 with committed puts that the quorum has lost with the old copy of node 3.
func (c *testCluster) startDivergedNode(laterPutCount int) {
	c.sleepFor(3 * time.Second)
	image, entryCount := c.nodes[2].clone(), len(c.histories[0].digests)
	c.network.Partition([]string{"node1", "node2", "node3"}, []string{"node4", "node5"})
	c.commitPuts(0, 5, 1000)
	// The power fails before the peers have saved the journal position of node 3.
	for _, n := range c.nodes {
		c.crashNode(n)
	}
	lostHistory := c.histories[0]
	c.histories[0] = &groupHistory{digests: slices.Clone(lostHistory.digests[:entryCount])}
	c.network.Heal()
	c.rollBackNode(c.nodes[2], image)
	for _, n := range c.nodes[2:] {
		c.startNode(n)
	}
	c.waitForWrites(time.Minute)
	c.commitPuts(0, laterPutCount, 1000)
	histories := c.histories
	c.wipeNode(c.nodes[1])
	c.histories = []*groupHistory{lostHistory}
	c.startNode(c.nodes[0])
	c.histories = histories
}

// The test cluster fails the test if node 1 sets its state aside.
func TestReplicaWithLostCommittedEntriesKeepsItsState(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
			c.startDivergedNode(int(seed%2)*10 + 1)
			c.sleepFor(time.Minute)
			if c.nodes[0].host.replicas.list()[0].divergedTerm == 0 {
				c.Fatalf("node 1 has not noticed the divergence\n%s", c.describeReplicas())
			}
			c.waitForWrites(time.Minute)
			c.wipeNode(c.nodes[0])
			c.startStoppedNodes()
			c.waitForConvergence()
		})
	})
}

func TestReplicaWithLostCommittedEntriesRejoins(t *testing.T) {
	knownbug.ExpectFailure(t, "after 1m0s", func(t *testing.T) {
		runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
			c.startDivergedNode(11)
			c.startStoppedNodes()
			c.waitForConvergence()
		})
	})
}
