package client

import (
	"context"
	"crypto/md5"
	"io"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
)

// IssueWriteTicket is for the S3 gateway. It returns the encoded ticket for a request that writes keys, or
// without keys for one that creates the bucket.
func (c *Client) IssueWriteTicket(ctx context.Context, callID, bucket string, keys []string) (string, error) {
	if len(keys) == 0 {
		return router.Ticket{CallID: callID, MapVersion: c.maps.GetMap().Version}.Encode(), nil
	}
	clusterMap, err := c.getMapWithBucket(ctx, bucket)
	if err != nil {
		return "", err
	}
	var shards []*clustermap.Shard
	isListed := map[clustermap.ShardID]bool{}
	for _, key := range keys {
		if shard := clusterMap.FindShard(tile.NewRoutingKey(bucket, key)); !isListed[shard.ID] {
			shards, isListed[shard.ID] = append(shards, shard), true
		}
	}
	if len(shards) > router.MaxTicketShardCount {
		return "", newTooLargeError("the keys are in %d shards, and a write ticket covers at most %d", len(shards), router.MaxTicketShardCount)
	}
	return c.router.NewTicket(ctx, callID, bucket, shards).Encode(), nil
}

// PreparePuts is for the S3 gateway, and precedes the ticket of puts that are costly to repeat. A shard that registers
// a directory may make its earlier fences stale. This causes that now, by a put whose condition never holds.
func (c *Client) PreparePuts(ctx context.Context, bucket string, keys []string) {
	clusterMap, randomMD5 := c.maps.GetMap(), [md5.Size]byte(router.NewRequestID(c.scheduler))
	var failing []Tile
	isListed := map[clustermap.ShardID]bool{}
	for _, key := range keys {
		if shard := clusterMap.FindShard(tile.NewRoutingKey(bucket, key)); !isListed[shard.ID] {
			failing, isListed[shard.ID] = append(failing, Tile{Key: key, Condition: Condition{IfMD5: &randomMD5}}), true
		}
	}
	c.PutBatch(detachContext(ctx), bucket, failing) // The write reports any error.
}

// resolveObject returns the result of an earlier PutObject with the ticket of ctx. The request ID does not depend on
// the content, so it stores no piece, which a full cluster would refuse.
func (c *Client) resolveObject(ctx context.Context, bucket string, source Object) (Info, error) {
	if _, err := io.Copy(io.Discard, source.Content); err != nil {
		return Info{}, err
	}
	return c.Put(ctx, bucket, Tile{Key: source.Key})
}

// regroupByTicket undoes the splits since the ticket of ctx, so that every copy of a request has the same writes.
func (c *Client) regroupByTicket(ctx context.Context, batches []shardBatch) []shardBatch {
	merged := batches[:0]
	for _, batch := range batches {
		batch.shard = c.router.FindTicketShard(ctx, batch.shard)
		if last := len(merged) - 1; last >= 0 && merged[last].shard == batch.shard {
			merged[last].entries = slices.Concat(merged[last].entries, batch.entries)
		} else {
			merged = append(merged, batch)
		}
	}
	return merged
}
