package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/router"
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

// DeleteBucket deletes an empty bucket. The check for tiles is not atomic with the deletion, so
// the bucket's writers must have stopped.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	page, err := c.List(ctx, name, ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Tiles) > 0 {
		return fmt.Errorf("%w: %q", ErrBucketNotEmpty, name)
	}
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketDelete, Name: name})
}

// SetBucketLifecycle replaces the bucket's lifecycle rules.
func (c *Client) SetBucketLifecycle(ctx context.Context, name string, rules []LifecycleRule) error {
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketSetLifecycle, Name: name, Lifecycle: rules})
}

// SetBucketCORS replaces the bucket's S3 CORSConfiguration document. An empty one removes it.
func (c *Client) SetBucketCORS(ctx context.Context, name, document string) error {
	return c.changeBucket(ctx, protocol.BucketRequest{Action: protocol.BucketSetCORS, Name: name, CORS: document})
}

func (c *Client) changeBucket(ctx context.Context, request protocol.BucketRequest) error {
	if err := validateBucketName(request.Name); err != nil {
		return err
	}
	request.ID = router.NewRequestID(c.scheduler)
	response, isAmbiguous, err := c.control.call(ctx, protocol.MethodChangeBucket, request)
	switch {
	case isAmbiguous && ctx.Err() != nil:
		return fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	case isAmbiguous:
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	case err != nil:
		return convertError(err)
	case response.Outcome == protocol.OutcomeConditionFailed:
		return fmt.Errorf("%w: %q", ErrBucketExists, request.Name)
	case response.Outcome == protocol.OutcomeNotFound:
		return newNoSuchBucketError(request.Name)
	}
	_, _ = c.refreshMap(ctx) // The change is committed even if the cache cannot follow it yet.
	return nil
}
