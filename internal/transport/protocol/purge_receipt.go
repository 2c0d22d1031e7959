package protocol

import (
	"time"
)

// PurgeCounts is the work of a purge. Deleted tiles that were already freed are in none of them.
type PurgeCounts struct {
	// SegmentCount is the segments that were rewritten or freed, and PayloadCount the staged payloads that were rewritten.
	SegmentCount int `json:"segment_count"`
	PayloadCount int `json:"payload_count"`
}

// Add adds other to the counts.
func (c *PurgeCounts) Add(other PurgeCounts) {
	c.SegmentCount += other.SegmentCount
	c.PayloadCount += other.PayloadCount
}

// PurgeReceipt describes a finished purge.
type PurgeReceipt struct {
	ID string `json:"id"`
	// AccessKey, Owner and Source are set by the node that logs the receipt.
	AccessKey  string    `json:"access_key"`
	Owner      string    `json:"owner"`
	Source     string    `json:"source"`
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	Bucket     string    `json:"bucket"`
	Prefix     string    `json:"prefix,omitempty"`
	// IsWholeName means that Prefix has selected a whole name, and no longer ones.
	IsWholeName bool `json:"is_whole_name,omitempty"`
	ShardCount  int  `json:"shard_count"`
	PurgeCounts
	// ConfirmedNodes have erased the tiles, and PendingNodes may still hold some. Both are IDs in order.
	ConfirmedNodes []int `json:"confirmed_nodes"`
	PendingNodes   []int `json:"pending_nodes"`
	// RemovedNodes is the IDs of the former members, whose disks no purge reaches.
	RemovedNodes []int `json:"removed_nodes,omitempty"`
	// BoundaryShards is the IDs of the shards whose first boundary has a selected name, which no purge erases.
	BoundaryShards []int `json:"boundary_shards,omitempty"`
	// HasLiveTiles means that selected tiles are not deleted. HasUnselectedFiles means that a live or retained key has the
	// purged name and an extension, like NAME.svs. Each is false if the credential may not list those keys.
	HasLiveTiles       bool `json:"has_live_tiles,omitempty"`
	HasUnselectedFiles bool `json:"has_unselected_files,omitempty"`
	// IsAuditLocked means that the purge has removed no name from the audit log.
	IsAuditLocked bool `json:"is_audit_locked,omitempty"`
	// IsLogged reports that the audit log has stored the receipt.
	IsLogged bool `json:"is_logged,omitempty"`
}
