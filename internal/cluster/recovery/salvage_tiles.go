package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/shard"
	"stripeseal/internal/transport/rpc"
)

const (
	// salvageBatchCount bounds the tiles of one call. In random upload order, each of them may need the read of a whole chunk.
	salvageBatchCount = 512
	salvageTimeout    = 2 * time.Minute
)

// salvageRequest has keys of one shard.
type salvageRequest struct {
	Keys []tile.RoutingKey `json:"keys"`
}

func (s *Service) handleTileSalvage(_ string, request salvageRequest) (count int, err error) {
	current := s.Agent.GetMap()
	if len(request.Keys) > salvageBatchCount {
		return 0, fmt.Errorf("a salvage has %d keys; the limit is %d", len(request.Keys), salvageBatchCount)
	} else if len(request.Keys) == 0 || !current.HasLevel(clustermap.Level3) {
		return 0, nil // Below level 3, no tile is indexed.
	}
	if index := slices.IndexFunc(current.Nodes, func(node clustermap.Node) bool { return node.State == clustermap.NodeDown }); index >= 0 {
		return 0, fmt.Errorf("node %d is down and may have chunks of the listing table; start that node, or remove it if its disks are destroyed", current.Nodes[index].ID)
	}
	if err := current.CheckLossesAreFinal(); err != nil {
		return 0, err
	}
	return shard.RecomputeDetails(s.router, current, request.Keys, salvageTimeout)
}

// SalvageTiles makes the tiles readable that have lost their details but not their content, and returns their number.
// They lose their attributes, so it refuses while their listing table may return.
func (c *Command) SalvageTiles(ctx context.Context) (count int, err error) {
	sender, shards, err := c.listShards(ctx)
	if err != nil {
		return 0, err
	}
	var listErrors []error
	for index := 0; index < len(shards) && err == nil; index++ {
		listErrors = append(listErrors, sender.visitShard(ctx, &shards[index], func(listed page) {
			keys := slices.Concat(listed.Keys, listed.Retained)
			if len(keys) == 0 || err != nil {
				return
			}
			var pageCount int
			pageCount, err = sender.salvagePage(ctx, &shards[index], keys)
			count += pageCount
		}))
	}
	if err != nil {
		return count, fmt.Errorf("salvage the tiles of a lost listing table: %w", err)
	}
	return count, cmp.Or(ctx.Err(), errors.Join(listErrors...))
}

func (c *Command) salvagePage(ctx context.Context, group *clustermap.Shard, keys []tile.RoutingKey) (count int, err error) {
	if err := status.Collect(ctx, c.Scheduler, c.Transport, c.Addresses).CheckDisksInService(); err != nil {
		return 0, err
	}
	// The missing pieces of a large object may be in another shard.
	keys = slices.DeleteFunc(keys, func(key tile.RoutingKey) bool { return !group.Range.Contains(key.GetTileKey()) })
	for batch := range slices.Chunk(keys, salvageBatchCount) {
		batchCount, _, err := callAnyNode[int](ctx, c, rpc.MethodSalvageTiles, salvageTimeout+pageTimeout, salvageRequest{Keys: batch})
		if err != nil {
			return count, err
		}
		count += batchCount
	}
	return count, nil
}
