package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// DeleteBucket deletes an empty bucket, and aborts its uploads. A concurrent put either fails with
// ErrNoSuchBucket, or makes DeleteBucket fail with ErrBucketNotEmpty. It needs a leader in every shard.
// If it fails after it has aborted an upload, the error is ErrUnknownOutcome.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	if isDeleted, err := c.findEarlierDeletion(ctx, name); isDeleted || err != nil {
		return err
	}
	// Puts wait while the bucket is closed, so a bucket in use is not closed at all.
	if err := c.checkBucketEmpty(ctx, name); err != nil {
		return err
	}
	if err := c.freeUnusedPieces(ctx, name); err != nil {
		return err
	}
	closed, err := c.commitBucketChange(ctx, protocol.BucketRequest{Action: protocol.BucketClose, Name: name, SendsRenewals: true})
	if errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, errPossibleBucketCopy) {
		return cmp.Or(ctx.Err(), newRefusal(ErrUnavailable, "close the bucket: "+err.Error()))
	} else if err != nil {
		return err
	}
	defer c.startDeletionRenewals(name).Set()
	request := protocol.BucketRequest{Action: protocol.BucketDelete, Name: name, ClosedVersion: closed.Buckets[name].ClosedVersion}
	if err = c.deleteClosedBucket(ctx, closed, request); err != nil {
		request.Action = protocol.BucketReopen
		_ = c.changeBucket(detachContext(context.WithoutCancel(ctx)), request) // The control group reopens it after a timeout.
	}
	return err
}

// findEarlierDeletion reports whether an earlier attempt of the call of ctx has deleted the bucket. It repeats the last
// step for a version at which no bucket is closed, so only a request ID that the control group knows can succeed.
func (c *Client) findEarlierDeletion(ctx context.Context, name string) (bool, error) {
	if err := validateBucketName(name); err != nil || !router.GetWriteOptions(ctx).GetInvocationID().IsSet() {
		return false, err
	}
	request := protocol.BucketRequest{Action: protocol.BucketDelete, Name: name, ClosedVersion: math.MaxUint64, OmitsOtherBuckets: true}
	request.ID = c.newBucketRequestID(ctx, request.Action)
	response, _, err := c.control.call(ctx, rpc.MethodChangeBucket, request, true)
	return err == nil && response.Outcome == protocol.OutcomeOK, convertError(err)
}

// startDeletionRenewals keeps the control group from reopening a bucket, until finished is set. A renewal
// that waits for a failed node does not delay the next.
func (c *Client) startDeletionRenewals(name string) (finished *sched.Event) {
	const renewalInterval = 500 * time.Millisecond
	finished = &sched.Event{}
	renewal := protocol.GetMapRequest{KnownVersion: math.MaxUint64, RenewedBucket: name}
	c.scheduler.Go(func() {
		for !finished.Wait(context.Background(), c.scheduler, renewalInterval) {
			c.scheduler.Go(func() {
				_, _, _ = c.control.call(context.Background(), rpc.MethodGetMap, renewal, true) // A reopening fails the deletion.
			})
		}
	})
	return finished
}

func (c *Client) deleteClosedBucket(ctx context.Context, closed *clustermap.Map, request protocol.BucketRequest) error {
	if err := c.fenceBucket(ctx, closed, protocol.FenceBucketRequest{Bucket: request.Name, MapVersion: request.ClosedVersion}); err != nil {
		return err
	}
	if err := c.checkBucketEmpty(ctx, request.Name); err != nil {
		return err
	}
	mayHaveAborted, err := c.closeAllUploads(router.WithFenceCheck(ctx, func() error { return c.checkBucketClosed(ctx, request) }), request.Name)
	if err == nil {
		err = c.freeUnusedPieces(ctx, request.Name)
	}
	if err == nil {
		err = c.changeBucket(ctx, request)
	}
	if err != nil && mayHaveAborted && !errors.Is(err, ErrUnknownOutcome) {
		return fmt.Errorf("%w: uploads were aborted, but the bucket was not deleted: %s", ErrUnknownOutcome, err.Error())
	}
	return err
}

// fenceBucket fences every shard of clusterMap. A shard refuses while it hands off a part of the catalog, whose new
// shard then needs the fence too.
func (c *Client) fenceBucket(ctx context.Context, clusterMap *clustermap.Map, fence protocol.FenceBucketRequest) error {
	for deadline := c.scheduler.Now() + c.timeout; ; {
		err := c.fenceShards(ctx, clusterMap, rpc.MethodFenceBucket, fence)
		if !errors.Is(err, errWrongShard) || c.scheduler.Now() >= deadline {
			return err
		}
		if clusterMap, err = c.refreshMap(ctx); err != nil {
			return err
		}
	}
}

func (c *Client) checkBucketEmpty(ctx context.Context, name string) error {
	page, err := c.List(ctx, name, ListOptions{Limit: 1})
	if err == nil && len(page.Tiles) > 0 {
		return fmt.Errorf("%w: %q", ErrBucketNotEmpty, name)
	}
	return err
}

func newReopenedError(name string) error {
	return newRefusal(ErrUnavailable, fmt.Sprintf("bucket %q was reopened during its deletion", name))
}

func (c *Client) checkBucketClosed(ctx context.Context, request protocol.BucketRequest) error {
	current, err := c.refreshMap(ctx)
	if err == nil && (request.ClosedVersion == 0 || current.Buckets[request.Name].ClosedVersion != request.ClosedVersion) {
		return newReopenedError(request.Name)
	}
	return err
}

// closeAllUploads deletes the record of each upload to bucket, on behalf of the caller of ctx.
func (c *Client) closeAllUploads(ctx context.Context, bucket string) (mayHaveClosed bool, _ error) {
	var hasEffect atomic.Bool
	for page, err := range c.listPages(ctx, bucket+tile.UploadsSuffix, ListOptions{}) {
		if err == nil {
			err = c.runRequests(len(page.Tiles), func(index int) error {
				err := c.Delete(ctx, bucket+tile.UploadsSuffix, page.Tiles[index].Key)
				if err == nil || errors.Is(err, ErrUnknownOutcome) {
					hasEffect.Store(true)
				}
				return err
			})
		}
		if err != nil {
			return hasEffect.Load(), err
		}
	}
	return hasEffect.Load(), nil
}

// freeUnusedPieces frees those of closed uploads and deleted objects, which no sweep visits once bucket is deleted.
func (c *Client) freeUnusedPieces(ctx context.Context, bucket string) error {
	return c.abortUploads(ctx, bucket, "", func(string) bool { return false })
}
