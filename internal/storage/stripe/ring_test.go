package stripe

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const fleetNodeCount = 600

var fleetStripeCount = flag.Int("fleet.stripes", 6000, "number of stripes that TestSixRandomFailuresRarelyLoseAStripe places")

// placeFleetStripes places stripes on 15 racks of 40 nodes, whose fill levels differ by a step of the
// map and keep changing, and of which two are down at a time.
func placeFleetStripes(tested *store, nodes []clustermap.Node, stripeCount int) (layouts []*segment.Layout) {
	random := rand.New(rand.NewPCG(1, 1))
	for number := range stripeCount {
		if number%200 == 0 {
			for index := range nodes {
				nodes[index].Rack, nodes[index].FillPercent, nodes[index].State = fmt.Sprint(index%15), 60+random.IntN(4), clustermap.NodeUp
			}
			nodes[random.IntN(len(nodes))].State = clustermap.NodeDown
			nodes[random.IntN(len(nodes))].State = clustermap.NodeDown
		}
		layouts = append(layouts, placeLayout(tested, segment.Geometry{DataCount: 16, ParityCount: 3}, number))
	}
	return layouts
}

func placeLayout(tested *store, geometry segment.Geometry, number int) *segment.Layout {
	layout := &segment.Layout{Geometry: geometry, Chunks: make([]segment.Chunk, geometry.GetWidth())}
	layout.ID.Shard, layout.ID.Term, layout.ID.Sequence = clustermap.ShardID(1+number%4800), 2, uint64(number/4800)
	destinations, _, release := tested.planPlacement(layout, device.CauseSeal)
	release()
	for _, write := range destinations.assignNodes(listPositions(layout)) {
		layout.Chunks[write.position].Node = write.node.ID
	}
	return layout
}

// estimateLossChance returns the share of random sets of failureCount nodes that have four chunks of a stripe.
func estimateLossChance(layouts []*segment.Layout, failureCount int) float64 {
	const trialCount = 40_000
	stripesByNode := make([][]uint64, fleetNodeCount)
	for index := range stripesByNode {
		stripesByNode[index] = make([]uint64, len(layouts)/64+1)
	}
	for number, layout := range layouts {
		for _, chunk := range layout.Chunks {
			stripesByNode[chunk.Node-1][number/64] |= 1 << (number % 64)
		}
	}
	random, lossCount := rand.New(rand.NewPCG(2, 2)), 0
	for range trialCount {
		failed := random.Perm(fleetNodeCount)[:failureCount]
		for word := range stripesByNode[0] {
			var one, two, three, four uint64
			for _, index := range failed {
				stripes := stripesByNode[index][word]
				one, two, three, four = one|stripes, two|one&stripes, three|two&stripes, four|three&stripes
			}
			if four != 0 {
				lossCount++
				break
			}
		}
	}
	return float64(lossCount) / trialCount
}

// repairNode moves the chunks of a lost node, and returns the nodes that are read and written for that.
func repairNode(tested *store, layouts []*segment.Layout, lost *clustermap.Node) (sources, targets map[clustermap.NodeID]int) {
	lost.State = clustermap.NodeLost
	sources, targets = map[clustermap.NodeID]int{}, map[clustermap.NodeID]int{}
	for _, layout := range layouts {
		if position := findPosition(layout, lost.ID); position != anyPosition {
			for _, chunk := range layout.Chunks {
				sources[chunk.Node]++
			}
			target := tested.newPlacement(layout, []int{position}, device.CauseRepair, noRackLimit).assignNodes([]int{position})[0].node.ID
			layout.Chunks[position].Node = target
			targets[target]++
		}
	}
	delete(sources, lost.ID)
	return sources, targets
}

// The default of 6,000 stripes uses most placement groups. As many random stripes lose data in 6% of the trials.
func TestSixRandomFailuresRarelyLoseAStripe(t *testing.T) {
	runSimulation(t, 1, fleetNodeCount, func(cluster *fakeCluster, tested Store) {
		nodes := cluster.clusterMap.Nodes
		layouts := placeFleetStripes(tested.(*store), nodes, *fleetStripeCount)
		chunkCounts := map[clustermap.NodeID]int{}
		for _, layout := range layouts {
			for _, chunk := range layout.Chunks {
				chunkCounts[chunk.Node]++
			}
		}
		counts, mean := slices.Sorted(maps.Values(chunkCounts)), float64(19*len(layouts))/fleetNodeCount
		least, most := float64(counts[0])/mean, float64(counts[len(counts)-1])/mean
		chance := estimateLossChance(layouts, 6)
		t.Logf("nodes have %.2f to %.2f of the mean; loss by four failures %.2f%%, by six %.2f%%", least, most, 100*estimateLossChance(layouts, 4), 100*chance)
		if len(counts) != fleetNodeCount || least < 0.6 || most > 1.4 || chance > 0.018 {
			t.Error("expected 0.6 to 1.4 of the mean on every node, and at most 1.8% by six failures")
		}

		sources, targets := repairNode(tested.(*store), layouts, &nodes[0])
		for index := 1; index < 24; index++ {
			repairNode(tested.(*store), layouts, &nodes[index])
		}
		chance = estimateLossChance(layouts, 6)
		t.Logf("a repair reads %d nodes and writes %d; loss by six failures after 24 repairs %.2f%%", len(sources), len(targets), 100*chance)
		if len(sources) < 150 || chance > 0.018 {
			t.Error("expected that a repair reads 150 nodes or more, and at most 1.8% by six failures")
		}
	})
}
