package replication

import (
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

func TestEraseIsNotConfirmedByAnotherNodeAtTheAddress(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 7, groupCount: 1}, func(c *testCluster) {
		leader := c.findLeader(0)
		changed := *leader.knownMap
		changed.Nodes = slices.Clone(changed.Nodes)
		changed.Nodes[5].State, changed.Nodes[6].State, changed.Nodes[6].Address = clustermap.NodeUp, clustermap.NodeUp, changed.Nodes[5].Address
		leader.knownMap = &changed
		c.runOn(leader, func(sched.Scheduler) {
			pending := leader.getMachine(0).replica.Erase(1, kv.Span{Start: []byte("s"), End: []byte("t")}, nil)
			if !slices.Equal(pending, []clustermap.NodeID{7}) {
				c.Fatalf("the pending nodes are %v, expected node 7", pending)
			}
		})
	})
}
