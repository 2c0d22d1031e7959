package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var errPossibleBucketCopy = fmt.Errorf("%w: the bucket was not changed now, but an earlier copy of the request may have changed it", ErrUnknownOutcome)

// LifecycleRule expires the tiles under a prefix.
type LifecycleRule = clustermap.LifecycleRule

// Bucket describes a namespace of tiles.
type Bucket struct {
	Name      string
	CreatedAt time.Time
	Lifecycle []LifecycleRule
	// CORS is the S3 CORSConfiguration document, or empty.
	CORS  string
	Quota Quota
	// IsQuotaReached means that puts get ErrQuotaExceeded.
	IsQuotaReached bool
	Policy         DeletionPolicy
	// HasWholeDirectories means that no shard splits inside a directory of the bucket, so that no boundary stores a name.
	HasWholeDirectories bool
	// HasFailedOver means that the bucket was a backup, and has become the main copy.
	HasFailedOver bool
}

func newBucket(clusterMap *clustermap.Map, name string) Bucket {
	bucket := clusterMap.Buckets[name]
	return Bucket{
		Name: name, CreatedAt: bucket.CreatedAt, Lifecycle: slices.Clone(bucket.Lifecycle), CORS: bucket.CORS,
		Quota: bucket.Quota, IsQuotaReached: bucket.IsQuotaReached, Policy: bucket.Policy, HasWholeDirectories: bucket.HasWholeDirectories,
		HasFailedOver: !bucket.Backup.FailedOverAt.IsZero(),
	}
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
	if clusterMap.IsBucketHidden(name) {
		return Bucket{}, convertError(protocol.NewError(protocol.StatusDenied, "bucket %q is outside the scope of the credential", name))
	}
	if !hasBucket(clusterMap, name) {
		return Bucket{}, newNoSuchBucketError(name)
	}
	return newBucket(clusterMap, name), nil
}

// ListBuckets returns the buckets in the credential's scope, ordered by name.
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

// fenceShards sends fence to every shard of clusterMap.
func (c *Client) fenceShards(ctx context.Context, clusterMap *clustermap.Map, method rpc.Method, fence protocol.FenceBucketRequest) error {
	return c.runRequests(len(clusterMap.Shards), func(index int) error {
		_, err := c.router.CallAfterPing(ctx, clusterMap.Shards[index].ID, method, c.timeout, fence.Encode()...)
		return convertError(err)
	})
}

// SetBucketLifecycle replaces the bucket's lifecycle rules.
func (c *Client) SetBucketLifecycle(ctx context.Context, name string, rules []LifecycleRule) error {
	for _, rule := range rules {
		switch {
		case !utf8.ValidString(rule.Prefix):
			return fmt.Errorf("%w: the prefix %q is not valid UTF-8", ErrInvalid, rule.Prefix)
		case rule.Age < 0, rule.Age > 0 && !rule.Date.IsZero():
			return fmt.Errorf("%w: the rule for the prefix %q must have either a positive Age or a Date", ErrInvalid, rule.Prefix)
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
	request.ID, request.OmitsOtherBuckets = c.newBucketRequestID(ctx, request.Action), true
	if options := router.GetWriteOptions(ctx); options.GetDigest().IsSet() {
		timing := options.Caller.GetTiming()
		request.Call = protocol.Call{Digest: options.GetDigest(), IsRetry: timing.IsRetry, ConnectionID: timing.ConnectionID}
	}
	response, err := c.sendConditionalChange(ctx, request)
	switch {
	case err != nil:
		return nil, err
	case response.Outcome == protocol.OutcomeConditionFailed && request.Action == protocol.BucketCreate:
		return nil, fmt.Errorf("%w: %q", ErrBucketExists, request.Name)
	case response.Outcome == protocol.OutcomeConditionFailed:
		return nil, newReopenedError(request.Name)
	case response.Outcome == protocol.OutcomeNotFound:
		return nil, newNoSuchBucketError(request.Name)
	}
	return response.Map, nil
}

// newBucketRequestID returns the same ID in all attempts of an SDK's call, except for the steps that each must repeat.
// The IDs of requests with one digest are equal only in their short form.
func (c *Client) newBucketRequestID(ctx context.Context, action protocol.BucketAction) protocol.RequestID {
	options := router.GetWriteOptions(ctx)
	id := options.GetInvocationID()
	if digest := options.GetDigest(); digest.IsSet() {
		id = digest.GetLoggedID()
	}
	if !id.IsSet() || action == protocol.BucketClose || action == protocol.BucketReopen {
		return router.NewRequestID(c.scheduler)
	}
	return protocol.RequestID(id)
}

// sendConditionalChange sends request with one expected version after another, until one is not stale.
func (c *Client) sendConditionalChange(ctx context.Context, request protocol.BucketRequest) (protocol.MapResponse, error) {
	// Another node may reach the control group while this one does not.
	query := protocol.GetMapRequest{KnownVersion: c.maps.GetMap().Version, IsLinearizable: true, AcceptsBucketPages: true}
	response, _, err := c.control.call(ctx, rpc.MethodGetMap, query, true)
	if err != nil {
		return response, convertError(err)
	}
	version := query.KnownVersion
	var hasOldSignature bool
	request.SignatureHash, hasOldSignature = router.GetWriteOptions(ctx).GetSignature()
	for deadline := c.scheduler.Now() + c.timeout; ; {
		if response.Map != nil {
			version = response.Map.Version
		}
		expectedVersion, err := c.router.GetExpectedMapVersion(ctx, version, c.timeout)
		if err != nil {
			return response, convertError(err)
		}
		if expectedVersion <= request.ExpectedVersion || c.scheduler.Now() >= deadline {
			c.router.WaitForSlowSigner(ctx)
			if response.IsPossibleCopy && hasOldSignature {
				return response, errPossibleBucketCopy
			}
			return response, newRefusal(ErrOverloaded, fmt.Sprintf("bucket %q has changed since the request was signed or sent", request.Name))
		}
		// The expected version is the fence of this change.
		if err := router.RunFenceCheck(ctx); err != nil {
			return response, err
		}
		request.ExpectedVersion = expectedVersion
		var isAmbiguous bool
		response, isAmbiguous, err = c.control.call(ctx, rpc.MethodChangeBucket, request, true)
		switch {
		case protocol.GetStatus(err) == protocol.StatusPossibleCopy:
			return response, errPossibleBucketCopy
		case isAmbiguous && ctx.Err() != nil:
			return response, fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
		case isAmbiguous:
			return response, fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
		case err != nil || !response.IsVersionStale:
			return response, convertError(err)
		case response.Map.Version-version > protocol.RememberedChangeCount:
			return response, fmt.Errorf("%w: the control group has no record of the request", ErrUnknownOutcome)
		}
	}
}
