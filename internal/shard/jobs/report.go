package jobs

import (
	"math"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// Report is a leader's summary of its shard. Byte counts are of tile contents unless noted.
type Report struct {
	Shard clustermap.ShardID `json:"shard"`
	// Term orders the reports of one shard; a deposed leader can still report an earlier term.
	Term uint64 `json:"term"`
	// MapVersion is the version of the cluster map that the redundancy fields are based on.
	MapVersion        uint64              `json:"map_version"`
	Voters            []clustermap.NodeID `json:"voters"`
	HealthyVoterCount int                 `json:"healthy_voter_count"`
	// IsFullyRedundant reports five healthy voters, three copies of every staged payload, and
	// every chunk verified as present on a node that is up.
	IsFullyRedundant bool `json:"is_fully_redundant"`
	// SurvivableFailures is how many more nodes the worst-placed data can lose. It is negative
	// if some data is unreadable.
	SurvivableFailures int `json:"survivable_failures"`
	// VerifiedChunkMargin is the least number of spare chunks of a segment, if unverified ones count as missing.
	// It is nil in the report of an earlier release.
	VerifiedChunkMargin *int `json:"verified_chunk_margin,omitempty"`
	// Placement is nil in the report of an earlier release.
	Placement *PlacementReport `json:"placement,omitempty"`
	// IsFull reports that puts are refused, because the capacity disks take no further stripe.
	IsFull bool `json:"is_full,omitempty"`
	// LostTileCount is the live tiles and pieces whose staged content a forced recovery has lost.
	LostTileCount int64 `json:"lost_tile_count,omitempty"`

	// Range is nil in the report of an earlier release. While IsHandingOff, the counts below include
	// tiles outside it, which a split has given to other shards.
	Range        *tile.Range `json:"range,omitempty"`
	IsHandingOff bool        `json:"is_handing_off,omitempty"`

	// LogicalBytesWritten is the total of all applied puts. It and the five counts after it leave out the audit log.
	LogicalBytesWritten int64 `json:"logical_bytes_written"`
	// LogicalBytesSealed is the part of LogicalBytesWritten that has reached a segment.
	LogicalBytesSealed int64 `json:"logical_bytes_sealed"`
	TileCount          int64 `json:"tile_count"`
	// SlideRecordCount is the slide records that have tiles. It is nil until they are known.
	SlideRecordCount *int64 `json:"slide_record_count,omitempty"`
	// SlideIndexTileCount is the tiles that have no entry of their own.
	SlideIndexTileCount int64 `json:"slide_index_tile_count,omitempty"`
	// RetainedTileCount and RetainedBytes are the deleted and overwritten tiles that can be restored.
	RetainedTileCount int64 `json:"retained_tile_count,omitempty"`
	RetainedBytes     int64 `json:"retained_bytes,omitempty"`
	// LiveBytes includes StagedBytes and the contents of retained tiles.
	LiveBytes   int64 `json:"live_bytes"`
	StagedBytes int64 `json:"staged_bytes"`
	// DeadBytes is the deleted and overwritten tiles in segments that are not freed yet.
	DeadBytes    int64 `json:"dead_bytes"`
	SegmentCount int   `json:"segment_count"`
	// StoredBytes is the size of all chunks, with parity and framing. PaddingBytes is the part
	// of their data chunks that holds nothing.
	StoredBytes  int64 `json:"stored_bytes"`
	PaddingBytes int64 `json:"padding_bytes"`

	// CheckpointBytes is the size of the current checkpoint's chunks, which the fields above leave out. CheckpointLag is
	// for how long a delete or a seal has been waiting for it.
	CheckpointBytes int64         `json:"checkpoint_bytes,omitempty"`
	CheckpointLag   time.Duration `json:"checkpoint_lag,omitempty"`

	// CompactionBudgetBytes is the capacity bytes that compaction may still write. Debt is negative.
	CompactionBudgetBytes int64 `json:"compaction_budget_bytes"`
	// ReclaimBacklogBytes is the dead bytes in segments that are due for compaction or freeing.
	ReclaimBacklogBytes int64 `json:"reclaim_backlog_bytes"`
	// OverdueReclaimBytes is its part in segments that have been due for compaction for over the reclaim time.
	// It covers only the results of state.SegmentView.VisitCandidates.
	OverdueReclaimBytes int64 `json:"overdue_reclaim_bytes,omitempty"`
	// DegradedSegmentCount counts the segments with a chunk that is missing or unreachable.
	DegradedSegmentCount int `json:"degraded_segment_count"`
	// These are its parts that SegmentCount leaves out: stripes of checkpoints, and segments of other shards.
	DegradedCheckpointStripeCount int `json:"degraded_checkpoint_stripe_count,omitempty"`
	DegradedReferenceCount        int `json:"degraded_reference_count,omitempty"`
	// RebalanceRemainingBytes is what a requested rebalance still writes. It is nil until the leader has planned it.
	RebalanceRemainingBytes *int64 `json:"rebalance_remaining_bytes,omitempty"`
	// DrainingChunkCount counts the chunks that are still on each draining node, or that an open write may put there.
	DrainingChunkCount map[clustermap.NodeID]int `json:"draining_chunk_count,omitempty"`
}

// BuildReport summarizes the shard.
func (j *Set) BuildReport(clusterMap *clustermap.Map, analyzer *PlacementAnalyzer) Report {
	status := j.term.Replica.GetStatus()
	j.runner.lockShared()
	defer j.runner.unlockShared()
	auditLog := j.state.GetBucketUsage(tile.AuditBucket)
	report := Report{
		Shard:                 j.term.ID,
		Term:                  j.term.Number,
		MapVersion:            clusterMap.Version,
		Voters:                status.Voters,
		HealthyVoterCount:     status.HealthyVoterCount,
		IsFullyRedundant:      status.HealthyVoterCount >= clustermap.VoterCount,
		SurvivableFailures:    min(status.HealthyVoterCount, clustermap.VoterCount) - clustermap.QuorumSize,
		VerifiedChunkMargin:   new(math.MaxInt8),
		Placement:             &PlacementReport{RackMargin: math.MaxInt8, StopMargin: math.MaxInt8, FutureStopMargin: new(math.MaxInt8), FutureRackMargin: new(math.MaxInt8)},
		Range:                 new(j.state.GetRange()),
		IsHandingOff:          j.state.GetRangeState().Phase == state.PhaseHandingOff,
		IsFull:                j.Sealer.isFull(),
		LogicalBytesWritten:   j.state.GetTotals().LogicalWritten,
		LogicalBytesSealed:    j.state.GetTotals().LogicalSealed,
		TileCount:             j.state.GetObjectCount() - auditLog.TileCount,
		LiveBytes:             j.state.GetTotals().LiveBytes - auditLog.Bytes,
		StagedBytes:           int64(j.state.GetTotals().StagedBytes) - auditLog.StagedBytes,
		CompactionBudgetBytes: j.state.GetTotals().GetCompactionBudget(),
		CheckpointLag:         j.Checkpointer.getLag(),
	}
	if slides := j.state.GetSlideStatus(); slides.Phase == tileindex.SlidesKnown {
		report.SlideRecordCount = &slides.SlideCount
	}
	report.RetainedTileCount, report.RetainedBytes = j.state.GetTotals().Versions.TileCount, j.state.GetTotals().Versions.Bytes
	// A recovered shard may have lost tiles that are not counted yet.
	report.LostTileCount = j.state.CountLostTiles()
	report.IsFullyRedundant = report.IsFullyRedundant && (j.state.IsUsageComplete() || clustermap.GetGeneration(j.term.Number) == 0)
	report.SlideIndexTileCount = j.state.GetTotals().CountLiveIndexedTiles()
	report.RebalanceRemainingBytes = j.Rebalancer.getRemainingBytes(clusterMap.Settings.Rebalance)
	if j.state.GetTotals().PinnedBytes > 0 {
		report.IsFullyRedundant = report.IsFullyRedundant && status.MinPayloadCopies >= clustermap.PayloadCopyCount
		report.SurvivableFailures = min(report.SurvivableFailures, max(status.MinPayloadCopies-1, 0))
		if status.HasUndecodablePayload {
			report.SurvivableFailures = -1
		}
	}
	j.addSegmentTotals(&report, clusterMap)
	j.addDataSegments(&report, clusterMap, analyzer)
	for counted := range j.state.GetSegments().VisitResident {
		if _, isFreed := j.Reclaimer.getFreedAt(counted.Layout.ID); !isFreed && !counted.IsData() {
			j.addOtherSegment(&report, counted, clusterMap, analyzer)
		}
	}
	for _, writeMap := range j.locks.openWrites {
		if writeMap.Version != clusterMap.Version {
			report.addOpenWrite(writeMap, clusterMap)
			analyzer.addOpenWrite(report.Placement, writeMap)
		}
	}
	return report
}

// addOpenWrite accounts for a write that began under writeMap, and may commit chunks on any node that was a member then.
func (r *Report) addOpenWrite(writeMap, clusterMap *clustermap.Map) {
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if earlier := writeMap.GetNode(node.ID); earlier == nil || earlier.IsMember() {
			r.countDrainingChunks(node, 1)
			r.IsFullyRedundant = r.IsFullyRedundant && !isLostOrRemoved(node)
		}
	}
}

// countDrainingChunks counts chunkCount chunks on node, if that is draining. node may be nil.
func (r *Report) countDrainingChunks(node *clustermap.Node, chunkCount int) {
	if node == nil || !node.IsDraining || chunkCount == 0 {
		return
	}
	if r.DrainingChunkCount == nil {
		r.DrainingChunkCount = map[clustermap.NodeID]int{}
	}
	r.DrainingChunkCount[node.ID] += chunkCount
}
