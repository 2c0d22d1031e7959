package client

import (
	"context"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

// requireLevel3 returns a cluster map of feature level 3, or an ErrInvalid that names feature. It fetches the map if
// known is nil or has a lower level. That keeps a request from a node of version 2.1, which would seem unreachable.
func (c *Client) requireLevel3(ctx context.Context, known *clustermap.Map, feature string) (clusterMap *clustermap.Map, err error) {
	if clusterMap = known; known == nil || !known.HasLevel(clustermap.Level3) {
		if clusterMap, err = c.refreshMap(ctx); err != nil {
			return nil, err
		}
	}
	if err := clusterMap.RequireLevel(clustermap.Level3, feature); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return clusterMap, nil
}
