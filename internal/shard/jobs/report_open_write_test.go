package jobs

import (
	"slices"
	"testing"

	"stripeseal/internal/clustermap"
)

func TestOpenWriteWithoutARackLimitLowersTheStopMargin(t *testing.T) {
	nodes := newRackNodes(28, 4)
	for index := range nodes {
		nodes[index].State = clustermap.NodeUp
	}
	// Without the last rack, a full stripe needs four chunks in one of the others.
	earlierNodes := slices.Clone(nodes)
	for index := 24; index < len(nodes); index++ {
		earlierNodes[index].State = clustermap.NodeLost
	}
	analyzer := NewPlacementAnalyzer(nodes, []clustermap.NodeID{1, 2, 3, 4})
	for expected, writeNodes := range map[int][]clustermap.Node{0: nodes, -1: earlierNodes} {
		report := PlacementReport{FutureStopMargin: new(9)}
		if analyzer.addOpenWrite(&report, &clustermap.Map{Nodes: writeNodes}); *report.FutureStopMargin != expected {
			t.Errorf("FutureStopMargin is %d, expected %d", *report.FutureStopMargin, expected)
		}
	}
}
