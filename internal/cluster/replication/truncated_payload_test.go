package replication

import (
	"testing"
	"time"

	"stripeseal/internal/storage/kv"
)

// The new leader's log stays shorter than the index of the truncated entry.
func TestEraseRemovesThePayloadOfATruncatedEntry(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		deposed := c.nodes[0]
		c.network.Isolate(deposed.address)
		m := deposed.getMachine(0)
		var secret Proposal
		for id := range uint64(20) {
			secret = newPut(77+id, 1000)
			if _, err := m.replica.Propose(m.term, secret); err != nil {
				t.Fatal(err)
			}
		}
		c.sleepFor(2 * time.Second)
		if c.countNodesWithBytes(secret.Payload[0]) != 1 {
			t.Fatal("the isolated leader has not stored the payload")
		}
		c.network.Heal()
		c.sleepFor(3 * time.Second)
		leader := c.findLeader(0)
		pending := leader.getMachine(0).replica.Erase(leader.host.replicas.get(0).commit, kv.Span{Start: []byte("t"), End: []byte("u")}, nil)
		if count := c.countNodesWithBytes(secret.Payload[0]); count > 0 || len(pending) > 0 {
			t.Errorf("%d copies of the payload remain, and nodes %v are pending", count, pending)
		}
	})
}
