package control

import (
	"fmt"
	"testing"
)

// changeRack returns the next state, and the number of nodes that change in it.
func changeRack(t *testing.T, current *state, index int, rack string) (*state, int) {
	changes, record := current.newDelta(), current.nodeRecords[index]
	record.Rack = rack
	changes.setNode(record)
	planRingPositions(current, changes)
	return mustApply(t, current)(changes, nil), len(changes.Nodes)
}

func TestRacksThatAreLabeledInTurnAreInterleavedOnce(t *testing.T) {
	for _, fleet := range []struct{ rackCount, rackSize int }{{5, 4}, {7, 3}, {7, 10}, {15, 40}} {
		nodeCount := fleet.rackCount * fleet.rackSize
		current := newTestState(t, nodeCount, 1, 8)
		for index := range current.nodeRecords {
			current.nodeRecords[index].Rack = ""
		}
		for index := range nodeCount {
			next, changedCount := changeRack(t, current, index, fmt.Sprint(index/fleet.rackSize))
			current = next
			if isLast := index == nodeCount-1; changedCount > 1 != isLast || buildRing(current.nodeRecords).hasCrowdedRack() == isLast {
				t.Fatalf("%+v: label %d has changed %d nodes; expected that only the last interleaves the racks", fleet, index+1, changedCount)
			}
		}
	}
}

func TestNodesThatMoveToOneRackAreSeparated(t *testing.T) {
	current := newTestState(t, 70, 7, 8)
	for _, record := range buildRing(current.nodeRecords)[:3] {
		current, _ = changeRack(t, current, int(record.ID)-1, "new")
	}
	if buildRing(current.nodeRecords).hasCrowdedRack() {
		t.Error("three neighbours are in one rack")
	}
}
