package stripe

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// placeStripe returns the geometry and the nodes of the next stripe, without writing it.
func placeStripe(t *testing.T, tested *store) (segment.Geometry, []chunkWrite, error) {
	geometry, err := tested.ChooseGeometry(device.CauseSeal)
	if err != nil {
		return geometry, nil, err
	}
	layout := &segment.Layout{Geometry: geometry, Chunks: make([]segment.Chunk, geometry.GetWidth())}
	destinations, _, release := tested.planPlacement(layout, device.CauseSeal)
	release()
	writes := destinations.assignNodes(listPositions(layout))
	if len(writes) != geometry.GetWidth() {
		t.Fatalf("%v has %d destinations", geometry, len(writes))
	}
	return geometry, writes, nil
}

// countUsableChunks returns the most chunks that stripes of width can put on nodes with capacities.
func countUsableChunks(capacities []int, width int) int {
	for stripeCount := 1; ; stripeCount++ {
		total := 0
		for _, capacity := range capacities {
			total += min(capacity, stripeCount)
		}
		if total < width*stripeCount {
			return width * (stripeCount - 1)
		}
	}
}

// fillCluster places stripes on nodes that hold capacities chunks, until ChooseGeometry refuses.
func fillCluster(t *testing.T, seed uint64, capacities []int, rackCount int) (chunkCount, dataChunkCount int) {
	runSimulation(t, seed, len(capacities), func(cluster *fakeCluster, tested Store) {
		nodes, usedCounts := cluster.clusterMap.Nodes, make([]int, len(capacities))
		for index := range nodes {
			nodes[index].CapacityBytes, nodes[index].Rack = int64(capacities[index])<<21, fmt.Sprint(index%rackCount)
		}
		geometry, writes, err := placeStripe(t, tested.(*store))
		for ; err == nil; geometry, writes, err = placeStripe(t, tested.(*store)) {
			chunkCount += geometry.GetWidth()
			dataChunkCount += geometry.DataCount
			for _, write := range writes {
				index := write.node.ID - 1
				usedCounts[index]++
				// The map has steps of 3 below 90%.
				if percent := 100 * usedCounts[index] / capacities[index]; percent >= 90 || percent >= write.node.FillPercent+3 {
					write.node.FillPercent = percent
				}
			}
		}
		availableCount := countDestinations(nodes, noRackLimit, func(node *clustermap.Node) bool { return node.FillPercent < chunkstore.FullPercent })
		if !errors.Is(err, chunkstore.ErrFull) || availableCount >= 5 {
			t.Errorf("capacities %v: error %v while %d nodes have space", capacities, err, availableCount)
		}
	})
	return chunkCount, dataChunkCount
}

func TestAnyNodeSizesFillTo85Percent(t *testing.T) {
	lowestPercent := 100
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The largest size has at least three nodes; see TestOneOversizeNodeKeepsTheWidth.
		capacities := slices.Repeat([]int{800}, 3+random.IntN(4))
		for range 2 + random.IntN(26) {
			capacities = append(capacities, 800/(1+random.IntN(2+int(seed%12))))
		}
		chunkCount, _ := fillCluster(t, seed, capacities, 1+random.IntN(9))
		percent := 100 * chunkCount / countUsableChunks(capacities, 5)
		if lowestPercent = min(lowestPercent, percent); percent < 85 {
			t.Errorf("seed %d: capacities %v are full at %d%% of what 3+2 can use", seed, capacities, percent)
		}
	}
	t.Logf("the lowest share is %d%%", lowestPercent)
}

func TestEvenNodesKeepTheWidth(t *testing.T) {
	chunkCount, dataChunkCount := fillCluster(t, 1, slices.Repeat([]int{500}, 24), 8)
	if ratio := float64(chunkCount) / float64(dataChunkCount); ratio > 1.195 {
		t.Errorf("wrote %.3f chunks for each data chunk, expected those of 16+3", ratio)
	}
}

// 3+2 would fill more of the large node, and hold fewer tiles.
func TestOneOversizeNodeKeepsTheWidth(t *testing.T) {
	capacities := append(slices.Repeat([]int{200}, 11), 1600)
	_, dataChunkCount := fillCluster(t, 1, capacities, 1)
	if narrowCount := countUsableChunks(capacities, 5) * 3 / 5; dataChunkCount <= narrowCount {
		t.Errorf("stored %d data chunks, expected more than the %d of 3+2", dataChunkCount, narrowCount)
	}
}

func TestSmallRackGetsItsShare(t *testing.T) {
	const stripeCount = 1000
	for _, rackCount := range []int{1, 3, 15} {
		runSimulation(t, 1, 121, func(cluster *fakeCluster, tested Store) {
			for index := range 120 {
				cluster.clusterMap.Nodes[index].Rack = fmt.Sprint(index % rackCount)
			}
			count := 0
			for range stripeCount {
				_, writes, _ := placeStripe(t, tested.(*store))
				if slices.ContainsFunc(writes, func(write chunkWrite) bool { return write.node.ID == 121 }) {
					count++
				}
			}
			if expected := stripeCount * 19 / 121; count < expected*2/3 || count > expected*3/2 {
				t.Errorf("beside %d racks, the only node of a rack has %d chunks, expected about %d", rackCount, count, expected)
			}
		})
	}
}

// The map does not show that these nodes are full, as when their file systems are.
func TestRefusingNodesDoNotMakeTheClusterFull(t *testing.T) {
	for _, availableCount := range []int{5, 8} {
		runSimulation(t, 1, 30, func(cluster *fakeCluster, tested Store) {
			for index := range cluster.nodes[availableCount:] {
				cluster.nodes[index].err = chunkstore.ErrFull
			}
			_, err := tested.Write(chunkstore.SegmentID{}, segment.Geometry{DataCount: 16, ParityCount: 3}, newTiles(1, 3, 100), device.CauseSeal, Paced)
			if !errors.Is(err, ErrTooFewNodes) || errors.Is(err, chunkstore.ErrFull) {
				t.Fatalf("error is %v, expected ErrTooFewNodes alone", err)
			}
			for range 10 {
				sched.Sleep(cluster.scheduler, avoidanceTime)
				if width := cluster.writeSegment(t, tested, newTiles(1, 3, 100)).layout.GetWidth(); width != availableCount {
					t.Fatalf("the stripe has %d chunks, expected %d", width, availableCount)
				}
			}
			for index := range cluster.nodes {
				cluster.nodes[index].err = nil
			}
			sched.Sleep(cluster.scheduler, avoidanceTime)
			for range 10 {
				cluster.writeSegment(t, tested, newTiles(1, 3, 100))
			}
			if geometry, _ := tested.ChooseGeometry(device.CauseSeal); geometry.GetWidth() != 19 {
				t.Errorf("geometry is %v after the nodes have space again, expected 16+3", geometry)
			}
		})
	}
}
