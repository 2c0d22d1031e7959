package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// FencePrefix is for the S3 gateway. Once it has returned, each put under prefix whose ticket was issued before the
// call is applied or never will be. It changes no tile, so unlike DeletePrefix it can be delayed or repeated.
func (c *Client) FencePrefix(ctx context.Context, bucket, prefix string) error {
	if err := validatePrefix(bucket, prefix); err != nil {
		return err
	}
	if err := c.maps.GetMap().RequireLevel(clustermap.Level3, "a prefix fence"); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	// Its read of the catalog fences the localities that the catalog lacks.
	deletion := c.newPrefixDelete(bucket, prefix, time.Time{})
	for cursor := (protocol.Cursor{HasMore: true}); cursor.HasMore; {
		groups, next, err := deletion.readGroups(ctx, cursor.From)
		if err != nil {
			return err
		}
		err = c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
			return deletion.fenceGroups(ctx, clusterMap, groups)
		})
		if err != nil {
			return err
		}
		cursor = next
	}
	return nil
}

// fenceGroups fences each locality of groups in every shard that has a part of it under the prefix.
func (d *prefixDelete) fenceGroups(ctx context.Context, clusterMap *clustermap.Map, groups []*localityGroup) error {
	prefixesByShard := map[tile.RoutingKey][]string{}
	for _, group := range groups {
		for _, localityPrefix := range group.batched {
			key := tile.NewPositionKey(d.bucket, localityPrefix, max(localityPrefix, d.prefix))
			for end := tile.GetPrefixEnd(key); key != "" && key < end; {
				keys := clusterMap.FindShard(key).Range
				prefixesByShard[keys.Start], key = append(prefixesByShard[keys.Start], localityPrefix), keys.End
			}
		}
	}
	shardStarts := slices.Sorted(maps.Keys(prefixesByShard))
	return d.client.runRequests(len(shardStarts), func(index int) error {
		shard := clusterMap.FindShard(shardStarts[index])
		request := protocol.FencePrefixRequest{Bucket: d.bucket, Prefix: d.prefix, RangeEnd: shard.Range.End}
		for chunk := range slices.Chunk(prefixesByShard[shard.Range.Start], protocol.MaxDeletedLocalityCount) {
			request.LocalityPrefixes = chunk
			_, err := d.client.router.Call(ctx, shard.ID, rpc.MethodFencePrefix, d.client.timeout, request.Encode()...)
			if err != nil {
				return convertError(err)
			}
		}
		return nil
	})
}
