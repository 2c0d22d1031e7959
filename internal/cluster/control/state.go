// Package control is the control group, which replicates the cluster map, and the Agent that
// caches the map on every node.
//
// The map is a set of records, each stamped with the version in which it last changed. A Delta
// is the records that changed after some version. It is the one format of log entries, of updates
// to nodes and of the files on the SSD: JSON whose first field, "format", is the feature level.
//
// The leader serializes all changes. It computes each Delta with a pure function of the current
// State, so replicas only store records and do not depend on the placement algorithm.
package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
)

var errDeltaGap = errors.New("delta starts after the current map version")

type nodeRecord struct {
	clustermap.Node
	Version uint64 `json:"version"`
	// HealthVersion is the last Version that changed more than FillPercent, Silence and History.
	HealthVersion uint64 `json:"health_version"`
	// RingPosition orders the nodes on the placement ring, which wraps around at 2^64.
	RingPosition uint64 `json:"ring_position"`
	// Silence is how long leaders have seen a node that is down stay unresponsive, in steps. A new leader
	// continues from it, so that its predecessors' time counts toward Settings.RepairDelay.
	Silence time.Duration `json:"silence,omitempty"`
	// History is stored like Silence.
	History health.History `json:"history,omitzero"`
	// RevokedIncarnations is the earlier incarnations that forced recoveries have revoked.
	RevokedIncarnations []uint64 `json:"fenced_incarnations,omitempty"`
}

type shardRecord struct {
	clustermap.Shard
	Version uint64 `json:"version"`
	// Home is the node at which the shard's placement starts on the ring.
	Home clustermap.NodeID `json:"home"`
}

type accessRecord struct {
	Version     uint64                           `json:"version"`
	Buckets     map[string]clustermap.Bucket     `json:"buckets"`
	Credentials map[string]clustermap.Credential `json:"credentials"`
	// Standby needs feature level 3.
	Standby standbyCredentials `json:"standby,omitempty"`
	// Revoked needs feature level 4. It has the latest revocations of credentials that a follower could copy, oldest first.
	Revoked []revokedCredential `json:"revoked,omitempty"`
	// Enabled needs feature level 4. It has the revokedCredential.KeyHash of each credential that a failover has added.
	Enabled []uint64 `json:"enabled,omitempty"`
}

// delta brings any state with a version from From onward to Version. Records are in ID order.
type delta struct {
	Format      clustermap.Level    `json:"format"`
	ClusterID   string              `json:"cluster_id"`
	From        uint64              `json:"from"`
	Version     uint64              `json:"version"`
	Settings    clustermap.Settings `json:"settings"`
	Nodes       []nodeRecord        `json:"nodes,omitempty"`
	Shards      []shardRecord       `json:"shards,omitempty"`
	Access      *accessRecord       `json:"access,omitempty"`
	BucketPages []bucketPage        `json:"bucket_pages,omitempty"`
	// VerifiedTime is optional below feature level 3.
	VerifiedTime clustermap.VerifiedTime `json:"verified_time,omitzero"`
	// changesSettings marks a planned change of Settings or VerifiedTime, which have no record.
	changesSettings bool
}

func (d *delta) isEmpty() bool {
	return len(d.Nodes) == 0 && len(d.Shards) == 0 && d.Access == nil && len(d.BucketPages) == 0 && !d.changesSettings
}

func (d *delta) setNode(record nodeRecord) {
	record.Version, record.HealthVersion = d.Version, d.Version
	d.Nodes = append(d.Nodes, record)
}

func (d *delta) setShard(record shardRecord) {
	record.Version = d.Version
	d.Shards = append(d.Shards, record)
}

func (d *delta) setAccess(record accessRecord) {
	record.Version = d.Version
	d.Access = &record
}

// state is one immutable version of the map, with its records. The zero value has version 0.
type state struct {
	clustermap.Map
	// nodeRecords has the node with ID n at index n-1, and shardRecords the shard with ID n at n.
	nodeRecords  []nodeRecord
	shardRecords []shardRecord
	access       accessRecord
	// bucketPages is nil, or has every page at its index.
	bucketPages []bucketPage
	// isLevelUncommitted means that the last applied delta had a level below clustermap.MinLevel.
	isLevelUncommitted bool
}

