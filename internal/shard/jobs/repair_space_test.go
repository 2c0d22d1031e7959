package jobs

import (
	"maps"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

func TestMovesForARepairTryEverySpareNode(t *testing.T) {
	current := &clustermap.Map{}
	layout := &segment.Layout{Geometry: segment.Geometry{DataCount: 3, ParityCount: 2}}
	for id := clustermap.NodeID(1); id <= 7; id++ {
		current.Nodes = append(current.Nodes, clustermap.Node{ID: id, State: clustermap.NodeUp})
		if id <= 5 {
			layout.Chunks = append(layout.Chunks, segment.Chunk{Node: id})
		}
	}
	planner, selected := newRebalancePlanner(stripe.NewGroups(current.Nodes), current, nil), map[clustermap.NodeID]bool{}
	for random := range uint64(4) {
		move, isFound := planner.findSpareNode(layout, 0, chunkstore.FullPercent, random)
		selected[move.Node] = isFound
	}
	if expected := (map[clustermap.NodeID]bool{6: true, 7: true}); !maps.Equal(selected, expected) {
		t.Fatalf("the selected nodes are %v, expected %v", selected, expected)
	}
}
