package control

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	heartbeatInterval = time.Second
	// downTimeout is the silence after which the leader marks a node down.
	downTimeout = 3 * time.Second
	// commitTimeout bounds each wait of the leader for its log.
	commitTimeout = 2 * time.Second
	// refreshTimeout bounds a request that changes nothing, and changeTimeout one that does,
	// including the search for the leader.
	refreshTimeout = 2 * time.Second
	changeTimeout  = 3 * time.Second
)

// NodeReport is what a node sends in each heartbeat.
type NodeReport struct {
	StorageEpoch     uint64        `json:"storage_epoch"`
	FillPercent      int           `json:"fill_percent"`
	IsFileSystemFull bool          `json:"is_file_system_full,omitempty"`
	CapacityBytes    int64         `json:"capacity_bytes,omitempty"`
	IsRebuilding     bool          `json:"is_rebuilding,omitempty"`
	Groups           []GroupReport `json:"groups,omitempty"`
	// CheckpointQuotaBytes is 0 below feature level 3.
	CheckpointQuotaBytes int64 `json:"checkpoint_quota_bytes,omitempty"`
	// Observations is health.Prober.ListObservations. A node of feature level 2 neither sends nor reads it.
	Observations []health.Observation `json:"observations,omitempty"`
	// Measurements is zero below feature level 3.
	Measurements health.Measurements `json:"measurements,omitzero"`
}

type heartbeat struct {
	Location
	NodeCounters
	NodeReport
}

// leaderRequest has at most one operation. Without any, it is a linearizable read of the map.
type leaderRequest struct {
	Format       clustermap.Level          `json:"format"`
	ClusterID    string                    `json:"cluster_id"`
	KnownVersion uint64                    `json:"known_version"`
	Heartbeat    *heartbeat                `json:"heartbeat,omitempty"`
	Join         *joinRequest              `json:"join,omitempty"`
	Bucket       *protocol.BucketRequest   `json:"bucket,omitempty"`
	Admin        *AdminRequest             `json:"admin,omitempty"`
	Split        *splitRequest             `json:"split,omitempty"`
	Counters     []NodeCounters            `json:"counters,omitempty"`
	Recovery     *recoveryRequest          `json:"recovery,omitempty"`
	Follower     *protocol.FollowerRequest `json:"follower,omitempty"`
	// FollowerPurge needs feature level 4.
	FollowerPurge *followerPurge `json:"follower_purge,omitempty"`
	// HasNodeSecret means that the sender of Admin has authenticated as a node.
	HasNodeSecret bool `json:"has_node_secret,omitempty"`
	// RenewedBucket is that of protocol.GetMapRequest.
	RenewedBucket string `json:"renewed_bucket,omitempty"`
	// MaxLevel is the highest feature level of the sender.
	MaxLevel clustermap.Level `json:"max_level,omitempty"`
	// UnreachableAddress asks a follower to relay the request if its leader has this address.
	UnreachableAddress string `json:"unreachable_address,omitempty"`
}

type leaderResponse struct {
	// Status is StatusOK or StatusInvalid. The sender retries after any other.
	Status         protocol.Status  `json:"status,omitempty"`
	Message        string           `json:"message,omitempty"`
	Outcome        protocol.Outcome `json:"outcome,omitempty"`
	IsVersionStale bool             `json:"is_fence_stale,omitempty"`
	// IsPossibleCopy is that of protocol.MapResponse.
	IsPossibleCopy bool `json:"is_possible_copy,omitempty"`
	// IsInMinority means that the answer renews no credential lease.
	IsInMinority bool `json:"is_in_minority,omitempty"`
	// JudgesNodes is set only below feature level 3, where a leader of version 2.1 does not.
	JudgesNodes bool `json:"judges_nodes,omitempty"`
	// LeaderAddress is a hint that comes with StatusNotLeader, or empty.
	LeaderAddress string               `json:"leader_address,omitempty"`
	Delta         *delta               `json:"delta,omitempty"`
	Counters      []CounterRecord      `json:"counters,omitempty"`
	Follower      *clustermap.Follower `json:"follower,omitempty"`
	FollowerPurge followerPurgeResult  `json:"follower_purge,omitzero"`
}

