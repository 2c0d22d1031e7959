package jobs

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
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
	// FutureRackMargin is the same for RackMargin.
	FutureRackMargin *int `json:"future_rack_margin,omitempty"`
}

// moveMargin is stripe.PredictMoveMargin and stripe.PredictRackMoveMargin of geometry.
type moveMargin struct {
	geometry               segment.Geometry
	stopMargin, rackMargin int
}

// PlacementAnalyzer computes the margins of a PlacementReport.
type PlacementAnalyzer struct {
	nodes   []clustermap.Node
	stopped []clustermap.NodeID
	racks   state.Racks
	// moveMargins has each geometry that addMoves has seen.
	moveMargins []moveMargin
}

// NewPlacementAnalyzer returns an analyzer that counts the nodes in stopped as failed.
func NewPlacementAnalyzer(nodes []clustermap.Node, stopped []clustermap.NodeID) *PlacementAnalyzer {
	return &PlacementAnalyzer{nodes: nodes, stopped: slices.Compact(slices.Sorted(slices.Values(stopped))), racks: state.NewRacks(nodes)}
}

func (a *PlacementAnalyzer) isStoppedMember(node *clustermap.Node) bool {
	return slices.Contains(a.stopped, node.ID) && node.IsMember()
}

// addOpenWrite accounts for a stripe that was placed under writeMap, and is not committed yet.
func (a *PlacementAnalyzer) addOpenWrite(report *PlacementReport, writeMap *clustermap.Map) {
	*report.FutureStopMargin = min(*report.FutureStopMargin, stripe.PredictMargin(writeMap.Nodes, a.isStoppedMember))
	rackMargin := stripe.PredictRackMargin(writeMap.Nodes)
	for index := range min(len(writeMap.Nodes), len(a.nodes)) {
		if writeMap.Nodes[index].Rack != a.nodes[index].Rack {
			rackMargin = -1 // The rack limit of the write applies to the earlier labels.
		}
	}
	*report.FutureRackMargin = min(*report.FutureRackMargin, rackMargin)
}

// addMoves accounts for a rebalance or leveling of a segment with geometry.
func (a *PlacementAnalyzer) addMoves(report *PlacementReport, geometry segment.Geometry) {
	index := slices.IndexFunc(a.moveMargins, func(margin moveMargin) bool { return margin.geometry == geometry })
	if index < 0 {
		index = len(a.moveMargins)
		a.moveMargins = append(a.moveMargins, moveMargin{
			geometry: geometry, stopMargin: stripe.PredictMoveMargin(a.nodes, geometry, a.isStoppedMember), rackMargin: stripe.PredictRackMoveMargin(a.nodes, geometry),
		})
	}
	*report.FutureStopMargin = min(*report.FutureStopMargin, a.moveMargins[index].stopMargin)
	*report.FutureRackMargin = min(*report.FutureRackMargin, a.moveMargins[index].rackMargin)
}

func (a *PlacementAnalyzer) addSegment(report *PlacementReport, layout *segment.Layout) {
	stoppedCount := 0
	for _, chunk := range layout.Chunks {
		if slices.Contains(a.stopped, chunk.Node) {
			stoppedCount++
		}
	}
	report.RackMargin = min(report.RackMargin, layout.ParityCount-a.racks.CountLargestRack(layout))
	report.StopMargin = min(report.StopMargin, layout.ParityCount-stoppedCount)
}
