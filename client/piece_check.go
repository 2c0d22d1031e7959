package client

import (
	"context"
	"errors"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// ArePiecesUnused reports whether no object refers, or can come to refer, to a key of pieceBucket under prefix.
// Its error is the refusal of the request that needs the answer.
func (c *Collector) ArePiecesUnused(pieceBucket, prefix string) (bool, error) {
	areUnused, err := c.checkPiecesUnused(pieceBucket, prefix)
	return areUnused, convertNestedError("check whether the pieces are in use", err)
}

func (c *Collector) checkPiecesUnused(pieceBucket, prefix string) (bool, error) {
	ctx := context.Background()
	key, id, isOfOneUpload := tile.ParseUploadKey(prefix)
	if !isOfOneUpload {
		return false, nil
	}
	upload := uploadRef{tile.GetOwnerBucket(pieceBucket), key, id}
	if _, err := c.client.readUpload(ctx, upload); !errors.Is(err, ErrNoSuchUpload) {
		return false, err
	}
	if err := c.client.fenceCommits(ctx, upload); err != nil {
		return false, err
	}
	object, err := c.client.findObject(ctx, upload)
	if err != nil || !object.hasPieces() {
		return err == nil, err
	}
	isUsed, err := c.client.listUsedGroups(ctx, upload, object)
	for group := range isUsed {
		if strings.HasPrefix(group, prefix) || strings.HasPrefix(prefix, group) {
			return false, nil
		}
	}
	return err == nil, err
}

// FenceCommits makes the fence of every commit to key that is in flight stale. Its error is like that of ArePiecesUnused.
func (c *Collector) FenceCommits(bucket, key string) error {
	return convertNestedError("fence the commits of the upload", c.client.fenceCommits(context.Background(), uploadRef{bucket: bucket, key: key}))
}

// convertNestedError returns a leader's refusal of a request whose operation has failed with cause, or nil. Of the
// status of cause it keeps only an overload, because the others would be taken for the outcome of the request.
func convertNestedError(operation string, cause error) error {
	switch {
	case cause == nil:
		return nil
	case errors.Is(cause, ErrOverloaded):
		return protocol.NewError(protocol.StatusOverloaded, "%s: %v", operation, cause)
	}
	return protocol.NewError(protocol.StatusUnavailable, "%s: %v", operation, cause)
}
