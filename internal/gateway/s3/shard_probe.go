package s3

import (
	"context"
	"errors"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// The part of a pool above this fraction is kept for the requests whose shards answer.
	sharedMemoryNumerator, sharedMemoryDenominator = 3, 4
	// trialReadTimeout is how long a read may hold work memory of that part.
	trialReadTimeout = 500 * time.Millisecond
)

// needsShardProbe reports whether so little of limit is left that a request must ask for one key before it reserves
// size bytes. Requests to an unavailable shard wait and fail there, and leave the remainder to those of other shards.
func (p *resourcePool) needsShardProbe(size int, limit int64) bool {
	return size > unreservedSize && p.getUsedSize()+int64(size) > limit*sharedMemoryNumerator/sharedMemoryDenominator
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

// readWithWorkMemory calls read while the request holds size bytes, and no other work memory. A probe does not reach each
// shard of a read. So a read that is slow, and has memory of the pool's last part, releases that and starts again in the other.
func (r *request) readWithWorkMemory(size int, timeout time.Duration, read func(context.Context) error) error {
	current, pool := r.connection, &r.server.workMemory
	if err := current.reserveWorkMemory(size, timeout); err != nil {
		return err
	}
	const sharedLimit = workMemoryLimit * sharedMemoryNumerator / sharedMemoryDenominator
	if size > unreservedSize && pool.getUsedSize() > sharedLimit {
		trial, cancel := context.WithTimeout(current.ctx, trialReadTimeout)
		defer cancel()
		if err := read(trial); err == nil || trial.Err() == nil || current.ctx.Err() != nil {
			return err
		}
		current.releaseWorkMemory()
		if err := current.acquireWorkMemory(size, sharedLimit, timeout); err != nil {
			return err
		}
	}
	return read(current.ctx)
}

// listWithWorkMemory is readWithWorkMemory for the listing of bucket with options.
func (r *request) listWithWorkMemory(size int, timeout time.Duration, bucket string, options client.ListOptions, list func(context.Context) error) error {
	if err := r.probeListing(&r.server.workMemory, size, workMemoryLimit, bucket, options); err != nil {
		return err
	}
	return r.readWithWorkMemory(size, timeout, list)
}

// listPage lists one page of bucket, whose options.Limit is above 0. The request then holds its work memory.
func (r *request) listPage(bucket string, options client.ListOptions) (page client.ListPage, err error) {
	err = r.listWithWorkMemory(options.Limit*infoMemory, reserveTimeout, bucket, options, func(ctx context.Context) (err error) {
		page, err = r.server.store.List(ctx, bucket, options)
		return err
	})
	return page, err
}
