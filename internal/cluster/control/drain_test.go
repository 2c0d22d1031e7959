package control

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

func TestDrainLeavesEnoughNodesWithSpace(t *testing.T) {
	for _, isFileSystemFull := range []bool{false, true} {
		current := newTestState(t, 6, 1, 1)
		if current.Nodes[0].IsFileSystemFull = isFileSystemFull; !isFileSystemFull {
			current.Nodes[0].FillPercent = 95
		}
		current.Nodes[2].State = clustermap.NodeDown
		for id, isAllowed := range map[clustermap.NodeID]bool{1: true, 2: false, 3: true} {
			if _, err := planNodeChange(current, DrainNode, id); (err == nil) != isAllowed {
				t.Errorf("with isFileSystemFull %v, the drain of node %d returned %v", isFileSystemFull, id, err)
			}
		}
	}
}
