// Package status collects the reports of all nodes and summarizes them as the cluster's health
// and counters.
package status

import (
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// Health is the overall condition of a cluster.
type Health string

const (
	// HealthOK means that every shard and the control group have full redundancy, and that no
	// node keeps refusing writes.
	HealthOK Health = "ok"
	// HealthDegraded means that every shard serves, but redundancy is reduced or not yet verified, or
	// writes are refused, or a node refuses clients.
	HealthDegraded Health = "degraded"
	// HealthUnavailable means that a shard has no leader with a quorum and a credential lease, or has unreadable data.
	HealthUnavailable Health = "unavailable"
)

// BytesByCause maps the name of a device.Cause to a byte count.
type BytesByCause map[string]int64

// GetTotal returns the sum over all causes.
func (b BytesByCause) GetTotal() int64 {
	var total int64
	for _, count := range b {
		total += count
	}
	return total
}

func (b BytesByCause) add(counts [device.CauseCount]int64) {
	for cause, count := range counts {
		if count != 0 {
			b[device.Cause(cause).String()] += count
		}
	}
}

// Status is the output of `stripeseal status --json`. The logical byte counts are sums of the
// fields of shard.Report over the ServingShardCount shards that have a leader.
type Status struct {
	Health Health `json:"health"`
	// Problems lists the first reasons why Health is not HealthOK, and says so if there are more.
	Problems     []string `json:"problems"`
	problemCount int
	// Warnings lists what needs an operator but does not affect Health, such as nearly full disks.
	Warnings []string `json:"warnings"`
	// IsDenied reports that no node accepted the credential and at least one rejected it.
	IsDenied bool `json:"-"`

	ClusterID  string              `json:"cluster_id"`
	MapVersion uint64              `json:"map_version"`
	Settings   clustermap.Settings `json:"settings"`
	// FeatureLevel is the level in force.
	FeatureLevel   clustermap.Level `json:"feature_level"`
	LegalHoldCount int              `json:"legal_hold_count"`
	undeleteCounts undeleteCounts
	// ControlLeader is 0 while the control group is unavailable.
	ControlLeader       clustermap.NodeID `json:"control_leader"`
	ShardCount          int               `json:"shard_count"`
	ServingShardCount   int               `json:"serving_shard_count"`
	RedundantShardCount int               `json:"redundant_shard_count"`
	// FullShardCount counts the shards that refuse puts for lack of capacity.
	FullShardCount int `json:"full_shard_count"`
	// FillPercent is the used share of GetCapacity. It is nil if no capacity disk has been reported.
	FillPercent *float64 `json:"fill_percent"`
	// SurvivableFailures is how many more nodes the worst-placed data can lose, or -1.
	SurvivableFailures int `json:"survivable_failures"`
	// IsFullyRedundant means that the health is HealthOK, or is lowered only by refused writes or by the losses of a forced recovery.
	IsFullyRedundant bool `json:"is_fully_redundant"`
	// LostTileCount is the live tiles and pieces whose staged content a forced recovery has lost.
	LostTileCount int64 `json:"lost_tile_count"`
	// SurvivesRackLoss means IsFullyRedundant, and that all data can instead lose any one rack, also during later writes, splits and moves.
	SurvivesRackLoss bool `json:"survives_rack_loss"`

	KnownTotals
	// CountersTime is when the counters were collected. It is absent if they are unknown, and 0.
	CountersTime          time.Time `json:"counters_time,omitzero"`
	LogicalBytesWritten   int64     `json:"logical_bytes_written"`
	LogicalBytesSealed    int64     `json:"logical_bytes_sealed"`
	TileCount             int64     `json:"tile_count"`
	LiveBytes             int64     `json:"live_bytes"`
	DeadBytes             int64     `json:"dead_bytes"`
	StagedBytes           int64     `json:"staged_bytes"`
	SegmentCount          int       `json:"segment_count"`
	DegradedSegmentCount  int       `json:"degraded_segment_count"`
	StoredBytes           int64     `json:"stored_bytes"`
	PaddingBytes          int64     `json:"padding_bytes"`
	CompactionBudgetBytes int64     `json:"compaction_budget_bytes"`
	ReclaimBacklogBytes   int64     `json:"reclaim_backlog_bytes"`
	OverdueReclaimBytes   int64     `json:"overdue_reclaim_bytes"`
	// SlideRecordCount counts each slide once for each shard that has tiles of it. It is nil unless every shard knows
	// its slides.
	SlideRecordCount *int64 `json:"slide_record_count"`
	// RetainedTileCount and RetainedBytes are the deleted and overwritten tiles that can be restored. TileCount and
	// LiveBytes leave them out, and StagedBytes does not.
	RetainedTileCount int64 `json:"retained_tile_count"`
	RetainedBytes     int64 `json:"retained_bytes"`
	// SlideIndexTileCount is the tiles whose entries a slide index has replaced.
	SlideIndexTileCount int64 `json:"slide_index_tile_count"`
	// IndexBytes is the size of the index's table files on the SSDs of all reachable nodes.
	IndexBytes int64 `json:"index_bytes"`
	// CheckpointBytes is the size of the index checkpoints. CheckpointLagSeconds is the longest time for
	// which a delete or a seal has been waiting for one.
	CheckpointBytes      int64   `json:"checkpoint_bytes"`
	CheckpointLagSeconds float64 `json:"checkpoint_lag_seconds"`
	// UnverifiedTimeSeconds is how far the cluster time is ahead of the verified time, or behind it if negative.
	UnverifiedTimeSeconds float64 `json:"unverified_time_seconds"`
	IsExpiryPaused        bool    `json:"is_expiry_paused"`
	// DegradedCheckpointStripeCount counts their stripes that lack a chunk, which DegradedSegmentCount leaves out.
	DegradedCheckpointStripeCount int `json:"degraded_checkpoint_stripe_count"`
	// RebalanceRemainingBytes is absent unless a rebalance is running and every shard has planned its part.
	RebalanceRemainingBytes *int64 `json:"rebalance_remaining_bytes,omitempty"`

	CapacityBytesWritten BytesByCause `json:"capacity_bytes_written"`
	CapacityBytesRead    BytesByCause `json:"capacity_bytes_read"`
	SSDBytesWritten      BytesByCause `json:"ssd_bytes_written"`
	SSDBytesRead         BytesByCause `json:"ssd_bytes_read"`
	// CapacityAmplification is CapacityBytesWritten without repair, divided by
	// LogicalBytesSealed. It is 0 before the first seal.
	CapacityAmplification float64 `json:"capacity_amplification"`
	// SSDAmplification is SSDBytesWritten divided by LogicalBytesWritten.
	SSDAmplification float64 `json:"ssd_amplification"`

	// Buckets is ordered by name. It and AuditLogBytes are nil unless the usage of every shard is known.
	Buckets       []Bucket `json:"buckets"`
	AuditLogBytes *int64   `json:"audit_log_bytes"`
	// UploadBytes is the part of LiveBytes that is in no object: open uploads, pieces that are not collected yet, and
	// the part tables of large objects. It is nil if unknown.
	UploadBytes *int64 `json:"upload_bytes"`
	// Forecast is nil without HasTileTotals, and in a cluster's first minutes.
	Forecast *Forecast `json:"forecast"`

	// Backups is absent without a control leader. ReplicationLagSeconds is the largest lag of those that follow their
	// source, and is absent unless each has one.
	Backups               []Backup `json:"backups,omitempty"`
	ReplicationLagSeconds *float64 `json:"replication_lag_seconds,omitempty"`

	Nodes []Node `json:"nodes"`
}

// HasAllShards reports whether the sums cover the whole cluster.
func (s *Status) HasAllShards() bool { return s.ShardCount > 0 && s.ServingShardCount == s.ShardCount }

// IsServing reports whether every shard and the control group serve requests.
func (s *Status) IsServing() bool {
	return s.Health != HealthUnavailable && s.ServingShardCount == s.ShardCount && s.ControlLeader != 0
}

// RestoreCounters copies the counters of an earlier status into one that no node has answered.
func (s *Status) RestoreCounters(earlier Status) {
	earlier.Health, earlier.Problems, earlier.Warnings, earlier.Nodes = s.Health, s.Problems, s.Warnings, s.Nodes
	earlier.ControlLeader, earlier.SurvivableFailures, earlier.SurvivesRackLoss = s.ControlLeader, s.SurvivableFailures, s.SurvivesRackLoss
	earlier.IsFullyRedundant, earlier.Backups, earlier.ReplicationLagSeconds = false, nil, nil
	earlier.ServingShardCount, earlier.RedundantShardCount, earlier.FullShardCount = 0, 0, 0
	*s = earlier
	s.addWarning("the counters are those of %s", s.CountersTime.Format(time.RFC3339))
}

// Node is the status of one node.
type Node struct {
	clustermap.Node
	Program
	// IsReachable reports that the node answered this status request.
	IsReachable  bool `json:"is_reachable"`
	LeaderCount  int  `json:"leader_count"`
	ReplicaCount int  `json:"replica_count"`
	// FailingLinks and isPartitioned are the results of health.Survey.DescribeFailingLinks.
	FailingLinks  string `json:"failing_links,omitempty"`
	isPartitioned bool
	// DrainingChunkCount is the number of chunks that remain on a draining node.
	DrainingChunkCount int `json:"draining_chunk_count"`
	// IsDrained reports a draining node that holds no replica and no chunk.
	IsDrained            bool            `json:"is_drained"`
	JournalUsedBytes     int64           `json:"journal_used_bytes"`
	JournalCapacityBytes int64           `json:"journal_capacity_bytes"`
	Latency              latency.Summary `json:"latency"`
	// SSDFill is empty if the SSD has space.
	SSDFill SSDFill `json:"ssd_fill,omitempty"`
	// ClockErrorSeconds is how far the node's clock is ahead of the cluster time, or behind if negative. It is 0 within half a second.
	ClockErrorSeconds float64 `json:"clock_error_seconds,omitempty"`
	// SetAside names the damaged or old SSD state that the node keeps until redundancy is full.
	SetAside []string `json:"set_aside,omitempty"`
	// Refusal is the reason why the shards that the node leads keep refusing writes, or empty.
	Refusal string `json:"refusal,omitempty"`
	// AuditFailure is the reason why the node cannot store its audit records, or empty.
	AuditFailure string `json:"audit_failure,omitempty"`
	// Certificates is empty without TLS.
	Certificates []Certificate `json:"certificates,omitempty"`
	// Devices has the SSD first, and then the capacity disks.
	Devices []Device `json:"devices"`
}

// DeviceKind distinguishes a node's SSD from its capacity disks.
type DeviceKind string

// The kinds of device.
const (
	DeviceSSD      DeviceKind = "ssd"
	DeviceCapacity DeviceKind = "capacity"
)

// DeviceInfo is what a running node reports about a device, apart from its counters.
type DeviceInfo struct {
	Path      string `json:"path,omitempty"`
	SizeBytes int64  `json:"size_bytes,omitempty"`
	UsedBytes int64  `json:"used_bytes,omitempty"`
	// ReservedBytes is the free space that the quota of checkpoints keeps from tiles.
	ReservedBytes int64 `json:"reserved_bytes,omitempty"`
	// EnduranceBytes is the configured rating of the drive, or 0. See Device.GetRatedBytes.
	EnduranceBytes int64 `json:"endurance_bytes,omitempty"`
	// Encryption is that of the last attempt to open the device. It is empty if there was none, or the node has not answered.
	Encryption device.Encryption `json:"encryption,omitempty"`
	// Failure is the reason why the device is out of service, or empty.
	Failure string `json:"failure,omitempty"`
	// DrainingChunkCount is the number of chunks that remain on a draining disk, and nil for others.
	DrainingChunkCount *int `json:"draining_chunk_count,omitempty"`
	// DrainError is the reason why the drain of a disk is paused, or empty.
	DrainError string `json:"drain_error,omitempty"`
}

// Device is the status of one drive.
type Device struct {
	Kind DeviceKind `json:"kind"`
	DeviceInfo
	BytesWritten BytesByCause `json:"bytes_written"`
	BytesRead    BytesByCause `json:"bytes_read"`
	// ProjectedLifeDays is the time until GetRatedBytes reaches EnduranceBytes, at the mean rate
	// since the drive was added. It is 0 without a rating, without traffic, or past the rating.
	ProjectedLifeDays float64 `json:"projected_life_days,omitempty"`
}
