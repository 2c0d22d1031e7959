package jobs

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// maxDestinationFillPercent is the fill level from which no chunk is moved to a node.
const maxDestinationFillPercent = 90

// RebalanceEstimate is the work of a rebalance. Its bytes are those of capacity disks.
type RebalanceEstimate struct {
	WidenedSegmentCount int   `json:"widened_segment_count"`
	MovedSegmentCount   int   `json:"moved_segment_count"`
	ReadBytes           int64 `json:"read_bytes"`
	WrittenBytes        int64 `json:"written_bytes"`
	FreedBytes          int64 `json:"freed_bytes"`
}

// Add adds other to the estimate.
func (e *RebalanceEstimate) Add(other RebalanceEstimate) {
	e.WidenedSegmentCount += other.WidenedSegmentCount
	e.MovedSegmentCount += other.MovedSegmentCount
	e.ReadBytes += other.ReadBytes
	e.WrittenBytes += other.WrittenBytes
	e.FreedBytes += other.FreedBytes
}

// rebalanceStep is the work on one segment: a rewrite, or moves of its chunks. The zero value is none.
type rebalanceStep struct {
	id       chunkstore.SegmentID
	locality tile.RoutingKey
	moves    []stripe.ChunkMove
	estimate RebalanceEstimate
}

func (s rebalanceStep) isRewrite() bool { return s.estimate.WidenedSegmentCount > 0 }

// rebalancePlanner decides what happens to each segment. It does no I/O.
type rebalancePlanner struct {
	groups     *stripe.Groups
	clusterMap *clustermap.Map
	analyzer   *PlacementAnalyzer
	// goal is nil for leveling, which only moves chunks, and only to emptier nodes.
	goal            *clustermap.RebalanceGoal
	meanFillPercent int
	// mayWiden means that goal asks for it, and that enough nodes have space for a wide stripe.
	mayWiden bool
	// hasRackLimit means that a new stripe survives the loss of any rack.
	hasRackLimit bool
}

func newRebalancePlanner(groups *stripe.Groups, clusterMap *clustermap.Map, goal *clustermap.RebalanceGoal) rebalancePlanner {
	return rebalancePlanner{
		groups: groups, clusterMap: clusterMap, goal: goal, meanFillPercent: clustermap.GetFillPercent(clusterMap.Nodes),
		analyzer: NewPlacementAnalyzer(clusterMap.Nodes, nil), hasRackLimit: stripe.PredictRackMargin(clusterMap.Nodes) >= 0,
		mayWiden: goal != nil && !goal.KeepsGeometry && stripe.CountWideningDestinations(clusterMap.Nodes) >= groups.Geometry.GetWidth(),
	}
}

// getFillPercent counts a node that is newer than the map as full.
func (p rebalancePlanner) getFillPercent(id clustermap.NodeID) int {
	if node := p.clusterMap.GetNode(id); node != nil {
		return node.FillPercent
	}
	return 100
}

func (p rebalancePlanner) isNew(id clustermap.NodeID) bool {
	if p.goal == nil {
		return p.getFillPercent(id) <= p.meanFillPercent-clustermap.LevelingGap/2
	}
	return p.goal.FirstNewNode != 0 && id >= p.goal.FirstNewNode
}

