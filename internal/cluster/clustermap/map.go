// Package clustermap defines the cluster map: the nodes, shards, buckets and credentials that the
// control group replicates and that every node and client caches.
package clustermap

import (
	"cmp"
	"context"
	"sort"
	"time"

	"stripeseal/internal/base/tile"
)

// NodeID identifies a machine. IDs count from 1, survive the loss of its disks and are never
// reused. Zero means no node.
type NodeID uint32

// ShardID identifies a Raft group. Data shards count from 1.
type ShardID uint32

const (
	// ControlShard is the ID of the control group.
	ControlShard ShardID = 0
	// VoterCount is the number of voters of every Raft group.
	VoterCount = 5
	// QuorumSize is the number of voters that a group needs.
	QuorumSize = VoterCount/2 + 1
	// PayloadCopyCount is the number of replicas that store each staged payload.
	PayloadCopyCount = 3
)

// NodeState is the control group's view of a node.
type NodeState string

const (
	// NodeUp is a node that sends heartbeats, and that its peers can fetch from.
	NodeUp NodeState = "up"
	// NodeDown is an unresponsive or unreachable node. It gets no new chunks, and nothing is rebuilt yet.
	NodeDown NodeState = "down"
	// NodeLost is a node that has been down for Settings.RepairDelay, or flapping for that long in all. Its data is rebuilt.
	NodeLost NodeState = "lost"
	// NodeRemoved is a node that an operator has removed permanently.
	NodeRemoved NodeState = "removed"
)

// Node is one machine.
type Node struct {
	ID         NodeID    `json:"id"`
	Address    string    `json:"address"`
	S3Endpoint string    `json:"s3_endpoint,omitempty"`
	Rack       string    `json:"rack,omitempty"`
	State      NodeState `json:"state"`
	// Demotion is ignored by a node of feature level 2, which acts on State alone.
	Demotion Demotion `json:"demotion,omitzero"`
	// SlowDisk is "", or the evidence that a capacity disk of a node in normal service is slow.
	SlowDisk string `json:"slow_disk,omitempty"`
	// SheddingEvidence is "", or why a node in normal service leads only the shards for which no other has room. It needs Level4.
	SheddingEvidence string `json:"shedding_evidence,omitempty"`
	// IsDraining marks a node whose replicas and chunks are being moved to other nodes.
	IsDraining bool `json:"is_draining,omitempty"`
	// HoldTime is what remains of a maintenance hold, during which a node that is down does not become lost.
	HoldTime time.Duration `json:"hold_time,omitempty"`
	// Incarnation is chosen at random when the node's SSD is formatted.
	Incarnation uint64 `json:"incarnation"`
	// StorageEpoch changes whenever the node may have lost a chunk. See chunkstore.Client.
	StorageEpoch uint64 `json:"storage_epoch"`
	// FillPercent is the allocated share of the node's capacity disks, in coarse steps. It is 100
	// if the node has no working capacity disk.
	FillPercent int `json:"fill_percent,omitempty"`
	// IsFileSystemFull marks a node whose file systems refuse chunks, whatever FillPercent is.
	IsFileSystemFull bool `json:"is_file_system_full,omitempty"`
	// CheckpointQuotaBytes is the capacity that the cluster reserves for the checkpoints of the node's leaders.
	CheckpointQuotaBytes int64 `json:"checkpoint_quota_bytes,omitempty"`
	// CapacityBytes is the size of the capacity disks that take chunks.
	CapacityBytes int64 `json:"capacity_bytes,omitempty"`
	// IsRebuilding marks a node that is rebuilding a slot table. It may have more space afterwards.
	IsRebuilding bool `json:"is_rebuilding,omitempty"`
}

// Shard is one Raft group.
type Shard struct {
	ID    ShardID    `json:"id"`
	Range tile.Range `json:"range"`
	// Nodes is the intended placement: VoterCount distinct nodes, the preferred leader first. The
	// group's leader changes the Raft membership to match it.
	Nodes []NodeID `json:"nodes"`
	// Parent is the shard that a pending shard is being split from.
	Parent ShardID `json:"parent,omitempty"`
	// SplitFrom remains after Parent is cleared. It is 0 after a split at feature level 1.
	SplitFrom ShardID `json:"split_from,omitempty"`
	// BootstrapNodes is the first members of a shard that a split has created, or of a recovered control group.
	BootstrapNodes []NodeIncarnation `json:"founders,omitempty"`
	// Recovery is zero unless the group has been recovered by force.
	Recovery Recovery `json:"recovery,omitzero"`
}

// NodeIncarnation identifies one incarnation of a node.
type NodeIncarnation struct {
	Node        NodeID `json:"node"`
	Incarnation uint64 `json:"incarnation"`
}

