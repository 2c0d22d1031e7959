package jobs

import (
	"fmt"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/segment"
)

// newRackNodes returns nodes of which each rackSize consecutive ones share a rack.
func newRackNodes(count, rackSize int) (nodes []clustermap.Node) {
	for index := range count {
		nodes = append(nodes, clustermap.Node{ID: clustermap.NodeID(index + 1), Rack: fmt.Sprint(index / rackSize)})
	}
	return nodes
}

func newPlacedLayout(parityCount int, ids ...clustermap.NodeID) *segment.Layout {
	layout := &segment.Layout{Geometry: segment.Geometry{DataCount: len(ids) - parityCount, ParityCount: parityCount}}
	for _, id := range ids {
		layout.Chunks = append(layout.Chunks, segment.Chunk{Node: id})
	}
	return layout
}

func TestPlacementReportHasTheWorstSegment(t *testing.T) {
	analyzer, report := NewPlacementAnalyzer(newRackNodes(12, 3), []clustermap.NodeID{1, 4, 7}), PlacementReport{RackMargin: 9, StopMargin: 9}
	for _, test := range []struct {
		layout   *segment.Layout
		expected PlacementReport
	}{
		{newPlacedLayout(3, 1, 2, 5, 8, 10, 13), PlacementReport{RackMargin: 1, StopMargin: 2}},
		{newPlacedLayout(2, 1, 4, 7, 10, 11), PlacementReport{RackMargin: 0, StopMargin: -1}},
		{newPlacedLayout(2, 2, 5, 10, 11, 12), PlacementReport{RackMargin: -1, StopMargin: -1}},
	} {
		if analyzer.addSegment(&report, test.layout); report != test.expected {
			t.Errorf("after %v the report is %+v, expected %+v", test.layout.Chunks, report, test.expected)
		}
	}
}

// BenchmarkPlacementReport times one shard at full scale.
func BenchmarkPlacementReport(b *testing.B) {
	const nodeCount, segmentCount, width = 600, 1665, 19
	nodes, layouts := newRackNodes(nodeCount, 20), make([]*segment.Layout, segmentCount)
	for index := range layouts {
		var ids []clustermap.NodeID
		for position := range width {
			ids = append(ids, clustermap.NodeID(1+(index+31*position)%nodeCount))
		}
		layouts[index] = newPlacedLayout(3, ids...)
	}
	for b.Loop() {
		analyzer, report := NewPlacementAnalyzer(nodes, []clustermap.NodeID{1, 2, 3, 4}), PlacementReport{}
		for _, layout := range layouts {
			analyzer.addSegment(&report, layout)
		}
	}
}
