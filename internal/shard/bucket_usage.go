package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
)

const (
	usagePollInterval = time.Second
	// usageSlicePause follows each slice of a count, which leaves about half of one core to it.
	usageSlicePause = 250 * time.Microsecond
)

// UploadUsageName is an entry of a UsageByBucket that is no bucket. Its Bytes are a shard's live bytes without the
// sizes of its objects and retained tiles. Over all shards, the pieces of large objects cancel those sizes, which leaves the uploads.
// Its TileCount counts the shards, because a leader of feature level 2 adds no such entry.
const UploadUsageName = tile.UploadsSuffix

// BucketUsage is the objects of one bucket, and the size of their contents.
type BucketUsage struct {
	TileCount int64 `json:"tile_count"`
	Bytes     int64 `json:"bytes"`
	// RetainedCount and RetainedBytes are as in state.BucketUsage.
	RetainedCount int64 `json:"retained_tile_count,omitempty"`
	RetainedBytes int64 `json:"retained_small_bytes,omitempty"`
}

// GetQuotaTileCount returns the tiles that count toward a quota.
func (u BucketUsage) GetQuotaTileCount() int64 { return u.TileCount + u.RetainedCount }

// UsageByBucket lacks the buckets without tiles.
type UsageByBucket map[string]BucketUsage

// Add adds usage to that of bucket.
func (u UsageByBucket) Add(bucket string, usage BucketUsage) {
	sum := u[bucket]
	u[bucket] = BucketUsage{
		TileCount: sum.TileCount + usage.TileCount, Bytes: sum.Bytes + usage.Bytes,
		RetainedCount: sum.RetainedCount + usage.RetainedCount, RetainedBytes: sum.RetainedBytes + usage.RetainedBytes,
	}
}

// GetQuotaBytes returns what counts toward the quota of bucket: its objects, its retained tiles, and the pieces that no object refers to.
// Over some of the shards, it is a lower bound.
func (u UsageByBucket) GetQuotaBytes(bucket string) int64 {
	return u[bucket].Bytes + u[bucket].RetainedBytes + u[bucket+tile.PiecesSuffix].Bytes
}

// AddUsage adds the usage of a shard to sum. It returns false unless this node leads the shard, and has
// counted exactly keys.
func (s *Service) AddUsage(sum UsageByBucket, id clustermap.ShardID, keys tile.Range) bool {
	hosted := s.findReplica(id)
	if hosted == nil || hosted.leader.Load() == nil {
		return false
	}
	hosted.state.RLock()
	defer hosted.state.RUnlock()
	if current := hosted.state.GetRangeState(); current.Phase != state.PhaseActive || current.Keys != keys || !hosted.state.IsUsageComplete() {
		return false
	}
	uploadBytes := hosted.state.GetTotals().LiveBytes - hosted.state.GetTotals().Versions.Bytes
	for bucket, usage := range hosted.state.VisitUsage {
		if !tile.IsInternalBucket(bucket) {
			uploadBytes -= usage.Bytes
		}
		sum.Add(bucket, BucketUsage{TileCount: usage.TileCount, Bytes: usage.Bytes, RetainedCount: usage.RetainedCount, RetainedBytes: usage.RetainedBytes})
	}
	sum.Add(UploadUsageName, BucketUsage{TileCount: 1, Bytes: uploadBytes})
	return true
}

// runUsageCounts counts the indexes that an earlier release has written, one at a time.
func (s *Service) runUsageCounts() {
	for {
		sched.Sleep(s.Scheduler, usagePollInterval)
		for _, hosted := range s.listUncounted() {
			for isComplete := false; !isComplete && s.findReplica(hosted.id) == hosted; sched.Sleep(s.Scheduler, usageSlicePause) {
				var err error
				if isComplete, err = hosted.machine.CountUsage(); err != nil {
					s.Logger.Warn("counting the usage of buckets failed", "shard", hosted.id, "error", err)
					break
				}
			}
		}
	}
}

// listUncounted returns the replicas whose usage is incomplete, the leaders first.
func (s *Service) listUncounted() []*shardReplica {
	s.mutex.RLock()
	replicas := slices.Collect(maps.Values(s.replicas))
	s.mutex.RUnlock()
	replicas = slices.DeleteFunc(replicas, func(hosted *shardReplica) bool {
		hosted.state.RLock()
		defer hosted.state.RUnlock()
		return hosted.state.IsUsageComplete()
	})
	slices.SortFunc(replicas, func(a, b *shardReplica) int { return cmp.Compare(a.id, b.id) })
	var leaders, followers []*shardReplica
	for _, hosted := range replicas {
		if hosted.leader.Load() != nil {
			leaders = append(leaders, hosted)
		} else {
			followers = append(followers, hosted)
		}
	}
	return append(leaders, followers...)
}
