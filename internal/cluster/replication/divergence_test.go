package replication

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// Node 1 has committed puts that the quorum has lost with the old copy of node 3.
func TestReplicasWithLostCommittedEntriesRejoin(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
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
			c.commitPuts(0, int(seed%2)*10+1, 1000)
			returning, histories := c.nodes[0], c.histories
			c.wipeNode(c.nodes[1])
			returning.mayRollBack, c.histories = true, []*groupHistory{lostHistory}
			c.startNode(returning)
			c.histories = histories
			c.waitUntil(time.Minute, func() error {
				if returning.rollbackCount == 0 {
					return errors.New("node 1 has not set its state aside")
				}
				return nil
			})
			c.startStoppedNodes()
			c.waitForConvergence()
		})
	})
}
