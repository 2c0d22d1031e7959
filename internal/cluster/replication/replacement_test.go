package replication

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

func TestLostFragmentsGoToTheReplacements(t *testing.T) {
	const payloadSize, putCount = 60_000, 50
	for _, isReplaced := range []bool{true, false} {
		options := oneCodedGroup
		options.nodeCount = 7
		runCluster(t, 1, options, func(c *testCluster) {
			next := *c.currentMap
			next.Version++
			next.Nodes = slices.Clone(next.Nodes)
			for index := range next.Nodes {
				next.Nodes[index].State = clustermap.NodeUp
			}
			c.currentMap = &next
			c.publishMap(c.nodes...)
			c.commitPuts(0, putCount, payloadSize)
			c.crashNode(c.nodes[1])
			c.crashNode(c.nodes[2])
			// The control group declares a node lost a few seconds after its leaders' repair delay.
			c.sleepFor(next.Settings.RepairDelay + 4*time.Second)
			expected := int64(3 * payloadSize)
			if isReplaced {
				c.changePlacement(0, []clustermap.NodeID{1, 4, 5, 6, 7})
				c.publishMap(c.nodes...)
				expected = 5 * payloadSize / 3
				c.sleepFor(5 * time.Second)
			} else {
				c.sleepFor(replacementTimeout)
			}
			var stored int64
			for _, n := range c.nodes {
				if n.host != nil {
					stored += n.host.GetJournalUsage().LivePayloads
				}
			}
			if copies := c.getAverageCopies(); stored != expected*putCount || copies != 3 {
				t.Errorf("replaced: %v: %d bytes for each payload and %.2f copies; expected %d and 3", isReplaced, stored/putCount, copies, expected)
			}
		})
	}
}
