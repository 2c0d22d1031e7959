package client

import (
	"context"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/router"
	"stripeseal/internal/tile"
)

// IssueWriteTicket is for the S3 gateway. It returns the encoded ticket for a request that writes keys.
func (c *Client) IssueWriteTicket(ctx context.Context, callID, bucket string, keys []string) (string, error) {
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
