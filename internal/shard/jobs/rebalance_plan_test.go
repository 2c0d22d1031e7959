package jobs

import (
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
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

// planFirstNodesStripe plans a requested rebalance of a stripe on the first nodes. racks has one letter for each node.
func planFirstNodesStripe(racks string, geometry segment.Geometry, goal clustermap.RebalanceGoal, fullNode clustermap.NodeID) rebalanceStep {
	current, holder := &clustermap.Map{}, &state.Segment{LiveBytes: 1000}
	holder.Layout = &segment.Layout{Geometry: geometry, TileBytes: 1000, ChunkDataSize: 400}
	for index, rack := range racks {
		id := clustermap.NodeID(index + 1)
		current.Nodes = append(current.Nodes, clustermap.Node{ID: id, State: clustermap.NodeUp, IsFileSystemFull: id == fullNode})
		if current.Nodes[index].Rack = string(rack); index < geometry.GetWidth() {
			holder.Layout.Chunks = append(holder.Layout.Chunks, segment.Chunk{Node: id})
		}
	}
	return newRebalancePlanner(stripe.NewGroups(current.Nodes), current, &goal).planSegment(holder)
}

func TestStripeThatIsTooWideForTheRacksIsRewritten(t *testing.T) {
	for racks, isRewritten := range map[string]bool{"abcdabcdab": true, "abcdeabcde": false, "ababababab": false} {
		if step := planFirstNodesStripe(racks, segment.Geometry{DataCount: 7, ParityCount: 2}, clustermap.RebalanceGoal{}, 0); step.isRewrite() != isRewritten {
			t.Errorf("with racks %s, the step is %+v", racks, step.estimate)
		}
	}
}

func TestRebalanceWritesNothingToAFullFileSystem(t *testing.T) {
	const newNode = 6
	geometry := segment.Geometry{DataCount: 3, ParityCount: 2}
	for fullNode, expected := range map[clustermap.NodeID]bool{0: true, newNode: false} {
		step := planFirstNodesStripe("aaabcbc", geometry, clustermap.RebalanceGoal{KeepsGeometry: true, FirstNewNode: newNode}, fullNode)
		if slices.ContainsFunc(step.moves, func(move stripe.ChunkMove) bool { return move.Node == newNode }) != expected {
			t.Errorf("with the full node %d, the moves are %+v", fullNode, step.moves)
		}
	}
}

func TestRackRepairWaitsForAFullFileSystem(t *testing.T) {
	goal := clustermap.RebalanceGoal{KeepsGeometry: true, IsRackRepair: true}
	for fullNode := range clustermap.NodeID(8) {
		if step := planFirstNodesStripe("aaabcbc", segment.Geometry{DataCount: 3, ParityCount: 2}, goal, fullNode); len(step.moves) == 0 {
			t.Errorf("with the full node %d, the repair omits the stripe", fullNode)
		}
	}
}
