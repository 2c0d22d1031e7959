package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// ErrQuotaExceeded accompanies the ErrDenied of a put to a bucket that has reached its quota.
var ErrQuotaExceeded = errors.New("the bucket has reached its quota")

// ErrRetention accompanies the ErrDenied of a delete or an overwrite of a tile that is younger than its bucket's retention.
var ErrRetention = errors.New("forbidden by the retention")

// ErrShorterPeriod accompanies the ErrDenied of settings that have OnlyExtends, and would shorten a period.
var ErrShorterPeriod = errors.New("the change would shorten a period")

// Quota limits the bytes and the tiles of a bucket. A field of 0 is no limit.
type Quota = clustermap.Quota

// BucketSettings is a change of a bucket's settings. A nil field keeps its setting.
type BucketSettings = protocol.BucketSettings

// DeletionPolicy protects the tiles of a bucket from deletes and overwrites.
type DeletionPolicy = clustermap.DeletionPolicy

// SetBucketSettings changes the settings of a bucket. Once it returns nil, every shard enforces the deletion policy.
// A change of that policy needs a leader in every shard; after ErrUnknownOutcome, call it again.
func (c *Client) SetBucketSettings(ctx context.Context, name string, settings BucketSettings) error {
	request := protocol.BucketRequest{Action: protocol.BucketSetSettings, Name: name, Settings: settings, StartsUndelete: settings.UndeletePeriod != nil}
	if !settings.HasPolicy() {
		return c.changeBucket(ctx, request)
	}
	// A control leader of version 3 ignores the conditions.
	if (settings.OnlyExtends || settings.RequiresUnlocked) && !c.maps.GetMap().HasLevel(clustermap.Level4) {
		bucket, err := c.GetBucket(ctx, name)
		if err := cmp.Or(err, convertError(settings.CheckConditions(bucket.Policy))); err != nil {
			return err
		}
	}
	changed, err := c.commitBucketChange(ctx, request)
	if err != nil {
		return err
	}
	return EnforcePolicy(ctx, c, name, changed)
}

// EnforcePolicy returns once every shard enforces the deletion policy that bucket has in changed, and its undelete period has
// started. It is only for nodes.
func EnforcePolicy(ctx context.Context, c *Client, bucket string, changed *clustermap.Map) error {
	if err := c.enforceChange(ctx, bucket, changed); err != nil || changed.Buckets[bucket].Policy.PendingVersion == 0 {
		return err
	}
	started, err := c.commitBucketChange(ctx, protocol.BucketRequest{Action: protocol.BucketStartUndelete, Name: bucket, KnownVersion: changed.Version})
	if err != nil {
		return fmt.Errorf("%w: the undelete period is recorded, but has not started: %s", ErrUnknownOutcome, err.Error())
	}
	return c.enforceChange(ctx, bucket, started)
}

// CheckpointSettings returns once a forced recovery would keep the cluster's present settings, such as the lock of the
// audit log. It needs the verb admin, and a leader in every shard.
func (c *Client) CheckpointSettings(ctx context.Context) error {
	current, err := c.refreshMap(ctx)
	if err != nil {
		return err
	}
	return c.enforceChange(ctx, "", current)
}
