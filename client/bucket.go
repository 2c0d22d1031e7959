package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/router"
	"stripeseal/internal/rpc"
)

// LifecycleRule expires the tiles under a prefix.
type LifecycleRule = clustermap.LifecycleRule

// Bucket describes a namespace of tiles.
type Bucket struct {
	Name      string
	CreatedAt time.Time
	Lifecycle []LifecycleRule
	// CORS is the S3 CORSConfiguration document, or empty.
	CORS string
}

func newBucket(clusterMap *clustermap.Map, name string) Bucket {
	bucket := clusterMap.Buckets[name]
	return Bucket{Name: name, CreatedAt: bucket.CreatedAt, Lifecycle: slices.Clone(bucket.Lifecycle), CORS: bucket.CORS}
}

// GetBucket returns the bucket's current state. While the control group is unavailable, it
// returns the cached state if there is one.
func (c *Client) GetBucket(ctx context.Context, name string) (Bucket, error) {
	if err := validateBucketName(name); err != nil {
		return Bucket{}, err
	}
	clusterMap, err := c.refreshMap(ctx)
	if cached := c.maps.GetMap(); errors.Is(err, ErrRefused) && hasBucket(cached, name) {
		clusterMap, err = cached, nil
	}
	if err != nil {
		return Bucket{}, err
	}
	if !hasBucket(clusterMap, name) {
		return Bucket{}, newNoSuchBucketError(name)
	}
	return newBucket(clusterMap, name), nil
}

// ListBuckets returns all buckets, ordered by name.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	clusterMap, err := c.refreshMap(ctx)
	if err != nil {
		return nil, err
	}
	buckets := make([]Bucket, 0, len(clusterMap.Buckets))
	for _, name := range slices.Sorted(maps.Keys(clusterMap.Buckets)) {
		buckets = append(buckets, newBucket(clusterMap, name))
	}
	return buckets, nil
}

// CreateBucket creates a bucket. Its name must follow the rules of S3.
func (c *Client) CreateBucket(ctx context.Context, name string) error {
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketCreate, Name: name})
}

// DeleteBucket deletes an empty bucket, and aborts its uploads. A concurrent put either fails with
// ErrNoSuchBucket, or makes DeleteBucket fail with ErrBucketNotEmpty. It needs a leader in every shard.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	// Puts wait while the bucket is closed, so a bucket in use is not closed at all.
	if err := c.checkBucketEmpty(ctx, name); err != nil {
		return err
	}
	if err := c.abortUploads(ctx, name, "", selectAllKeys); err != nil {
		return err
	}
	closed, err := c.commitBucketChange(ctx, protocol.BucketRequest{Action: protocol.BucketClose, Name: name})
	if errors.Is(err, ErrUnknownOutcome) {
		return cmp.Or(ctx.Err(), newRefusal(ErrUnavailable, "close the bucket: "+err.Error()))
	} else if err != nil {
		return err
	}
	request := protocol.BucketRequest{Action: protocol.BucketDelete, Name: name, ClosedVersion: closed.Buckets[name].ClosedVersion}
	err = c.fenceShards(ctx, closed, protocol.MethodFenceBucket, protocol.FenceBucketRequest{Bucket: name, MapVersion: request.ClosedVersion})
	if err == nil {
		err = c.checkBucketEmpty(ctx, name)
	}
	if err == nil {
		err = c.abortUploads(ctx, name, "", selectAllKeys)
	}
	if err == nil {
		err = c.changeBucket(ctx, request)
	}
	if err != nil {
		request.Action = protocol.BucketReopen
		_ = c.changeBucket(context.WithoutCancel(ctx), request) // The control group reopens it after a timeout.
	}
	return err
}

// fenceShards sends fence to every shard of clusterMap.
func (c *Client) fenceShards(ctx context.Context, clusterMap *clustermap.Map, method rpc.Method, fence protocol.FenceBucketRequest) error {
	return c.runRequests(len(clusterMap.Shards), func(index int) error {
		_, err := c.router.CallAfterPing(ctx, clusterMap.Shards[index].ID, method, c.timeout, fence.Encode()...)
		return convertError(err)
	})
}

func (c *Client) checkBucketEmpty(ctx context.Context, name string) error {
	page, err := c.List(ctx, name, ListOptions{Limit: 1})
	if err == nil && len(page.Tiles) > 0 {
		return fmt.Errorf("%w: %q", ErrBucketNotEmpty, name)
	}
	return err
}

// SetBucketLifecycle replaces the bucket's lifecycle rules.
func (c *Client) SetBucketLifecycle(ctx context.Context, name string, rules []LifecycleRule) error {
	for _, rule := range rules {
		if !utf8.ValidString(rule.Prefix) {
			return fmt.Errorf("%w: the prefix %q is not valid UTF-8", ErrInvalid, rule.Prefix)
		}
	}
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketSetLifecycle, Name: name, Lifecycle: rules})
}

// SetBucketCORS replaces the bucket's S3 CORSConfiguration document. An empty one removes it.
func (c *Client) SetBucketCORS(ctx context.Context, name, document string) error {
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketSetCORS, Name: name, CORS: document})
}

func (c *Client) changeBucket(ctx context.Context, request protocol.BucketRequest) error {
	_, err := c.commitBucketChange(ctx, request)
	if err == nil {
		_, _ = c.refreshMap(ctx) // The change is committed even if the cache cannot follow it yet.
	}
	return err
}

// commitBucketChange returns a map that includes the change, and may lack the other buckets.
func (c *Client) commitBucketChange(ctx context.Context, request protocol.BucketRequest) (*clustermap.Map, error) {
	if err := validateBucketName(request.Name); err != nil {
		return nil, err
	}
	request.ID, request.OmitsOtherBuckets = router.NewRequestID(c.scheduler), true
	response, isAmbiguous, err := c.control.call(ctx, protocol.MethodChangeBucket, request, true)
	switch {
	case isAmbiguous && ctx.Err() != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	case isAmbiguous:
		return nil, fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	case err != nil:
		return nil, convertError(err)
	case response.Outcome == protocol.OutcomeConditionFailed && request.Action == protocol.BucketCreate:
		return nil, fmt.Errorf("%w: %q", ErrBucketExists, request.Name)
	case response.Outcome == protocol.OutcomeConditionFailed:
		return nil, newRefusal(ErrUnavailable, fmt.Sprintf("bucket %q was reopened during its deletion", request.Name))
	case response.Outcome == protocol.OutcomeNotFound:
		return nil, newNoSuchBucketError(request.Name)
	}
	return response.Map, nil
}
