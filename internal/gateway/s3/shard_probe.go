package s3

import (
	"errors"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// needsShardProbe reports whether so little of limit is left that a request must ask for one key before it reserves
// size bytes. Requests to an unavailable shard wait and fail there, and leave the remainder to those of other shards.
func (p *resourcePool) needsShardProbe(size int, limit int64) bool {
	return size > unreservedSize && p.getUsedSize()+int64(size) > limit*3/4
}

// probeListing lists the first key of options, if pool needs that before a reservation of size bytes.
func (r *request) probeListing(pool *resourcePool, size int, limit int64, bucket string, options client.ListOptions) error {
	if !pool.needsShardProbe(size, limit) {
		return nil
	}
	options.Limit = 1
	_, err := r.server.store.List(r.connection.ctx, bucket, options)
	return err
}

// probeShards looks up one of keys in each of their shards, as far as a small reservation allows.
func (r *request) probeShards(keys []string) error {
	clusterMap, isProbed := r.server.credentials.maps.GetMap(), map[clustermap.ShardID]bool{}
	var probes []string
	for _, key := range keys {
		if shard := clusterMap.FindShard(tile.NewRoutingKey(r.bucket, key)).ID; !isProbed[shard] && len(probes) < maxSmallWorkSize/infoMemory {
			isProbed[shard], probes = true, append(probes, key)
		}
	}
	if err := r.connection.reserveWorkMemory(len(probes)*infoMemory, reserveTimeout); err != nil {
		return err
	}
	defer r.connection.releaseWorkMemory()
	for index, result := range r.server.store.HeadBatch(r.connection.ctx, r.bucket, probes) {
		if errors.Is(result.Err, client.ErrUnavailable) {
			r.audit.failedKey = probes[index]
			return describeKeyError(probes[index], result.Err)
		}
	}
	return nil
}

// reserveListingMemory is reserveWorkMemory for the listing of bucket with options.
func (r *request) reserveListingMemory(size int, timeout time.Duration, bucket string, options client.ListOptions) error {
	if err := r.probeListing(&r.server.workMemory, size, workMemoryLimit, bucket, options); err != nil {
		return err
	}
	return r.connection.reserveWorkMemory(size, timeout)
}
