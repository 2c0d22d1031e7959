package object

import (
	"context"
	"errors"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// FindMissingPieces returns a key among the pieces of a large object if they are gone, and otherwise an empty one.
// A recovery can take the shards of an object and of its pieces back to different times.
func (c *Collector) FindMissingPieces(ctx context.Context, key tile.RoutingKey) (tile.RoutingKey, error) {
	piece, err := c.store.FindMissingPieces(ctx, key)
	if errors.Is(err, ErrPiecesUnavailable) { // Their own shard lists them.
		return "", nil
	}
	return piece, err
}

// LacksPieces is FindMissingPieces for the object of upload, which may be retained.
func (c *Collector) LacksPieces(ctx context.Context, upload Upload) (bool, error) {
	isMissing, err := c.store.LacksPieces(ctx, upload)
	if errors.Is(err, ErrPiecesUnavailable) {
		return false, nil
	}
	return isMissing, err
}

// CheckPieces returns protocol.OutcomeLost if the live or retained object of upload lacks a piece, OutcomeUnavailable if one
// is not known to be readable now, and otherwise OutcomeOK. Its error is like that of ArePiecesUnused.
func (c *Collector) CheckPieces(upload Upload) (protocol.Outcome, error) {
	switch isMissing, err := c.store.LacksPieces(context.Background(), upload); {
	case errors.Is(err, ErrPiecesUnavailable):
		return protocol.OutcomeUnavailable, nil
	case err == nil && isMissing:
		return protocol.OutcomeLost, nil
	default:
		return protocol.OutcomeOK, c.convertNestedError("check the pieces of a retained object", err)
	}
}

// IsRetained is that of Store. It is false after an error.
func (c *Collector) IsRetained(ctx context.Context, upload Upload) bool {
	isRetained, err := c.store.IsRetained(ctx, upload)
	return err == nil && isRetained
}

// IsObjectLost reports whether a large object lacks a piece permanently. It returns an error unless that is known, or
// every piece is readable.
func (c *Collector) IsObjectLost(bucket, key string) (bool, error) {
	piece, err := c.store.FindMissingPieces(context.Background(), tile.NewRoutingKey(bucket, key))
	return piece != "", err
}

// IsOpenUpload reports whether upload is open and not committed. It is false after an error.
func (c *Collector) IsOpenUpload(ctx context.Context, upload Upload) bool {
	if isOpen, err := c.store.IsOpen(ctx, upload); err != nil || !isOpen {
		return false
	}
	isCommitted, err := c.store.IsCommitted(ctx, upload)
	return err == nil && !isCommitted
}

// CollectIfUnused reports whether upload is closed and not committed. It is false after an error.
// Such an upload is queued to be freed as by a sweep, since the Collector that had it may have crashed.
func (c *Collector) CollectIfUnused(ctx context.Context, upload Upload) bool {
	if isOpen, err := c.store.IsOpen(ctx, upload); err != nil || isOpen {
		return false
	}
	if isCommitted, err := c.store.IsCommitted(ctx, upload); err != nil || isCommitted {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) < maxQueuedRemovalCount {
		c.queue = append(c.queue, removal{upload, false})
		c.signal.Notify()
	}
	return true
}

// ArePiecesUnused reports whether no object refers, or can come to refer, to a key of pieceBucket under prefix.
// Its error is the refusal of the request that needs the answer.
func (c *Collector) ArePiecesUnused(pieceBucket, prefix string) (bool, error) {
	areUnused, err := c.checkPiecesUnused(pieceBucket, prefix)
	return areUnused, c.convertNestedError("check whether the pieces are in use", err)
}

func (c *Collector) checkPiecesUnused(pieceBucket, prefix string) (bool, error) {
	ctx := context.Background()
	key, id, isOfOneUpload := tile.ParseUploadKey(prefix)
	if !isOfOneUpload {
		return false, nil
	}
	upload := Upload{tile.GetOwnerBucket(pieceBucket), key, id}
	if isOpen, err := c.store.IsOpen(ctx, upload); err != nil || isOpen {
		return false, err
	}
	if err := c.store.FenceCommits(ctx, upload.Bucket, key); err != nil {
		return false, err
	}
	usedPrefixes, err := c.store.ListUsedPrefixes(ctx, upload)
	overlaps := func(used string) bool { return strings.HasPrefix(used, prefix) || strings.HasPrefix(prefix, used) }
	return err == nil && !slices.ContainsFunc(usedPrefixes, overlaps), err
}

// FenceCommits is that of Store. Its error is like that of ArePiecesUnused.
func (c *Collector) FenceCommits(bucket, key string) error {
	return c.convertNestedError("fence the commits of the upload", c.store.FenceCommits(context.Background(), bucket, key))
}

// convertNestedError returns a leader's refusal of a request whose operation has failed with cause, or nil. Of the
// status of cause it keeps only an overload, because the others would be taken for the outcome of the request.
func (c *Collector) convertNestedError(operation string, cause error) error {
	switch {
	case cause == nil:
		return nil
	case c.store.IsOverload(cause):
		return protocol.NewError(protocol.StatusOverloaded, "%s: %v", operation, cause)
	}
	return protocol.NewError(protocol.StatusUnavailable, "%s: %v", operation, cause)
}

// CloseUpload ends an upload of any kind. Its pieces are then freed, unless its key refers to them.
func (c *Collector) CloseUpload(ctx context.Context, upload Upload) error {
	return c.store.CloseUpload(ctx, upload)
}
