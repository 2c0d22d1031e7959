package client

import (
	"context"
	"errors"
	"strings"

	"stripeseal/internal/tile"
)

// ArePiecesUnused reports whether no object refers, or can come to refer, to a key of pieceBucket under prefix.
func (c *Collector) ArePiecesUnused(pieceBucket, prefix string) (bool, error) {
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

// FenceCommits makes the fence of every commit to key that is in flight stale.
func (c *Collector) FenceCommits(bucket, key string) error {
	return c.client.fenceCommits(context.Background(), uploadRef{bucket: bucket, key: key})
}
