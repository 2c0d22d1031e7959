package client

import (
	"context"
	"errors"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// ErrQuotaExceeded accompanies the ErrDenied of a put to a bucket that has reached its quota.
var ErrQuotaExceeded = errors.New("the bucket has reached its quota")

// Quota limits the bytes and the tiles of a bucket. A field of 0 is no limit.
type Quota = clustermap.Quota

// BucketSettings is a change of a bucket's settings. A nil field keeps its setting.
type BucketSettings = protocol.BucketSettings

// SetBucketSettings changes the settings of a bucket.
func (c *Client) SetBucketSettings(ctx context.Context, name string, settings BucketSettings) error {
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketSetSettings, Name: name, Settings: settings})
}