// Settings are the cluster-wide parameters.
type Settings struct {
	// ChunkSize is the largest chunk on a capacity disk, header included; a multiple of 4 KiB.
	ChunkSize int `json:"chunk_size"`
	// RepairDelay is how long a node stays NodeDown before it becomes NodeLost.
	RepairDelay time.Duration `json:"repair_delay"`
	// ReclaimTime is the time T of the reclaim bound.
	ReclaimTime time.Duration `json:"reclaim_time"`
	// ScrubPeriod is the time in which every chunk is verified once. With 0, it depends on the disk.
	ScrubPeriod time.Duration `json:"scrub_period,omitempty"`
	// SlideIndexDelay is 0 for the default.
	SlideIndexDelay time.Duration `json:"slide_index_delay,omitempty"`
	// The zero values of Audit and AuditRetention are the defaults.
	Audit          AuditMode     `json:"audit,omitempty"`
	AuditRetention time.Duration `json:"audit_retention,omitempty"`
	// IsAuditLocked forbids a shorter AuditRetention, AuditAdmin after AuditAll, and redaction by a purge. It needs Level3.
	IsAuditLocked bool `json:"is_audit_locked,omitempty"`
	// Level is the feature level in force; see GetLevel.
	Level     Level     `json:"level,omitempty"`
	Rebalance Rebalance `json:"rebalance,omitzero"`
	// Level3End is 0 unless the level was raised to Level4; see GetLevel3End.
	Level3End int64 `json:"level3_end,omitempty"`
	// ObjectCheck needs Level4.
	ObjectCheck ObjectCheck `json:"object_check,omitzero"`
}

// DefaultSlideIndexDelay outlasts the upload of a slide, and the checks and corrections that follow it.
const DefaultSlideIndexDelay = 6 * time.Hour

// GetSlideIndexDelay returns the time without a change after which a slide gets its slide index.
func (s Settings) GetSlideIndexDelay() time.Duration {
	return cmp.Or(s.SlideIndexDelay, DefaultSlideIndexDelay)
}

// GetMaxTileSize returns the limit of a tile's content. It fits the narrowest stripe.
func (s Settings) GetMaxTileSize() int { return min(tile.MaxSize, 2*s.ChunkSize) }

// Map is one immutable version of the cluster map.
type Map struct {
	ClusterID string   `json:"cluster_id"`
	Version   uint64   `json:"version"`
	Settings  Settings `json:"settings"`
	// VerifiedTime is zero in a map that is sent to a client.
	VerifiedTime VerifiedTime `json:"-"`
	// Nodes has the node with ID n at index n-1.
	Nodes   []Node `json:"nodes"`
	Control Shard  `json:"control"`
	// Shards is ordered by range, and covers all routing keys.
	Shards []Shard `json:"shards"`
	// PendingShards is the children of unfinished splits. No client sends requests to them yet.
	PendingShards []Shard           `json:"pending_shards,omitempty"`
	Buckets       map[string]Bucket `json:"buckets"`
	// OnlyBucket, unless nil, is the only name that Buckets can have for the client that gets this map.
	OnlyBucket *string `json:"only_bucket,omitempty"`
	// Credentials is keyed by access key. It is empty in a map that is sent to a client.
	Credentials map[string]Credential `json:"credentials,omitempty"`
	// LegalHolds is nil in a map that is sent to a client.
	LegalHolds     *LegalHolds `json:"-"`
	LegalHoldCount int         `json:"legal_hold_count,omitempty"`
}

// GetNode returns the node with the given ID, or nil.
func (m *Map) GetNode(id NodeID) *Node {
	if id == 0 || int(id) > len(m.Nodes) {
		return nil
	}
	return &m.Nodes[id-1]
}

// FindShard returns the shard whose range contains key.
func (m *Map) FindShard(key tile.RoutingKey) *Shard {
	return &m.Shards[sort.Search(len(m.Shards), func(index int) bool { return m.Shards[index].Range.Start > key })-1]
}

// FindPendingShard returns the child of an unfinished split whose range has key, or nil.
func (m *Map) FindPendingShard(key tile.RoutingKey) *Shard {
	for index := range m.PendingShards {
		if m.PendingShards[index].Range.Contains(key) {
			return &m.PendingShards[index]
		}
	}
	return nil
}

// GetShard returns the shard or the control group with the given ID, or nil.
func (m *Map) GetShard(id ShardID) *Shard {
	if id == ControlShard {
		return &m.Control
	}
	for _, shards := range [...][]Shard{m.Shards, m.PendingShards} {
		for index := range shards {
			if shards[index].ID == id {
				return &shards[index]
			}
		}
	}
	return nil
}

// Source is a process's cache of the map.
type Source interface {
	// GetMap returns the cached map without blocking, or nil before the first one has arrived.
	GetMap() *Map
	// RefreshMap returns a map that includes every change committed before the call.
	RefreshMap(ctx context.Context) (*Map, error)
}
