package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"stripeseal/internal/clustermap"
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
