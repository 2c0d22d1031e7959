package jobs

import (
	"cmp"
	"slices"
	"sync/atomic"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
)

// retention alone decides whether a segment or a chunk may be freed. A new reason to keep a segment belongs in
// isNeeded, and also in needsRedundancy if the segment must be repaired meanwhile. All methods except
// areFreesSuspended need the runner's lock. See journal/decisions/space-rule.md.
type retention struct {
	term     *leadership.Term
	locks    *segmentLocks
	adoption *adoptionState
	// pinned is the segments that a running split has sent to a child.
	pinned map[chunkstore.SegmentID]struct{}
	// emptiedTables has, for each listing table without a page, a log index that is not before the delete of its last one.
	emptiedTables map[chunkstore.SegmentID]uint64
	// reportedMap is the last cluster map that had no unreported recovery.
	reportedMap atomic.Pointer[clustermap.Map]
}

// mayFreeSegment reports whether the chunks of candidate may be freed now, or its reference released.
func (r *retention) mayFreeSegment(candidate *state.Segment, clusterMap *clustermap.Map) bool {
	return !r.isNeeded(candidate) && r.mayFreeUnreferencedChunks(candidate.Layout.ID, clusterMap)
}

// isNeeded reports whether a shard, a running job or the last checkpoint may locate a tile in candidate.
func (r *retention) isNeeded(candidate *state.Segment) bool {
	_, isPinned := r.pinned[candidate.Layout.ID]
	return r.needsRedundancy(candidate) || isPinned || r.locks.isFilling(candidate)
}

// needsRedundancy reports whether a read or a recovery may use candidate.
func (r *retention) needsRedundancy(candidate *state.Segment) bool {
	return candidate.IsReferenced() || r.isKeptForCheckpoint(candidate) || r.isTableKeptForCheckpoint(candidate)
}

// isTableKeptForCheckpoint reports whether the last checkpoint may have blocks of candidate, an unreferenced listing table. Without it,
// a recovery that undoes their delete could list no range with their keys. A table is small, so the run that it waits for
// stays within the write budget. During a purge, that run is due at once.
func (r *retention) isTableKeptForCheckpoint(candidate *state.Segment) bool {
	if !candidate.Layout.ID.IsListingTable() {
		return false
	}
	index, isNoted := r.emptiedTables[candidate.Layout.ID]
	return !isNoted || index > r.getCheckpointedIndex()
}

// noteEmptiedTables updates emptiedTables. It needs the runner's exclusive lock.
func (r *retention) noteEmptiedTables() {
	emptied := map[chunkstore.SegmentID]uint64{}
	for candidate := range r.term.State.GetSegments().VisitResident {
		if id := candidate.Layout.ID; id.IsListingTable() && !candidate.IsReferenced() {
			emptied[id] = cmp.Or(r.emptiedTables[id], r.term.State.GetCheckpointStatus().UrgentIndex)
		}
	}
	r.emptiedTables = emptied
}

// getEmptiedTableIndex returns the log index that a checkpoint must cover before all emptied listing tables are freed, or 0.
func (r *retention) getEmptiedTableIndex() (last uint64) {
	for _, index := range r.emptiedTables {
		last = max(last, index)
	}
	return last
}

// isKeptForCheckpoint reports whether tiles of candidate were moved or overwritten after the last checkpoint. A
// recovery continues from that checkpoint or from any replica that is not behind it, so it may use their old
// locations. Deletes keep no segment: a recovery that undoes them lists the tiles as unreadable.
func (r *retention) isKeptForCheckpoint(candidate *state.Segment) bool {
	return candidate.VacatedIndex > r.getCheckpointedIndex()
}

// getCheckpointedIndex returns the last log index that a committed checkpoint covers, or 0.
func (r *retention) getCheckpointedIndex() uint64 {
	if manifest := r.term.State.GetCheckpointStatus().Manifest; manifest != nil {
		return manifest.Index
	}
	return 0
}

// mayFreeUnreferencedChunks reports that no recovery needs the chunks of the segment id that no shard refers to.
func (r *retention) mayFreeUnreferencedChunks(id chunkstore.SegmentID, clusterMap *clustermap.Map) bool {
	switch {
	case r.areFreesSuspended(clusterMap):
		return false
	case id.Shard != r.term.ID || !isOfEarlierGeneration(id, r.term):
		return true
	case checkpoint.IsPart(id):
		// Until this generation has a checkpoint, the part may be of the newest one.
		return r.term.State.GetCheckpointStatus().Manifest.IsOfGeneration(r.term.Number)
	}
	return !r.adoption.isPending(clusterMap)
}

// areFreesSuspended reports whether any shard has an unreported recovery. Until the report, a recovered shard may
// use segments and chunks that their owner, recovered or not, takes for dead.
func (r *retention) areFreesSuspended(clusterMap *clustermap.Map) bool {
	if clusterMap == r.reportedMap.Load() {
		return false
	}
	isUnreported := func(group clustermap.Shard) bool {
		return group.Recovery.Generation > 0 && !group.Recovery.IsReported
	}
	if !clusterMap.IsRecoveryReported(r.term.ID, r.term.Number) || slices.ContainsFunc(clusterMap.Shards, isUnreported) {
		return true
	}
	r.reportedMap.Store(clusterMap)
	return false
}

// isFreeWaiting reports whether a segment that tiles have moved out of is kept only until the next checkpoint.
func (r *retention) isFreeWaiting() bool {
	if r.term.State.GetCheckpointStatus().VacatedIndex <= r.getCheckpointedIndex() {
		return false
	}
	for candidate := range r.term.State.GetSegments().VisitResident {
		if !candidate.IsReferenced() && r.isKeptForCheckpoint(candidate) {
			return true
		}
	}
	return false
}

// isTileSegmentWaiting reports whether a segment other than a listing table is kept only until the next checkpoint.
func (r *retention) isTileSegmentWaiting() bool {
	for candidate := range r.term.State.GetSegments().VisitResident {
		if !candidate.IsReferenced() && r.isKeptForCheckpoint(candidate) && !candidate.Layout.ID.IsListingTable() {
			return true
		}
	}
	return false
}

// sumUnreferencedBytes returns the size of the tiles in the segments that wait for their free.
func (r *retention) sumUnreferencedBytes() (total int64) {
	for candidate := range r.term.State.GetSegments().VisitResident {
		if !candidate.IsReferenced() {
			total += int64(candidate.Layout.TileBytes)
		}
	}
	return total
}
