package jobs

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
)

// This file has the parts of a Report that describe segments. The caller holds the runner's lock.

func (j *Set) addSegmentTotals(report *Report, clusterMap *clustermap.Map) {
	segments := j.state.GetSegments()
	totals := segments.GetTotals()
	for id := range j.Reclaimer.freedAt {
		if freed, _ := segments.FindLoaded(id); freed != nil {
			totals.AddSegment(freed, -1)
		}
	}
	// The tiles that are still to be relocated into a segment are not dead. A failed read only overstates them.
	var filling state.SegmentTotals
	for write := range j.locks.openWrites {
		if holder, _ := j.state.FindSegment(chunkstore.SegmentID{Shard: j.term.ID, WriteID: write}); holder != nil {
			filling.AddSegment(holder, 1)
		}
	}
	report.SegmentCount, report.StoredBytes, report.PaddingBytes = int(totals.OwnedCount), totals.StoredBytes, totals.PaddingBytes
	report.DeadBytes, report.ReclaimBacklogBytes = totals.DeadBytes-filling.DeadBytes, totals.BacklogBytes-filling.BacklogBytes
	report.CheckpointBytes = totals.CheckpointBytes
	now, _ := j.term.Clock.Read()
	for candidate := range segments.VisitCandidates {
		if compaction.IsDue(candidate.AttributedBytes, candidate.LiveBytes) && candidate.DueAt != 0 && !j.locks.isFilling(candidate) &&
			getTimeSince(candidate.DueAt, now.Timestamp) > clusterMap.Settings.ReclaimTime {
			report.OverdueReclaimBytes += int64(candidate.AttributedBytes - candidate.LiveBytes)
		}
	}
}

// addDataSegments gives lower bounds of the margins until the state.PlacementIndex is loaded. It asks for that only
// if several nodes are missing, because the bounds for one are nearly exact.
func (j *Set) addDataSegments(report *Report, clusterMap *clustermap.Map, analyzer *PlacementAnalyzer) {
	segments, damage := j.state.GetSegments(), j.chunks.findDamage(clusterMap)
	missing, unconfirmed := damage.selectChunks(chunkOffline, chunkLost), damage.selectChunks(chunkUnverified, chunkOffline, chunkLost)
	rackMargin, isRackMarginKnown := segments.GetRackMargin(analyzer.racks)
	if missing.countNodes() > 1 || len(analyzer.stopped) > 1 || !isRackMarginKnown {
		j.chunks.requirePlacements()
	}
	if !isRackMarginKnown {
		rackMargin = -1
	}
	report.Placement.RackMargin, report.Placement.StopMargin = rackMargin, j.chunks.getMinMargin(chunkSet{nodes: analyzer.stopped})
	for shape := range segments.VisitShapes {
		analyzer.addMoves(report.Placement, shape.Geometry)
	}
	for node, chunks := range segments.VisitNodes {
		report.countDrainingChunks(clusterMap.GetNode(node), chunks.DataCount)
	}

	report.IsFullyRedundant = report.IsFullyRedundant && unconfirmed.countNodes() == 0
	*report.VerifiedChunkMargin = j.chunks.getMinMargin(unconfirmed)
	if segments.GetLastRepairIndex() > j.chunks.notedIndex {
		// The tracker has yet to learn which chunks are new.
		report.IsFullyRedundant, *report.VerifiedChunkMargin = false, min(*report.VerifiedChunkMargin, 0)
	}
	margin := j.chunks.getMinMargin(missing)
	if placements := segments.GetPlacements(); placements != nil {
		degraded := missing.countBySegment(placements).SelectAffected()
		_, foreign := degraded.SplitByOwner()
		report.DegradedSegmentCount, report.DegradedReferenceCount = degraded.GetCount(), foreign.GetCount()
	} else {
		// A negative bound is no evidence of unreadable data.
		margin, report.DegradedSegmentCount = max(margin, 0), len(missing.segments)
		for _, node := range missing.nodes {
			chunks := segments.GetNodeChunks(node)
			report.DegradedSegmentCount = max(report.DegradedSegmentCount, chunks.DataCount)
			report.DegradedReferenceCount = max(report.DegradedReferenceCount, min(chunks.ForeignCount, chunks.DataCount))
		}
	}
	report.SurvivableFailures = min(report.SurvivableFailures, margin)
}

// addOtherSegment accounts for a part of a checkpoint, or a segment without live tiles.
func (j *Set) addOtherSegment(report *Report, counted *state.Segment, clusterMap *clustermap.Map, analyzer *PlacementAnalyzer) {
	layout := counted.Layout
	isPart, isFilling := checkpoint.IsPart(layout.ID), j.locks.isFilling(counted)
	if counted.IsReferenced() || isFilling {
		analyzer.addSegment(report.Placement, layout)
		analyzer.addMoves(report.Placement, layout.Geometry)
	}
	if isFilling || isPart && !counted.IsReferenced() || !j.retention.isNeeded(counted) {
		return
	}
	for _, chunk := range layout.Chunks {
		report.countDrainingChunks(clusterMap.GetNode(chunk.Node), 1)
	}
	if !j.retention.needsRedundancy(counted) {
		return
	}
	margin, unverifiedCount := layout.ParityCount, 0
	j.chunks.visitChunks(layout, clusterMap, func(_ int, health chunkHealth) {
		report.IsFullyRedundant = report.IsFullyRedundant && health <= chunkDraining
		if health >= chunkOffline {
			margin--
		} else if health == chunkUnverified {
			unverifiedCount++
		}
	})
	*report.VerifiedChunkMargin = min(*report.VerifiedChunkMargin, margin-unverifiedCount)
	if margin < layout.ParityCount {
		report.DegradedSegmentCount++
		if counted.OwnerShard != 0 {
			report.DegradedReferenceCount++
		} else if isPart {
			report.DegradedCheckpointStripeCount++
		}
	}
	if !counted.IsReferenced() {
		margin = max(margin, 0) // Only the last checkpoint needs the segment, so its loss makes no tile unreadable.
	}
	report.SurvivableFailures = min(report.SurvivableFailures, margin)
}
