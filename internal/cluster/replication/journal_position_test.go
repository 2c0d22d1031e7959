package replication

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/journal"
)

func TestOldCopyThatHasPassedItsSequenceIsDetectedWithoutItsBootHistory(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		n := c.nodes[1]
		image := n.clone()
		c.commitPuts(0, 5, 1000)
		c.sleepFor(3 * time.Second)
		c.rollBackNode(n, image)
		c.network.Partition([]string{"node2"}, []string{"node1", "node3", "node4", "node5"})
		c.startNode(n)
		c.sleepFor(time.Second)
		c.runOn(n, func(sched.Scheduler) {
			for range 200 {
				n.host.journal.Append(journal.Record{Log: emptyRecord})
			}
		})
		c.sleepFor(time.Second)
		c.crashNode(n)
		n.disk.CorruptBytes(bootFileName, 7, 1)
		// A leader that still knows what the node has acknowledged would detect the copy too.
		for _, other := range c.nodes {
			c.crashNode(other)
		}
		c.network.Heal()
		for _, other := range c.nodes {
			c.startNode(other)
		}
		c.sleepFor(time.Second)
		if n.rollbackCount != 1 {
			t.Fatalf("the node reported %d rollbacks; expected 1", n.rollbackCount)
		}
	})
}
