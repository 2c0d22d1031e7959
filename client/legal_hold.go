package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// LegalHold forbids deleting and overwriting the tiles under a prefix.
type LegalHold = clustermap.LegalHold

// ErrLegalHold means that a legal hold forbids the request, which had no effect. It also matches ErrDenied.
var ErrLegalHold = errors.New("forbidden by a legal hold")

// ErrCreateOnly means that a key exists with other content or attributes, and the credential may only create keys.
// The write of that key had no effect. It also matches ErrDenied.
var ErrCreateOnly = errors.New("the credential may only create keys")

// denial is an ErrDenied with the message of a node.
type denial string

func (d denial) Error() string { return ErrDenied.Error() + ": " + string(d) }

func (d denial) Is(target error) bool {
	return target == ErrDenied || target == ErrLegalHold && protocol.IsLegalHoldMessage(string(d)) ||
		target == ErrCreateOnly && d == protocol.CreateOnlyMessage || target == ErrQuotaExceeded && protocol.IsQuotaMessage(string(d)) ||
		target == ErrRetention && protocol.IsRetentionMessage(string(d)) || target == ErrShorterPeriod && protocol.IsShorterPeriodMessage(string(d))
}

// SetLegalHolds sets holds on bucket. Each needs a Name and a Reason, and an existing one is kept. Once it
// returns nil, no tile under them is deleted or overwritten; new keys can be created. After an error, some
// may be listed and not yet in force everywhere, so call it again. It needs a leader in every shard.
func (c *Client) SetLegalHolds(ctx context.Context, bucket string, holds ...LegalHold) error {
	return c.changeLegalHolds(ctx, protocol.BucketSetLegalHolds, bucket, holds)
}

// ReleaseLegalHolds releases the holds with the Prefix, IsPartial and Name of holds. Their Reason is that of
// the release. A hold that does not exist is ErrInvalid.
func (c *Client) ReleaseLegalHolds(ctx context.Context, bucket string, holds ...LegalHold) error {
	return c.changeLegalHolds(ctx, protocol.BucketReleaseLegalHolds, bucket, holds)
}

func (c *Client) changeLegalHolds(ctx context.Context, action protocol.BucketAction, bucket string, holds []LegalHold) error {
	if err := validateLegalHolds(bucket, holds); err != nil {
		return err
	}
	known, err := c.refreshMap(ctx)
	if err != nil {
		return err
	}
	var changed *clustermap.Map
	for part := range slices.Chunk(holds, protocol.MaxChangedLegalHoldCount) {
		next, err := c.commitBucketChange(ctx, protocol.BucketRequest{Action: action, Name: bucket, LegalHolds: part, KnownVersion: known.Version})
		if err != nil && changed != nil {
			return fmt.Errorf("%w: only some of the legal holds were changed: %s", ErrUnknownOutcome, err.Error())
		} else if err != nil {
			return err
		}
		changed = next
	}
	return c.enforceChange(ctx, bucket, changed)
}

// enforceChange returns nil once every shard enforces the legal holds and the deletion policies of changed.
func (c *Client) enforceChange(ctx context.Context, bucket string, changed *clustermap.Map) error {
	// The router must know the shards that are fenced.
	_, err := c.refreshMap(ctx)
	if err == nil {
		err = c.fenceShards(ctx, changed, rpc.MethodFenceLegalHolds, protocol.FenceBucketRequest{Bucket: bucket, MapVersion: changed.Version})
	}
	if err != nil {
		return fmt.Errorf("%w: the change is recorded, but not every shard has confirmed it: %s", ErrUnknownOutcome, err.Error())
	}
	return nil
}

// validateLegalHolds rejects what the request would alter. The control group checks the rest.
func validateLegalHolds(bucket string, holds []LegalHold) error {
	if len(holds) == 0 {
		return fmt.Errorf("%w: no legal hold is given", ErrInvalid)
	}
	for _, hold := range holds {
		if hold.Bucket != "" && hold.Bucket != bucket {
			return fmt.Errorf("%w: the legal hold %s is not for the bucket %q", ErrInvalid, hold.Describe(), bucket)
		}
		if !utf8.ValidString(hold.Prefix) || !utf8.ValidString(hold.Name) || !utf8.ValidString(hold.Reason) {
			return fmt.Errorf("%w: the legal hold %s is not valid UTF-8", ErrInvalid, hold.Describe())
		}
	}
	return nil
}

// ListLegalHolds returns the holds on any key that starts with prefix, in order. An empty bucket means all buckets.
func (c *Client) ListLegalHolds(ctx context.Context, bucket, prefix string) ([]LegalHold, error) {
	return c.fetchLegalHolds(ctx, protocol.ListLegalHoldsRequest{Bucket: bucket, Prefix: []byte(prefix)})
}

func (c *Client) fetchLegalHolds(ctx context.Context, request protocol.ListLegalHoldsRequest) ([]LegalHold, error) {
	if request.Bucket != "" {
		if _, err := c.getMapWithBucket(ctx, request.Bucket); err != nil {
			return nil, err
		}
	}
	response, _, err := c.control.call(ctx, rpc.MethodListLegalHolds, request, true)
	return response.LegalHolds, convertError(err)
}

// CheckDeletable returns ErrLegalHold if a hold overlaps the keys that selection would hold. It needs the verb delete or admin.
func (c *Client) CheckDeletable(ctx context.Context, selection LegalHold) error {
	holds, err := c.fetchLegalHolds(ctx, protocol.ListLegalHoldsRequest{Bucket: selection.Bucket, Prefix: []byte(selection.Prefix), IsForDelete: true, IsPartial: selection.IsPartial})
	return cmp.Or(err, checkNoOverlap(holds, selection))
}

// checkNotHeld is CheckDeletable for a purge, which needs the verb admin.
func (c *Client) checkNotHeld(ctx context.Context, selection LegalHold) error {
	holds, err := c.fetchLegalHolds(ctx, protocol.ListLegalHoldsRequest{Bucket: selection.Bucket, Prefix: []byte(selection.Prefix), IsForPurge: true, IsPartial: selection.IsPartial})
	return cmp.Or(err, checkNoOverlap(holds, selection))
}

func checkNoOverlap(holds []LegalHold, selection LegalHold) error {
	for _, hold := range holds {
		if hold.Overlaps(selection.Expand()) {
			return convertError(protocol.NewLegalHoldError(&hold))
		}
	}
	return nil
}
