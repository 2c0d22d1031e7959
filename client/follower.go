package client

import (
	"context"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// UpdateFollower is for `import --follow`. It returns the stored record after request, or nil. A request is safe to repeat.
func (c *Client) UpdateFollower(ctx context.Context, request protocol.FollowerRequest) (*clustermap.Follower, error) {
	if clusterMap := c.maps.GetMap(); clusterMap == nil || !clusterMap.HasLevel(clustermap.Level3) {
		if _, err := c.requireLevel3(ctx, nil, "import --follow"); err != nil {
			return nil, err
		}
	}
	response, _, err := c.control.call(ctx, rpc.MethodUpdateFollower, request, true)
	if err != nil {
		return nil, fmt.Errorf("store the follower's state: %w", convertError(err))
	} else if response.Outcome == protocol.OutcomeNotFound {
		return nil, newNoSuchBucketError(request.Follower.Bucket)
	}
	return response.Follower, nil
}
