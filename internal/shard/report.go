package shard

import (
	"math"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/tile"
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
	// Placement is nil in the report of an earlier release.
	Placement *PlacementReport `json:"placement,omitempty"`
	// IsFull reports that puts are refused, because the capacity disks take no further stripe.
	IsFull bool `json:"is_full,omitempty"`

	// Range is nil in the report of an earlier release. While IsHandingOff, the counts below include
	// tiles outside it, which a split has given to other shards.
	Range        *tile.Range `json:"range,omitempty"`
	IsHandingOff bool        `json:"is_handing_off,omitempty"`

	// LogicalBytesWritten is the total of all applied puts.
	LogicalBytesWritten int64 `json:"logical_bytes_written"`
	// LogicalBytesSealed is the part of LogicalBytesWritten that has reached a segment.
	LogicalBytesSealed int64 `json:"logical_bytes_sealed"`
	TileCount          int64 `json:"tile_count"`
	// LiveBytes includes StagedBytes.
	LiveBytes   int64 `json:"live_bytes"`
	StagedBytes int64 `json:"staged_bytes"`
	// DeadBytes is the deleted and overwritten tiles in segments that are not freed yet.
	DeadBytes    int64 `json:"dead_bytes"`
	SegmentCount int   `json:"segment_count"`
	// StoredBytes is the size of all chunks, with parity and framing. PaddingBytes is the part
	// of their data chunks that holds nothing.
	StoredBytes  int64 `json:"stored_bytes"`
	PaddingBytes int64 `json:"padding_bytes"`

	// CompactionBudgetBytes is the capacity bytes that compaction may still write. Debt is negative.
	CompactionBudgetBytes int64 `json:"compaction_budget_bytes"`
	// ReclaimBacklogBytes is the dead bytes in segments that are due for compaction or freeing.
	ReclaimBacklogBytes int64 `json:"reclaim_backlog_bytes"`
	// DegradedSegmentCount counts the segments with a chunk that is missing or unreachable.
	DegradedSegmentCount int `json:"degraded_segment_count"`
	// DrainingChunkCount counts the chunks that are still on each draining node.
	DrainingChunkCount map[clustermap.NodeID]int `json:"draining_chunk_count,omitempty"`
}

// GetReports returns a Report for each shard that this node leads. PlacementReport.StopMargin is
// that without the nodes stopped.
func (s *Service) GetReports(stopped ...clustermap.NodeID) []Report {
	clusterMap := s.Maps.GetMap()
	if clusterMap == nil {
		return nil
	}
	var reports []Report
	analyzer := newPlacementAnalyzer(clusterMap.Nodes, stopped)
	for _, current := range s.listLeaders() {
		if current.lineage.Load().phase != phaseImporting {
			reports = append(reports, current.buildReport(clusterMap, analyzer))
		}
	}
	return reports
}

func (l *leader) buildReport(clusterMap *clustermap.Map, analyzer *placementAnalyzer) Report {
	status := l.replica.GetStatus()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	report := Report{
		Shard:                 l.id,
		Term:                  l.term,
		MapVersion:            clusterMap.Version,
		Voters:                status.Voters,
		HealthyVoterCount:     status.HealthyVoterCount,
		IsFullyRedundant:      status.HealthyVoterCount >= clustermap.VoterCount,
		SurvivableFailures:    min(status.HealthyVoterCount, clustermap.VoterCount) - clustermap.QuorumSize,
		Placement:             &PlacementReport{RackMargin: math.MaxInt8, StopMargin: math.MaxInt8},
		Range:                 new(l.getRange()),
		IsHandingOff:          l.lineage.Load().phase == phaseHandingOff,
		IsFull:                l.isFull(),
		LogicalBytesWritten:   l.totals.logicalWritten,
		LogicalBytesSealed:    l.totals.logicalSealed,
		TileCount:             l.totals.tileCount,
		LiveBytes:             l.totals.liveBytes,
		StagedBytes:           int64(l.stagedBytes),
		CompactionBudgetBytes: l.totals.ledger.GetBudget(l.getSealedLiveBytes()),
	}
	if len(l.payloads) > 0 {
		report.IsFullyRedundant = report.IsFullyRedundant && status.MinPayloadCopies >= clustermap.PayloadCopyCount
		report.SurvivableFailures = min(report.SurvivableFailures, max(status.MinPayloadCopies-1, 0))
	}
	for id, counted := range l.segments {
		if _, isFreed := l.freeing.freedAt[id]; !isFreed {
			l.addSegmentToReport(&report, counted, clusterMap)
			if counted.isReferenced() || l.isFilling(counted) {
				analyzer.addSegment(report.Placement, counted.layout)
			}
		}
	}
	return report
}

func (l *leader) addSegmentToReport(report *Report, counted *sealedSegment, clusterMap *clustermap.Map) {
	layout := counted.layout
	if counted.lender == 0 {
		report.SegmentCount++
		report.StoredBytes += int64(layout.GetStoredBytes())
		report.PaddingBytes += int64(layout.DataCount*layout.ChunkDataSize - layout.TileBytes - layout.DirectorySize)
	}
	if l.isFilling(counted) {
		return
	}
	deadBytes := int64(max(counted.shareBytes-counted.liveBytes, 0))
	report.DeadBytes += deadBytes
	if compaction.IsDue(counted.shareBytes, counted.liveBytes) && (counted.liveBytes > 0 || len(counted.loans) == 0) {
		report.ReclaimBacklogBytes += deadBytes
	}
	if !counted.isReferenced() {
		return
	}
	margin := layout.ParityCount
	l.visitChunks(layout, clusterMap, func(position int, health chunkHealth) {
		node := clusterMap.GetNode(layout.Chunks[position].Node)
		if node != nil && node.IsDraining {
			if report.DrainingChunkCount == nil {
				report.DrainingChunkCount = map[clustermap.NodeID]int{}
			}
			report.DrainingChunkCount[node.ID]++
		}
		report.IsFullyRedundant = report.IsFullyRedundant && health <= chunkDraining
		if health >= chunkOffline {
			margin--
		}
	})
	if margin < layout.ParityCount {
		report.DegradedSegmentCount++
	}
	report.SurvivableFailures = min(report.SurvivableFailures, margin)
}
