package replication

import (
	"testing"
	"time"
)

// Propose codes a large payload in the code of its predecessor, before it knows which voters are live.
func TestLargePayloadFollowsAChangeOfCode(t *testing.T) {
	const payloadSize = 3 * maxInlinePayloadSize
	runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
		c.commitPuts(0, 2, payloadSize)
		c.crashNode(c.nodes[1])
		c.sleepFor(time.Second)
		before := c.nodes[0].host.GetJournalUsage().LivePayloads
		c.commitPuts(0, 1, payloadSize)
		if size := c.nodes[0].host.GetJournalUsage().LivePayloads - before; size != payloadSize/2 {
			t.Errorf("the leader stores %d bytes of the payload, expected a 2+2 fragment of %d", size, payloadSize/2)
		}
		c.crashNode(c.nodes[2])
		c.sleepFor(time.Second)
		c.readAllPayloads()
	})
}
