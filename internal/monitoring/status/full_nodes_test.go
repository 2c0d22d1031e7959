package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
	"stripeseal/internal/testing/knownbug"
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

func TestKnownBugCheckStopApprovesAStopThatFillsASmallDisk(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "checkStop returned <nil>", func(t *testing.T) {
		current, reports := buildHealthyCluster()
		reports[1].Shards[0].Placement = &shard.PlacementReport{FutureStopMargin: new(0)}
		current.Nodes[2].FillPercent = 79
		reports[2].DeviceInfos = append(reports[2].DeviceInfos, DeviceInfo{SizeBytes: 4 << 20, UsedBytes: 4 << 20 * 79 / 100})
		observed := newView(current, testMapVersion, reports)
		if _, err := observed.checkStop(observed.summarize(nil, time.Time{}), []clustermap.NodeID{4}); !errors.Is(err, ErrCannotSeal) {
			t.Errorf("checkStop returned %v, but each seal then needs a node with less than 1 MiB free", err)
		}
	})
}
