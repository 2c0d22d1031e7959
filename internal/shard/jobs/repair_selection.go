package jobs

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

// repairPlanCount bounds the data segments of each kind that one plan looks at.
const repairPlanCount = 64

// listDamagedSegments returns the segments that may need a repair, a salvage or a layout refresh next. Its cost is
// in proportion to the damage. isIncomplete means that it awaits the state.PlacementIndex. The caller holds the runner's lock.
func (r *repairer) listDamagedSegments(clusterMap *clustermap.Map) (ids []chunkstore.SegmentID, isIncomplete bool) {
	segments, damage := r.state.GetSegments(), r.chunks.findDamage(clusterMap)
	for candidate := range segments.VisitResident {
		if !candidate.IsData() && r.needsWork(candidate, clusterMap) {
			ids = append(ids, candidate.Layout.ID)
		}
	}
	replaced := damage.selectChunks(chunkDraining, chunkLost)
	hasForeignChunks := func(node clustermap.NodeID) bool { return segments.GetNodeChunks(node).ForeignCount > 0 }
	if replaced.countNodes() == 0 && !slices.ContainsFunc(damage[chunkOffline].nodes, hasForeignChunks) {
		return ids, false
	}
	placements := r.chunks.requirePlacements()
	if placements == nil {
		return ids, true
	}
	missing := damage.selectChunks(chunkOffline, chunkLost).countBySegment(placements)
	needsChunks := replaced.countBySegment(placements).SelectAffected()
	owned, _ := needsChunks.SplitByOwner()
	ids = append(ids, r.listMostEndangered(owned, missing)...)
	ids = r.appendSample(ids, needsChunks.Intersect(missing.SelectByMargin(math.MinInt8, -1)), repairPlanCount)
	if r.runner.canStart(jobLayoutRefresh) {
		_, foreign := damage.selectChunks(chunkDraining, chunkOffline, chunkLost).countBySegment(placements).SelectAffected().SplitByOwner()
		ids = r.appendSample(ids, foreign, layoutRefreshCount)
	}
	return slices.AppendSeq(ids, maps.Keys(r.chunks.unreferencedCopies)), false
}

// listMostEndangered returns the readable segments of damaged that a repair takes first.
func (r *repairer) listMostEndangered(damaged state.SegmentSet, missing *state.ChunkCounts) (ids []chunkstore.SegmentID) {
	maxParityCount := 0
	for shape := range r.state.GetSegments().VisitShapes {
		maxParityCount = max(maxParityCount, shape.ParityCount)
	}
	var delayed []chunkstore.SegmentID
	for margin := 0; margin <= maxParityCount; margin++ {
		for id := range damaged.Intersect(missing.SelectByMargin(margin, margin)).VisitFrom(0) {
			switch _, isLocked := r.locks.locked[id]; {
			case isLocked:
			case r.chunks.getBackoff(id) > 0:
				delayed = append(delayed, id)
			case len(ids) == repairPlanCount:
				return ids
			default:
				ids = append(ids, id)
			}
		}
	}
	slices.SortStableFunc(delayed, func(a, b chunkstore.SegmentID) int {
		return cmp.Compare(r.chunks.backoffs[a].retryAt, r.chunks.backoffs[b].retryAt)
	})
	return append(ids, delayed[:min(len(delayed), repairPlanCount)]...)
}

// appendSample appends up to count segments of damaged. Its random start keeps segments that stay damaged from
// excluding the others.
func (r *repairer) appendSample(ids []chunkstore.SegmentID, damaged state.SegmentSet, count int) []chunkstore.SegmentID {
	for id := range damaged.VisitFrom(r.sampleOffset) {
		if count--; count < 0 {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

func (r *repairer) needsWork(candidate *state.Segment, clusterMap *clustermap.Map) (isNeeded bool) {
	if r.retention.needsRedundancy(candidate) {
		r.chunks.visitChunks(candidate.Layout, clusterMap, func(_ int, health chunkHealth) {
			isNeeded = isNeeded || health == chunkDraining || health == chunkLost || health == chunkOffline && candidate.OwnerShard != 0
		})
	}
	return isNeeded && r.locks.isIdle(candidate)
}

// scheduleRepair surveys unverified chunks, and rebuilds lost ones, most endangered first. The
// caller holds the runner's lock.
func (r *repairer) scheduleRepair(clusterMap *clustermap.Map) {
	hasUnverified := r.chunks.scheduleSurvey(clusterMap)
	ids, isIncomplete := r.listDamagedSegments(clusterMap)
	r.chunks.schedulePlacementLoad()
	if len(ids) == 0 {
		r.chunks.mayNeedRepair = hasUnverified || isIncomplete
		return
	}
	r.sampleOffset = r.term.Scheduler.Random()
	slices.SortFunc(ids, state.CompareSegmentIDs)
	ids = slices.Compact(ids)
	startRepairs := func(error) {
		var holders []*state.Segment
		clusterMap := r.term.Maps.GetMap()
		for _, id := range ids {
			if holder, _ := r.state.GetSegments().FindLoaded(id); holder != nil && r.needsWork(holder, clusterMap) {
				holders = append(holders, new(*holder))
			}
		}
		r.chunks.mayNeedRepair = r.startRepairs(holders, clusterMap) || hasUnverified || isIncomplete
	}
	if !slices.ContainsFunc(ids, r.isOnlyStored) {
		startRepairs(nil)
	} else if r.runner.canStart(jobRepairPlan) {
		r.runner.start(task{kind: jobRepairPlan, run: func() error { return r.state.GetSegments().Prefetch(ids) }, finish: startRepairs})
	}
}
