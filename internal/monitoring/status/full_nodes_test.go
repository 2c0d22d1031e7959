package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
)

func TestCheckStopCountsOnlyNodesWithSpace(t *testing.T) {
	for _, test := range []struct {
		fillPercent      int
		isFileSystemFull bool
		stopped          clustermap.NodeID
		expected         error
	}{{80, false, 4, nil}, {88, false, 4, ErrCannotSeal}, {95, false, 4, ErrCannotSeal}, {3, true, 4, ErrCannotSeal}, {3, true, 3, nil}} {
		current, reports := buildHealthyCluster()
		current.Nodes[2].FillPercent, current.Nodes[2].IsFileSystemFull = test.fillPercent, test.isFileSystemFull
		reports[1].Shards[0].Placement = &shard.PlacementReport{FutureStopMargin: new(0)}
		observed := newView(current, testMapVersion, reports)
		summary := observed.summarize(nil, time.Time{})
		if _, err := observed.checkStop(summary, []clustermap.NodeID{test.stopped}); !errors.Is(err, test.expected) {
			t.Errorf("%+v: checkStop returned %v", test, err)
		}
		if strings.Contains(strings.Join(summary.Warnings, ""), "capacity disks are full on node 3") != test.isFileSystemFull {
			t.Errorf("%+v: the warnings are %q", test, summary.Warnings)
		}
	}
}

func buildFilledNodes(fillPercents ...int) (nodes []clustermap.Node) {
	for index, fillPercent := range fillPercents {
		nodes = append(nodes, clustermap.Node{ID: clustermap.NodeID(index + 1), State: clustermap.NodeUp, Incarnation: 1, StorageEpoch: 1, FillPercent: fillPercent})
	}
	return nodes
}

func TestAddedNodeKeepsAStopApproved(t *testing.T) {
	nodes := buildFilledNodes(87, 87, 87, 87, 87, 87, 87, 0, 0, 0, 0, 0, 0, 0)
	for nodeCount := 9; nodeCount <= len(nodes); nodeCount++ {
		if err := checkSealSpace(nodes[:nodeCount], []clustermap.NodeID{8, 9}); err != nil {
			t.Errorf("with %d nodes, checkSealSpace returned %v", nodeCount, err)
		}
	}
}

func TestCheckStopRefusesAStopThatWouldFillASmallDisk(t *testing.T) {
	for _, test := range []struct {
		smallBytes, otherBytes int64
		stopped                clustermap.NodeID
		expected               error
	}{{4 << 20, 1 << 30, 4, ErrCannotSeal}, {4 << 20, 1 << 30, 3, nil}, {1 << 30, 1 << 30, 4, nil}, {2 << 40, 100 << 40, 4, nil}} {
		current, reports := buildHealthyCluster()
		reports[1].Shards[0].Placement = &shard.PlacementReport{FutureStopMargin: new(0)}
		for index := range current.Nodes {
			current.Nodes[index].CapacityBytes = test.otherBytes
		}
		current.Nodes[2].FillPercent, current.Nodes[2].CapacityBytes = 79, test.smallBytes
		observed := newView(current, testMapVersion, reports)
		if _, err := observed.checkStop(observed.summarize(nil, time.Time{}), []clustermap.NodeID{test.stopped}); !errors.Is(err, test.expected) {
			t.Errorf("%+v: checkStop returned %v", test, err)
		}
	}
}

// Racks of three nodes take two chunks each, so every stripe needs a node of the last rack.
func TestCheckStopKeepsANodeWithSpaceInEachNeededRack(t *testing.T) {
	nodes := buildFilledNodes(make([]int, 8)...)
	for index, rack := range "aaabbbcc" {
		nodes[index].Rack, nodes[index].CapacityBytes = string(rack), 1<<30
	}
	nodes[7].IsFileSystemFull = true
	for stopped, expected := range map[clustermap.NodeID]error{1: nil, 7: ErrCannotSeal, 8: nil} {
		if err := checkSealSpace(nodes, []clustermap.NodeID{stopped}); !errors.Is(err, expected) {
			t.Errorf("without node %d, checkSealSpace returned %v, expected %v", stopped, err, expected)
		}
	}
}
