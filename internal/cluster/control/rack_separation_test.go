package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

// applySeparation returns the next state and the number of moved nodes, and requires that the result is final.
func applySeparation(t *testing.T, current *state) (*state, int) {
	t.Helper()
	changes := new(rackSeparator).planPositions(current)
	current = mustApply(t, current)(changes, nil)
	if !new(rackSeparator).planPositions(current).isEmpty() {
		t.Fatal("a second separation moves nodes again")
	}
	return current, len(changes.Nodes)
}

func TestReplacedMachinesLeaveNoCrowdedRack(t *testing.T) {
	const nodeCount, maxMovedCount = 35, 4
	for seed := range uint64(50) {
		current := newTestState(t, nodeCount, 7, 8)
		for step, index := range rand.New(rand.NewPCG(seed, 0)).Perm(nodeCount) {
			location := Location{Address: formatAddress(nodeCount + step), Rack: current.Nodes[index].Rack}
			current = mustApply(t, current)(planJoin(current, &joinRequest{Location: location, Incarnation: uint64(1000 + step)}))
			current = mustApply(t, current)(planNodeChange(current, RemoveNode, clustermap.NodeID(index+1)))
			var movedCount int
			if current, movedCount = applySeparation(t, current); movedCount > maxMovedCount || buildRing(current.nodeRecords).hasCrowdedRack() {
				t.Fatalf("seed %d, step %d: %d nodes have moved, and the racks are %v", seed, step, movedCount, buildRing(listMembers(current)).listRacks())
			}
		}
	}
}

func TestAnyOrderOfSufficientRacksIsSeparated(t *testing.T) {
	for _, sizes := range [][]int{{2, 2, 2}, {3, 3, 2}, {3, 3, 2, 2}, {4, 1, 1, 1, 1, 1, 1}, {4, 4, 2}, {5, 5, 5}, {8, 7, 6}, {12, 6, 6, 3, 3}, {40, 40, 40}} {
		var racks []string
		for rack, size := range sizes {
			for range size {
				racks = append(racks, fmt.Sprint(rack))
			}
		}
		for seed := range uint64(20) {
			current := newTestState(t, len(racks), 1, 1)
			for index, rackIndex := range rand.New(rand.NewPCG(seed, 0)).Perm(len(racks)) {
				current.nodeRecords[index].Rack = racks[rackIndex]
			}
			if current, _ = applySeparation(t, current); buildRing(current.nodeRecords).hasCrowdedRack() {
				t.Errorf("sizes %v, seed %d: the racks are %v", sizes, seed, buildRing(current.nodeRecords).listRacks())
			}
		}
	}
}

func TestTooFewRacksMoveNoNode(t *testing.T) {
	if _, movedCount := applySeparation(t, newTestState(t, 12, 2, 1)); movedCount != 0 {
		t.Errorf("%d nodes of two racks have moved, expected 0", movedCount)
	}
}

// Swaps often stop at a local minimum if a rack has the largest separable size, as in racks of 5, 3, 3 and 2.
func TestRacksOfTheLargestSeparableSizeAreSeparated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for nodeCount := clustermap.VoterCount + 1; nodeCount <= 40; nodeCount++ {
		maxSize := nodeCount * maxRackVoterCount / clustermap.VoterCount
		for range 30 {
			var racks []string
			for size := maxSize; len(racks) < nodeCount; size = 1 + random.IntN(maxSize) {
				racks = append(racks, slices.Repeat([]string{fmt.Sprint(random.Uint64())}, size)...)
			}
			current := newTestState(t, nodeCount, 1, 1)
			for index, rackIndex := range random.Perm(nodeCount) {
				current.nodeRecords[index].Rack = racks[rackIndex]
			}
			reordered := listMembers(current)
			assignSeparatedPositions(reordered)
			current, _ = applySeparation(t, current)
			for _, nodes := range []ring{buildRing(current.nodeRecords), buildRing(reordered)} {
				if nodes.hasCrowdedRack() {
					t.Fatalf("%d nodes: the racks are %v", nodeCount, nodes.listRacks())
				}
			}
		}
	}
}

// A node that was lost or draining during a reorder can return with the position of another.
func TestNodesWithEqualPositionsAreSeparated(t *testing.T) {
	for seed := range uint64(100) {
		current := newTestState(t, 12, 3, 1)
		for index, position := range rand.New(rand.NewPCG(seed, 0)).Perm(len(current.Nodes)) {
			current.nodeRecords[index].RingPosition = uint64(max(position, 1))
		}
		if current, _ = applySeparation(t, current); buildRing(current.nodeRecords).hasCrowdedRack() {
			t.Fatalf("seed %d: the racks are %v", seed, buildRing(current.nodeRecords).listRacks())
		}
	}
}

func TestMovesKeepTheRackLimit(t *testing.T) {
	for homeOffset := range 12 {
		current := newTestState(t, 12, 3, 12)
		for id := 1; id < len(current.shardRecords); id++ {
			current.shardRecords[id].Home = clustermap.NodeID(1 + (id+homeOffset)%len(current.Nodes))
		}
		for range clustermap.VoterCount {
			current = mustApply(t, current)(planPlacement(current, reportSettled(current), newLoadSurvey(current)), nil)
			for _, record := range current.shardRecords {
				if count := current.CountLargestRack(record.Nodes); count > maxRackVoterCount {
					t.Fatalf("home offset %d: shard %d has %d voters in one rack", homeOffset, record.ID, count)
				}
			}
		}
		if _, movedCount := converge(t, current); movedCount > 0 {
			t.Fatalf("home offset %d: %d replicas have not moved after %d steps", homeOffset, movedCount, clustermap.VoterCount)
		}
	}
}
