package jobs

import (
	"slices"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
)

// PlacementReport is what the placement of a shard's segments allows, if all their chunks are
// present. A margin is the fewest parity chunks that a segment has left, and is negative if a segment
// is unreadable.
type PlacementReport struct {
	// RackMargin is the margin without the worst rack.
	RackMargin int `json:"rack_margin"`
	// StopMargin is the margin without the stopped nodes of the request.
	StopMargin int `json:"stop_margin"`
	// FutureStopMargin is the least StopMargin that moves and open writes can cause. It is nil in the report of an earlier release.
	FutureStopMargin *int `json:"future_stop_margin,omitempty"`
}

// PlacementAnalyzer has tables by node ID, so that a segment costs no hashing.
type PlacementAnalyzer struct {
	nodes       []clustermap.Node
	isStopped   []bool
	rackIndexes []int
	// rackCounts is all zeros between calls.
	rackCounts []int
	// moveMargins caches stripe.PredictMoveMargin. It is nil if no node is stopped.
	moveMargins map[segment.Geometry]int
}

// NewPlacementAnalyzer returns an analyzer that counts the nodes in stopped as failed.
func NewPlacementAnalyzer(nodes []clustermap.Node, stopped []clustermap.NodeID) *PlacementAnalyzer {
	a := &PlacementAnalyzer{nodes: nodes, isStopped: make([]bool, 1+len(nodes)), rackIndexes: make([]int, 1+len(nodes)), rackCounts: make([]int, 1+len(nodes))}
	if len(stopped) > 0 {
		a.moveMargins = map[segment.Geometry]int{}
	}
	indexes := map[string]int{}
	for index := range nodes {
		node := &nodes[index]
		if indexes[node.Rack] == 0 {
			indexes[node.Rack] = 1 + len(indexes)
		}
		a.isStopped[node.ID], a.rackIndexes[node.ID] = slices.Contains(stopped, node.ID), indexes[node.Rack]
	}
	return a
}

func (a *PlacementAnalyzer) isStoppedMember(node *clustermap.Node) bool {
	return int(node.ID) < len(a.isStopped) && a.isStopped[node.ID] && node.IsMember()
}

// addOpenWrite accounts for a stripe that was placed under writeMap, and is not committed yet.
func (a *PlacementAnalyzer) addOpenWrite(report *PlacementReport, writeMap *clustermap.Map) {
	if a.moveMargins != nil {
		*report.FutureStopMargin = min(*report.FutureStopMargin, stripe.PredictMargin(writeMap.Nodes, a.isStoppedMember))
	}
}

// addMoves accounts for a rebalance or leveling of a segment with geometry.
func (a *PlacementAnalyzer) addMoves(report *PlacementReport, geometry segment.Geometry) {
	if a.moveMargins == nil {
		return
	}
	margin, isKnown := a.moveMargins[geometry]
	if !isKnown {
		margin = stripe.PredictMoveMargin(a.nodes, geometry, a.isStoppedMember)
		a.moveMargins[geometry] = margin
	}
	*report.FutureStopMargin = min(*report.FutureStopMargin, margin)
}

func (a *PlacementAnalyzer) addSegment(report *PlacementReport, layout *segment.Layout) {
	// A node that is newer than the map has entry 0. Its chunk is not verified, so the health is not ok.
	getEntry := func(chunk segment.Chunk) clustermap.NodeID {
		if int(chunk.Node) >= len(a.isStopped) {
			return 0
		}
		return chunk.Node
	}
	stoppedCount, maxRackCount := 0, 0
	for _, chunk := range layout.Chunks {
		id := getEntry(chunk)
		if a.isStopped[id] {
			stoppedCount++
		}
		a.rackCounts[a.rackIndexes[id]]++
		maxRackCount = max(maxRackCount, a.rackCounts[a.rackIndexes[id]])
	}
	for _, chunk := range layout.Chunks {
		a.rackCounts[a.rackIndexes[getEntry(chunk)]] = 0
	}
	report.RackMargin = min(report.RackMargin, layout.ParityCount-maxRackCount)
	report.StopMargin = min(report.StopMargin, layout.ParityCount-stoppedCount)
}