// newDelta returns an empty change from s to the next version.
func (s *state) newDelta() *delta {
	return &delta{
		Format: s.Settings.GetLevel(), ClusterID: s.ClusterID, From: s.Version, Version: s.Version + 1,
		Settings: s.Settings, VerifiedTime: s.VerifiedTime,
	}
}

// getDelta returns the changes after version from, or nil if there are none.
func (s *state) getDelta(from uint64) *delta {
	if from >= s.Version {
		return nil
	}
	changes := s.newDelta()
	changes.From, changes.Version = from, s.Version
	for _, record := range s.nodeRecords {
		if record.Version > from {
			changes.Nodes = append(changes.Nodes, record)
		}
	}
	for _, record := range s.shardRecords {
		if record.Version > from {
			changes.Shards = append(changes.Shards, record)
		}
	}
	if s.access.Version > from {
		changes.Access = &s.access
	}
	changes.BucketPages = s.listBucketPages(from)
	return changes
}

// getNodesVersion returns the version in which any node last changed, apart from FillPercent.
func (s *state) getNodesVersion() uint64 {
	var version uint64
	for index := range s.nodeRecords {
		version = max(version, s.nodeRecords[index].HealthVersion)
	}
	return version
}

// mergeRecords returns a copy of records in which each changed record is replaced or appended.
func mergeRecords[T any](records, changed []T, getIndex func(T) int) ([]T, error) {
	records = slices.Clone(records)
	for _, record := range changed {
		switch index := getIndex(record); {
		case index < 0 || index > len(records):
			return nil, fmt.Errorf("delta has record index %d, but the map has %d records", index, len(records))
		case index == len(records):
			records = append(records, record)
		default:
			records[index] = record
		}
	}
	return records, nil
}

// apply returns the state after changes, or s if changes is nil or not newer.
func (s *state) apply(changes *delta) (*state, error) {
	if changes == nil {
		return s, nil
	}
	switch err := checkFormat(changes.Format); {
	case err != nil:
		return nil, err
	case s.Version > 0 && changes.ClusterID != s.ClusterID:
		return nil, fmt.Errorf("received a map of cluster %s, but this node belongs to cluster %s", changes.ClusterID, s.ClusterID)
	case changes.Version <= s.Version:
		return s, nil
	case changes.From > s.Version:
		return nil, errDeltaGap
	}
	next := *s
	if isLaterGeneration(changes.Version, s.Version) {
		next = state{} // The delta has every record, and s may have others that the recovery has lost.
	}
	next.ClusterID, next.Version, next.Settings = changes.ClusterID, changes.Version, changes.Settings
	next.VerifiedTime = changes.VerifiedTime
	next.Settings.Level = changes.Settings.GetLevel()
	next.isLevelUncommitted = next.Settings.Level != changes.Settings.Level
	if err := errors.Join(next.mergeNodes(changes.Nodes), next.mergeShards(changes.Shards), next.mergeAccess(changes)); err != nil {
		return nil, err
	}
	if len(next.Shards) == 0 {
		return nil, errors.New("map has no data shard")
	}
	return &next, nil
}

func (s *state) mergeNodes(changed []nodeRecord) (err error) {
	if len(changed) == 0 {
		return nil
	}
	s.nodeRecords, err = mergeRecords(s.nodeRecords, changed, func(record nodeRecord) int { return int(record.ID) - 1 })
	s.Nodes = make([]clustermap.Node, len(s.nodeRecords))
	for index := range s.nodeRecords {
		s.Nodes[index] = s.nodeRecords[index].Node
	}
	return err
}

func (s *state) mergeShards(changed []shardRecord) (err error) {
	if len(changed) == 0 {
		return nil
	}
	if s.shardRecords, err = mergeRecords(s.shardRecords, changed, func(record shardRecord) int { return int(record.ID) }); err != nil {
		return err
	}
	s.Control = s.shardRecords[clustermap.ControlShard].Shard
	s.Shards, s.PendingShards = make([]clustermap.Shard, 0, len(s.shardRecords)), nil
	for _, record := range s.shardRecords[1:] {
		if record.Parent != 0 {
			s.PendingShards = append(s.PendingShards, record.Shard)
		} else {
			s.Shards = append(s.Shards, record.Shard)
		}
	}
	slices.SortFunc(s.Shards, func(a, b clustermap.Shard) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	return nil
}
