package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// batchEntry is one valid key of a batch.
type batchEntry struct {
	// index is the key's position in the caller's slice and in the results.
	index      int
	routingKey tile.RoutingKey
}

// shardBatch is entries of one shard, in routing key order.
type shardBatch struct {
	shard   clustermap.ShardID
	entries []batchEntry
}

// runBatch sorts entries, groups them by shard and calls send, which sets their results. It
// repeats this with a refreshed map for the entries whose result is errWrongShard.
func (c *Client) runBatch(ctx context.Context, bucket string, entries []batchEntry, results []Result, send func([]shardBatch)) {
	if len(entries) == 0 {
		return
	}
	slices.SortFunc(entries, func(a, b batchEntry) int {
		return cmp.Or(cmp.Compare(a.routingKey, b.routingKey), cmp.Compare(a.index, b.index))
	})
	err := c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
		send(groupByShard(clusterMap, entries))
		entries = slices.DeleteFunc(entries, func(entry batchEntry) bool { return !errors.Is(results[entry.index].Err, errWrongShard) })
		if len(entries) > 0 {
			return errWrongShard
		}
		return nil
	})
	failEntries(entries, results, err)
}

func groupByShard(clusterMap *clustermap.Map, entries []batchEntry) []shardBatch {
	var batches []shardBatch
	for len(entries) > 0 {
		shard := clusterMap.FindShard(entries[0].routingKey)
		count := 1
		for count < len(entries) && shard.Range.Contains(entries[count].routingKey) {
			count++
		}
		batches, entries = append(batches, shardBatch{shard.ID, entries[:count]}), entries[count:]
	}
	return batches
}

func failEntries(entries []batchEntry, results []Result, err error) {
	for _, entry := range entries {
		results[entry.index].Err = err
	}
}
