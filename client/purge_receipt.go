package client

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// PurgeReceipt says who has purged what and when, and which nodes have confirmed it.
type PurgeReceipt = protocol.PurgeReceipt

// issueReceipt completes result.Receipt, and has a node log it. The purge stands even if that fails.
func (c *Client) issueReceipt(ctx context.Context, result *PurgeResult, bucket, prefix string, startedAt time.Time) {
	id, receipt := router.NewRequestID(c.scheduler), &result.Receipt
	receipt.ID, receipt.Bucket, receipt.Prefix = hex.EncodeToString(id[:]), bucket, prefix
	receipt.StartedAt, receipt.FinishedAt = startedAt.UTC(), c.scheduler.WallTime().UTC()
	receipt.PendingNodes = append([]int{}, result.PendingNodes...)
	// No shard asks a node after its removal.
	members := listMemberIDs(c.maps.GetMap())
	receipt.ConfirmedNodes = slices.DeleteFunc(append([]int{}, receipt.ConfirmedNodes...), func(id int) bool {
		return slices.Contains(result.PendingNodes, id) || !slices.Contains(members, id)
	})
	receipt.RemovedNodes, receipt.BoundaryShards = listRemovedIDs(c.maps.GetMap()), listBoundaryShards(c.maps.GetMap(), receipt)
	if len(receipt.PendingNodes) < len(members) {
		c.describeKeptTiles(ctx, receipt)
	}
	address, _ := c.control.findServingNode(ctx, true)
	if address == nil {
		return
	}
	if logged, err := rpc.CallJSON[PurgeReceipt](ctx, c.control.transport, *address, rpc.MethodLogPurge, c.timeout, receipt); err == nil {
		receipt.AccessKey, receipt.Owner, receipt.Source, receipt.IsLogged = logged.AccessKey, logged.Owner, logged.Source, logged.IsLogged
	}
}

// describeKeptTiles sets what receipt says of the tiles that a reader might take for erased.
func (c *Client) describeKeptTiles(ctx context.Context, receipt *PurgeReceipt) {
	selection := Selection{Prefix: receipt.Prefix, IsPartial: !receipt.IsWholeName}
	keys, prefixes := selection.Expand()
	receipt.HasLiveTiles = slices.ContainsFunc(prefixes, func(prefix string) bool {
		hasKey, _ := c.hasKeyWithPrefix(ctx, receipt.Bucket, prefix)
		return hasKey
	}) || slices.ContainsFunc(keys, func(key string) bool {
		_, err := c.Head(ctx, receipt.Bucket, key)
		return err == nil
	})
	files := Selection{Prefix: receipt.Prefix + ".", IsPartial: true}
	if selection.ContainsPrefix(files.Prefix) {
		return
	}
	// At most one of those keys is selected.
	page, _ := c.List(ctx, receipt.Bucket, ListOptions{Prefix: files.Prefix, Limit: 2})
	receipt.HasUnselectedFiles = slices.ContainsFunc(page.Tiles, func(info Info) bool { return !selection.Contains(info.Key) })
	if !receipt.HasUnselectedFiles && c.hasUndeletePeriod(receipt.Bucket) {
		retained, _ := c.ListRetained(ctx, receipt.Bucket, files)
		receipt.HasUnselectedFiles = len(retained) > 0
	}
}

// listMemberIDs returns the nodes that a purge which starts with clusterMap asks.
func listMemberIDs(clusterMap *clustermap.Map) (ids []int) {
	for _, node := range clusterMap.Nodes {
		if node.State != clustermap.NodeRemoved {
			ids = append(ids, int(node.ID))
		}
	}
	return ids
}

func listRemovedIDs(clusterMap *clustermap.Map) (ids []int) {
	for _, node := range clusterMap.Nodes {
		if node.State == clustermap.NodeRemoved {
			ids = append(ids, int(node.ID))
		}
	}
	return ids
}

// listBoundaryShards returns the shards that start at a name which the purge of receipt selects.
func listBoundaryShards(clusterMap *clustermap.Map, receipt *PurgeReceipt) (ids []int) {
	for _, shard := range clusterMap.Shards {
		bucket, name := shard.Range.Start.SplitBoundary()
		isSelected := tile.Selection{Prefix: receipt.Prefix, IsPartial: !receipt.IsWholeName}.Contains(name)
		if name != "" && tile.GetOwnerBucket(bucket) == receipt.Bucket && (isSelected || name+"/" == receipt.Prefix) {
			ids = append(ids, int(shard.ID))
		}
	}
	return ids
}
