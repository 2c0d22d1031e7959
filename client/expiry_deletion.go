package client

import (
	"context"
	"math"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/lifecycle"
	"stripeseal/internal/transport/protocol"
)

// NewExpiryDeletion returns the requests of one round of a lifecycle rule. It is only for nodes.
func NewExpiryDeletion(client *Client, bucket, prefix string, cutoff time.Time) lifecycle.Deletion {
	return expiryDeletion{client.newPrefixDelete(bucket, prefix, cutoff)}
}

type expiryDeletion struct{ *prefixDelete }

func (d expiryDeletion) ListLocalities(ctx context.Context, from string) ([]lifecycle.Localities, protocol.Cursor, error) {
	groups, next, err := d.readGroups(ctx, from)
	listed := make([]lifecycle.Localities, len(groups))
	for index, group := range groups {
		listed[index] = lifecycle.Localities{Shard: group.shard, Prefixes: group.batched}
	}
	return listed, next, err
}

func (d expiryDeletion) DeleteTiles(ctx context.Context, selected []lifecycle.Localities) []lifecycle.Result {
	groups := make([]*localityGroup, len(selected))
	for index, localities := range selected {
		groups[index] = &localityGroup{shard: localities.Shard, batched: localities.Prefixes, oldestKeptAt: math.MaxInt64}
	}
	// Each group keeps its own error, and stops no other group.
	_ = d.deleteGroups(ctx, groups, func(count int, task func(index int) error) error {
		sched.RunLimited(d.client.scheduler, count, maxParallelRequests, func(index int) { _ = task(index) })
		return nil
	})
	results := make([]lifecycle.Result, len(groups))
	for index, group := range groups {
		result := &results[index]
		*result = lifecycle.Result{Shard: group.shard, Err: group.failure.getError(), OldestKeptAt: group.oldestKeptAt}
		for _, single := range group.single {
			result.Large = append(result.Large, lifecycle.LargeLocality{Prefix: single.prefix, OldestKeptAt: single.oldestKeptAt})
		}
	}
	return results
}

func (d expiryDeletion) GetDeletedCount() int { return int(d.deletedCount.Load()) }
