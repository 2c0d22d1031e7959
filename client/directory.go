package client

import (
	"context"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// IsDirectoryKnown reports whether prefix starts the name of a slide's directory that has tiles, or is
// a directory whose tiles were deleted lately. It tells a Purge of a deleted study from one of a mistyped
// name, and needs the same verb. False is no proof: the record of deletions is bounded, and ends with
// a restart.
func (c *Client) IsDirectoryKnown(ctx context.Context, bucket, prefix string) (bool, error) {
	if err := validatePrefix(bucket, prefix); err != nil {
		return false, err
	}
	request := protocol.CatalogRequest{Bucket: bucket, Prefix: prefix, Limit: 1}
	var response protocol.CatalogResponse
	err := c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
		shard := clusterMap.FindShard(tile.NewCatalogKey(bucket, prefix)).ID
		return c.callShard(ctx, shard, rpc.MethodFindDirectory, request.Encode(), &response)
	})
	return len(response.Prefixes) > 0, err
}
