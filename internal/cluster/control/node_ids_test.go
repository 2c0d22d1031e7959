package control

import (
	"fmt"
	"strings"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

func TestRemovedNodesDoNotCountTowardsTheNodeLimit(t *testing.T) {
	current := newTestState(t, maxNodeCount, 20, 100)
	newRequest := func(number int) *joinRequest {
		return &joinRequest{Location: Location{Address: fmt.Sprint("new:", number)}, Incarnation: 7}
	}
	// The ring passes the length at which the stride of chooseHome would visit one node only.
	for number := 1; number <= 8; number++ {
		if _, err := planJoin(current, newRequest(number)); err == nil || !strings.Contains(err.Error(), "limit of 2048 nodes") {
			t.Fatalf("a join to a full cluster gave %v", err)
		}
		current = mustApply(t, current)(planNodeChange(current, RemoveNode, clustermap.NodeID(number)))
		current = mustApply(t, current)(planJoin(current, newRequest(number)))
		nodes, homeCounts := buildRing(current.nodeRecords), make([]int, len(current.Nodes)+1)
		for id := range len(current.Nodes) {
			homeCounts[id] = 1
		}
		if home := nodes[nodes.chooseHome(1, 0, homeCounts)].ID; int(home) != maxNodeCount+number {
			t.Fatalf("the home of a new shard is node %d, expected the added node %d", home, maxNodeCount+number)
		}
	}
}
