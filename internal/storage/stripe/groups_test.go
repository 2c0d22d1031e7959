package stripe

import (
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// placeOldStripes places stripes on the first oldCount nodes.
func placeOldStripes(tested *store, nodes []clustermap.Node, oldCount, stripeCount int) (layouts []*segment.Layout) {
	for index := oldCount; index < len(nodes); index++ {
		nodes[index].State = clustermap.NodeRemoved
	}
	geometry, _ := tested.ChooseGeometry(device.CauseSeal)
	for number := range stripeCount {
		layouts = append(layouts, placeLayout(tested, geometry, number))
	}
	for index := range nodes {
		nodes[index].State = clustermap.NodeUp
	}
	return layouts
}

func applyMoves(groups *Groups, layouts []*segment.Layout, firstNew int) (movedCount int) {
	for _, layout := range layouts {
		for _, move := range groups.PlanMoves(layout, func(id clustermap.NodeID) bool { return int(id) >= firstNew }) {
			layout.Chunks[move.Position].Node = move.Node
			movedCount++
		}
	}
	return movedCount
}

func TestMovesGiveAddedNodesTheirShare(t *testing.T) {
	const stripeCount = 3000
	for _, growth := range []struct{ oldCount, nodeCount, rackCount, newSize int }{
		{5, 6, 1, 1}, {5, 7, 1, 1}, {5, 12, 1, 1}, {12, 13, 1, 1}, {21, 22, 1, 1}, {21, 30, 1, 1}, {24, 48, 8, 1}, {24, 100, 10, 1}, {40, 60, 1, 2}, {300, 600, 15, 1}, {580, 600, 15, 1},
	} {
		t.Run(fmt.Sprint(growth), func(t *testing.T) {
			runSimulation(t, 1, growth.nodeCount, func(cluster *fakeCluster, tested Store) {
				nodes, totalSize := cluster.clusterMap.Nodes, 0.0
				for index := range nodes {
					nodes[index].Rack, nodes[index].CapacityBytes = fmt.Sprint(index%growth.rackCount), 1<<40
					if index >= growth.oldCount {
						nodes[index].CapacityBytes *= int64(growth.newSize)
					}
					totalSize += float64(nodes[index].CapacityBytes)
				}
				layouts := placeOldStripes(tested.(*store), nodes, growth.oldCount, stripeCount)
				if count := applyMoves(NewGroups(nodes[:growth.oldCount]), layouts, len(nodes)+1); count > 0 {
					t.Errorf("%d chunks move without an added node", count)
				}
				chunkCount := float64(stripeCount * layouts[0].GetWidth())
				movedCount := applyMoves(tested.GetGroups(), layouts, growth.oldCount+1)
				fills, newCount := make([]float64, len(nodes)), 0
				for _, layout := range layouts {
					rackCounts := map[string]int{}
					for position, chunk := range layout.Chunks {
						node := &nodes[chunk.Node-1]
						fills[node.ID-1] += totalSize / float64(node.CapacityBytes) / chunkCount
						newCount += min(max(int(node.ID)-growth.oldCount, 0), 1)
						rackCounts[node.Rack]++
						if findPosition(layout, node.ID) != position || growth.rackCount > 1 && rackCounts[node.Rack] > layout.ParityCount {
							t.Fatalf("a stripe has too many chunks on node %d or in its rack: %v", node.ID, layout.Chunks)
						}
					}
				}
				newShare := float64(newCount) / chunkCount / (1 - float64(growth.oldCount<<40)/totalSize)
				repeatedCount := applyMoves(tested.GetGroups(), layouts, growth.oldCount+1) + applyMoves(tested.GetGroups(), layouts, len(nodes)+1)
				t.Logf("moved %.1f%% of the chunks, %.2f for each on a new node, and %d again; new nodes have %.2f of their share, and all %.2f to %.2f",
					100*float64(movedCount)/chunkCount, float64(movedCount)/float64(newCount), repeatedCount, newShare, slices.Min(fills), slices.Max(fills))
				if newShare < 0.85 || newShare > 1.15 || slices.Min(fills) < 0.55 || slices.Max(fills) > 1.45 || 100*repeatedCount > movedCount || 3*movedCount > 4*newCount {
					t.Error("expected 0.85 to 1.15 of their share on new nodes, 0.55 to 1.45 on each, at most 1.33 moves for each chunk there, and under 1% again")
				}
				if len(nodes) == fleetNodeCount {
					if chance := estimateLossChance(layouts, 6); chance > 0.018 {
						t.Errorf("six failures lose a stripe in %.2f%% of the trials", 100*chance)
					}
				}
			})
		})
	}
}