// planSegment leaves the chunks of a shared segment to the shard that sealed it. A rewrite is the work of
// every shard that has live tiles in it.
func (p rebalancePlanner) planSegment(holder *state.Segment) rebalanceStep {
	layout := holder.Layout
	// The parts of a checkpoint and listing tables have few data chunks on purpose.
	hasTiles := !checkpoint.IsPart(layout.ID) && !layout.ID.IsListingTable()
	isNarrow := p.groups.IsNarrow(layout) && (hasTiles || layout.ParityCount < p.groups.Geometry.ParityCount)
	if p.mayWiden && (isNarrow || p.isTooWideForRacks(layout)) {
		if holder.LiveBytes == 0 {
			return rebalanceStep{}
		}
		contentBytes := int64(holder.LiveBytes) * int64(layout.GetDirectoryOffset()+layout.DirectorySize) / int64(layout.TileBytes)
		return rebalanceStep{id: layout.ID, estimate: RebalanceEstimate{
			WidenedSegmentCount: 1, ReadBytes: contentBytes, FreedBytes: int64(holder.GetAttributedPart(layout.GetStoredBytes())),
			WrittenBytes: contentBytes * int64(p.groups.Geometry.GetWidth()) / int64(p.groups.Geometry.DataCount),
		}}
	}
	if holder.OwnerShard != 0 || !holder.IsReferenced() {
		return rebalanceStep{}
	}
	moves := p.chooseMoves(layout)
	if len(moves) == 0 || p.goal != nil && p.goal.IsRackRepair && (p.survivesRackLoss(layout, nil) || !p.survivesRackLoss(layout, moves)) {
		return rebalanceStep{}
	}
	size := int64(len(moves) * (layout.ChunkDataSize + chunkstore.HeaderSize))
	return rebalanceStep{id: layout.ID, moves: moves, estimate: RebalanceEstimate{MovedSegmentCount: 1, ReadBytes: size, WrittenBytes: size, FreedBytes: size}}
}

// isTooWideForRacks reports whether a stripe from before the cluster shrank lacks the rack redundancy of a new one.
func (p rebalancePlanner) isTooWideForRacks(layout *segment.Layout) bool {
	return p.hasRackLimit && layout.GetWidth() > p.groups.Geometry.GetWidth() && !p.survivesRackLoss(layout, nil)
}

// survivesRackLoss reports whether no rack has over the parity count of a stripe's chunks after moves.
func (p rebalancePlanner) survivesRackLoss(layout *segment.Layout, moves []stripe.ChunkMove) bool {
	moved, report := *layout, PlacementReport{}
	moved.Chunks = slices.Clone(layout.Chunks)
	for _, move := range moves {
		moved.Chunks[move.Position].Node = move.Node
	}
	p.analyzer.addSegment(&report, &moved)
	return report.RackMargin >= 0
}

// chooseMoves lets leveling also shift a stripe along its ring, because groups alone leave some nodes fuller by chance.
func (p rebalancePlanner) chooseMoves(layout *segment.Layout) []stripe.ChunkMove {
	if moves := p.groups.PlanMoves(layout, p.isNew); p.isWorthwhile(layout, moves) {
		return moves
	}
	if p.goal != nil {
		return nil
	}
	for _, moves := range p.groups.ListShifts(layout) {
		if p.isWorthwhile(layout, moves) {
			return moves
		}
	}
	return nil
}

func (p rebalancePlanner) isWorthwhile(layout *segment.Layout, moves []stripe.ChunkMove) bool {
	// A rack repair is requested only once, so it retries until a file system has space.
	fillDifference, isRackRepair := 0, p.goal != nil && p.goal.IsRackRepair
	for _, move := range moves {
		if p.getFillPercent(move.Node) >= maxDestinationFillPercent || !isRackRepair && p.clusterMap.GetNode(move.Node).IsFileSystemFull {
			return false
		}
		fillDifference += p.getFillPercent(layout.Chunks[move.Position].Node) - p.getFillPercent(move.Node)
	}
	return len(moves) > 0 && (p.goal != nil || fillDifference >= clustermap.LevelingGap*len(moves))
}

func (p rebalancePlanner) planSegments(holders []*state.Segment) (steps []rebalanceStep) {
	for _, holder := range holders {
		if step := p.planSegment(holder); step.estimate != (RebalanceEstimate{}) {
			step.locality = holder.FirstKey.GetLocality()
			steps = append(steps, step)
		}
	}
	return steps
}

func sumEstimates(steps []rebalanceStep) (total RebalanceEstimate) {
	for _, step := range steps {
		total.Add(step.estimate)
	}
	return total
}
