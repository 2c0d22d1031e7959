package shard

import "stripeseal/internal/clustermap"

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