// AdminAction selects what an AdminRequest does.
type AdminAction string

// The admin actions.
const (
	DrainNode        AdminAction = "drain_node"
	UndrainNode      AdminAction = "undrain_node"
	RemoveNode       AdminAction = "remove_node"
	CreateCredential AdminAction = "create_credential"
	RevokeCredential AdminAction = "revoke_credential"
	ListCredentials  AdminAction = "list_credentials"
	HoldNodes        AdminAction = "hold_nodes"
	ChangeSettings   AdminAction = "change_settings"
	StartRebalance   AdminAction = "start_rebalance"
	CancelRebalance  AdminAction = "cancel_rebalance"
	FinalizeUpgrade  AdminAction = "finalize_upgrade"
	ConfirmTime      AdminAction = "confirm_time"
	FailOver         AdminAction = "fail_over"
	ResetBackup      AdminAction = "reset_backup"
)

// AutomaticScrubPeriod in AdminRequest.Settings restores the default.
const AutomaticScrubPeriod time.Duration = -1

// AdminRequest changes nodes, a credential, the settings or the feature level. It needs a cluster-wide admin credential.
type AdminRequest struct {
	// Administer sets ID, which deduplicates its attempts, and ExpectedVersion, which is as in protocol.BucketRequest.
	ID              protocol.RequestID    `json:"id"`
	ExpectedVersion uint64                `json:"fence,omitempty"`
	Action          AdminAction           `json:"action"`
	Node            clustermap.NodeID     `json:"node,omitempty"`
	AccessKey       string                `json:"access_key,omitempty"`
	Credential      clustermap.Credential `json:"credential,omitzero"`
	Level           clustermap.Level      `json:"level,omitempty"`
	// CheckedVersion, unless 0, is the map version in which the sender has checked Node. A later change of Node fails the request.
	CheckedVersion uint64 `json:"checked_version,omitempty"`
	// Nodes and HoldTime are for HoldNodes. A HoldTime of 0 releases the nodes.
	Nodes    []clustermap.NodeID `json:"nodes,omitempty"`
	HoldTime time.Duration       `json:"hold_time,omitempty"`
	// Settings has the durations that ChangeSettings replaces.
	Settings clustermap.Settings `json:"settings,omitzero"`
	// Bucket is for FailOver and ResetBackup. AppliesSettings makes FailOver put the clustermap.StandbySettings in force.
	AppliesSettings bool   `json:"applies_settings,omitempty"`
	Bucket          string `json:"bucket,omitempty"`
	// Goal and PlannedBytes are for StartRebalance.
	Goal         clustermap.RebalanceGoal `json:"goal,omitzero"`
	PlannedBytes int64                    `json:"planned_bytes,omitempty"`
	// Time is the present time, for ConfirmTime. With IsElapsed, the unverified time counts toward all ages.
	IsElapsed bool      `json:"is_elapsed,omitempty"`
	Time      time.Time `json:"time,omitzero"`
}

// AdminResponse has the credentials after the request, without their secret keys.
type AdminResponse struct {
	Credentials map[string]clustermap.Credential `json:"credentials"`
}

type countersRequest struct {
	Counters []NodeCounters `json:"counters"`
}

func newRequestID(scheduler sched.Scheduler) (id protocol.RequestID) {
	for index := range id {
		id[index] = byte(scheduler.Random())
	}
	return id
}

// RecordCounters durably merges counters into the control group's records, and returns the records
// of all nodes. Without counters, or if that fails, it returns the records that the member of the
// control group at address has applied.
func RecordCounters(ctx context.Context, transport rpc.Transport, address string, counters []NodeCounters) ([]CounterRecord, error) {
	return rpc.CallJSON[[]CounterRecord](ctx, transport, address, rpc.MethodRecordCounters, 2*refreshTimeout, countersRequest{Counters: counters})
}
