package stripe

import (
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// repairCost describes a placement. Its loads are multiples of the mean.
type repairCost struct {
	leastStored, mostStored float64
	// busiestLoad is that of the node which reads and writes the most chunks in a repair, averaged over lost nodes.
	busiestLoad float64
}

// measureRepairCost reads the cheapest chunks that remain of each stripe, as a rebuild does, or without nodes the first.
func measureRepairCost(
	layouts []*segment.Layout, nodes []clustermap.Node, chooseTarget func(layout *segment.Layout, position int) clustermap.NodeID,
) (cost repairCost) {
	const lostCount = 5
	stored := make([]float64, fleetNodeCount)
	for _, layout := range layouts {
		for _, chunk := range layout.Chunks {
			stored[chunk.Node-1] += fleetNodeCount / float64(len(layouts)*layout.GetWidth())
		}
	}
	for lost := clustermap.NodeID(1); lost <= lostCount; lost++ {
		loads, total := make([]float64, fleetNodeCount), 0.0
		groups := NewGroups(slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool { return node.ID == lost }))
		for _, layout := range layouts {
			if position := findPosition(layout, lost); position != anyPosition {
				sources := slices.Delete(listPositions(layout), position, position+1)
				if costs := groups.estimateSharedStripes(layout, []int{position}); costs != nil {
					slices.SortStableFunc(sources, func(a, b int) int { return costs[a] - costs[b] })
				}
				for _, source := range sources[:layout.DataCount] {
					loads[layout.Chunks[source].Node-1]++
				}
				loads[chooseTarget(layout, position)-1]++
				total += float64(layout.DataCount + 1)
			}
		}
		cost.busiestLoad += slices.Max(loads) / (total / (fleetNodeCount - 1)) / lostCount
	}
	cost.leastStored, cost.mostStored = slices.Min(stored), slices.Max(stored)
	return cost
}

// A repair that the disks limit lasts as long as its busiest node works. See journal/decisions/placement-groups.md.
func TestPlacementGroupsSlowARepairByABoundedFactor(t *testing.T) {
	runSimulation(t, 1, fleetNodeCount, func(cluster *fakeCluster, tested Store) {
		nodes, random := cluster.clusterMap.Nodes, rand.New(rand.NewPCG(3, 3))
		layouts := placeFleetStripes(tested.(*store), nodes, *fleetStripeCount)
		for _, layout := range layouts {
			random.Shuffle(len(layout.Chunks), func(a, b int) { layout.Chunks[a], layout.Chunks[b] = layout.Chunks[b], layout.Chunks[a] })
		}
		chooseTarget := func(layout *segment.Layout, position int) clustermap.NodeID {
			lost := &nodes[layout.Chunks[position].Node-1]
			lost.State = clustermap.NodeLost
			defer func() { lost.State = clustermap.NodeUp }()
			return tested.(*store).newPlacement(layout, []int{position}, device.CauseRepair, noRackLimit).assignNodes([]int{position})[0].node.ID
		}
		grouped, unordered := measureRepairCost(layouts, nodes, chooseTarget), measureRepairCost(layouts, nil, chooseTarget)
		for _, layout := range layouts {
			for position, index := range random.Perm(fleetNodeCount)[:layout.GetWidth()] {
				layout.Chunks[position].Node = nodes[index].ID
			}
		}
		scattered := measureRepairCost(layouts, nil, func(*segment.Layout, int) clustermap.NodeID { return nodes[random.IntN(fleetNodeCount)].ID })
		t.Logf("groups: %+.2f; groups with any sources: %+.2f; random: %+.2f", grouped, unordered, scattered)
		if grouped.busiestLoad > 14 {
			t.Error("expected that the busiest node of a repair does at most 14 times the mean")
		}
	})
}
