package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"stripeseal/internal/tile"
)

// FindMissingPieces returns a key among the pieces of a large object if they are gone, and otherwise an empty one.
// A recovery can take the shards of an object and of its pieces back to different times.
func (c *Collector) FindMissingPieces(ctx context.Context, object tile.RoutingKey) (tile.RoutingKey, error) {
	bucket, key := object.Split()
	info, err := c.client.Head(ctx, bucket, key)
	if err != nil || !info.manifest.hasPieces() {
		return "", ignoreNotFound(err)
	}
	upload := uploadRef{bucket, key, info.manifest.uploadID}
	if err := c.client.checkPieces(ctx, upload, info.manifest); !errors.Is(err, ErrChanged) {
		return "", err
	}
	// The pieces of an object that has just been replaced are gone too.
	current, err := c.client.Head(ctx, bucket, key)
	if err != nil || !current.manifest.hasPieces() || current.manifest.uploadID != upload.id {
		return "", ignoreNotFound(err)
	}
	return tile.NewRoutingKey(upload.getPieceBucket(), upload.getDirectory()), nil
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// checkPieces returns ErrChanged if the table, the first piece in key order or the last is missing. The table is
// written after all pieces, and they are deleted in key order.
func (c *Client) checkPieces(ctx context.Context, upload uploadRef, object *manifest) error {
	var extents []extent
	for index := range object.pageEnds {
		page, err := c.readTablePage(ctx, upload, object, index)
		if err != nil {
			return err
		}
		extents = append(extents, slices.DeleteFunc(page, func(part extent) bool { return part.size == 0 })...)
	}
	if len(extents) == 0 {
		return nil
	}
	slices.SortFunc(extents, func(a, b extent) int { return strings.Compare(a.group, b.group) })
	last := extents[len(extents)-1]
	for _, key := range [...]string{upload.getPieceKey(extents[0].group, 0), upload.getPieceKey(last.group, (last.size-1)/object.pieceSize)} {
		if _, err := c.Head(ctx, upload.getPieceBucket(), key); err != nil {
			return convertPieceError(err)
		}
	}
	return nil
}
