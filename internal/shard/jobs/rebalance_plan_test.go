package jobs

import (
	"testing"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/segment"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/stripe"
)

func TestStripeIsNotWidenedOntoNearlyFullNodes(t *testing.T) {
	for fillPercent, isWidened := range map[int]bool{89: true, 90: false} {
		current := &clustermap.Map{}
		layout := &segment.Layout{Geometry: segment.Geometry{DataCount: 3, ParityCount: 2}, TileBytes: 1000, ChunkDataSize: 400}
		for id := clustermap.NodeID(1); id <= 10; id++ {
			node := clustermap.Node{ID: id, State: clustermap.NodeUp}
			if id <= 5 {
				node.FillPercent, layout.Chunks = fillPercent, append(layout.Chunks, segment.Chunk{Node: id})
			}
			current.Nodes = append(current.Nodes, node)
		}
		holder := &state.Segment{}
		holder.Layout, holder.LiveBytes = layout, layout.TileBytes
		step := newRebalancePlanner(stripe.NewGroups(current.Nodes), current, &clustermap.RebalanceGoal{FirstNewNode: 6}).planSegment(holder)
		if step.isRewrite() != isWidened {
			t.Errorf("with 5 of 10 nodes %d%% full, the step is %+v", fillPercent, step.estimate)
		}
	}
}
