package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// FindMissingPieces returns a key among the pieces of a large object if they are gone, and otherwise an empty one.
// A recovery can take the shards of an object and of its pieces back to different times.
func (c *Collector) FindMissingPieces(ctx context.Context, object tile.RoutingKey) (tile.RoutingKey, error) {
	piece, err := c.checkObject(ctx, object)
	if errors.Is(err, errPiecesUnavailable) { // Their own shard lists them.
		return "", nil
	}
	return piece, err
}

// IsObjectLost reports whether a large object lacks a piece permanently. It returns an error unless that is known, or every piece is readable.
func (c *Collector) IsObjectLost(bucket, key string) (bool, error) {
	piece, err := c.checkObject(context.Background(), tile.NewRoutingKey(bucket, key))
	return piece != "", err
}

// IsTileLost reports whether the shard of a tile of the audit log knows that it cannot be decoded, even after the nodes that are down have returned.
func (c *Collector) IsTileLost(ctx context.Context, bucket, key string) (bool, error) {
	items, err := c.client.listItems(ctx, bucket, ListOptions{Prefix: key, Limit: 1}, true)
	return len(items) > 0 && items[0].Key == key && items[0].IsLost(), err
}

func (c *Collector) checkObject(ctx context.Context, object tile.RoutingKey) (tile.RoutingKey, error) {
	bucket, key := object.Split()
	info, err := c.client.Head(ctx, bucket, key)
	if err != nil || !info.manifest.hasPieces() {
		return "", ignoreNotFound(err)
	}
	upload := uploadRef{bucket, key, info.manifest.uploadID}
	if err := c.client.checkPieces(ctx, upload, info.manifest); !errors.Is(err, ErrChanged) && !errors.Is(err, ErrPartLost) {
		return "", err
	}
	// The pieces of an object that has just been replaced are gone too.
	current, err := c.client.Head(ctx, bucket, key)
	if err != nil || !current.manifest.hasPieces() || current.manifest.uploadID != upload.id {
		return "", ignoreNotFound(err)
	}
	return tile.NewRoutingKey(upload.getPieceBucket(), upload.getDirectory()), nil
}

// IsOpenUpload reports whether a multipart upload or a PutObject is open, and its key does not refer to it. It is false after an error.
func (c *Collector) IsOpenUpload(ctx context.Context, bucket, key, uploadID string) bool {
	upload := uploadRef{bucket, key, uploadID}
	if _, err := c.client.readUpload(ctx, upload); err != nil {
		return false
	}
	object, err := c.client.findObject(ctx, upload)
	return err == nil && object == nil
}

// IsMultipartUploadID is false for the upload of a PutObject, which no other caller can abort.
func IsMultipartUploadID(id string) bool {
	return len(id) == tile.UploadIDLength && getUploadKind(id) == uploadKindMultipart
}

// CollectIfUnused reports whether an upload is closed, and its key does not refer to it. It is false after an error.
// Such an upload is queued to be freed as by a sweep, since the Collector that had it may have crashed.
func (c *Collector) CollectIfUnused(ctx context.Context, bucket, key, uploadID string) bool {
	upload := uploadRef{bucket, key, uploadID}
	if _, err := c.client.readUpload(ctx, upload); !errors.Is(err, ErrNoSuchUpload) {
		return false
	}
	if object, err := c.client.findObject(ctx, upload); err != nil || object != nil {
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

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// checkPieces returns ErrChanged if a page of the table is missing, and otherwise the result of checkExtents.
func (c *Client) checkPieces(ctx context.Context, upload uploadRef, object *manifest) error {
	var extents []extent
	for index := range object.pageEnds {
		page, err := c.readTablePage(ctx, upload, object, index)
		if err != nil {
			return err
		}
		extents = append(extents, page...)
	}
	return c.checkExtents(ctx, upload, extents)
}

var errPiecesUnavailable = newRefusal(ErrUnavailable, "too few nodes confirm the chunks of the object's content")

// checkExtents returns ErrPartLost unless every piece of extents is stored, and not marked as lost. It returns
// errPiecesUnavailable if one is not known to be readable now.
func (c *Client) checkExtents(ctx context.Context, upload uploadRef, extents []extent) error {
	storedSizes, isUnavailable := map[string]int{}, map[string]bool{}
	directory := upload.getDirectory()
	err := c.visitPieces(ctx, upload, directory, func(item *protocol.Item) {
		if group, _, _ := strings.Cut(item.Key[len(directory):], groupEnd); !item.IsLost() {
			storedSizes[group] += item.Info.Size
			isUnavailable[group] = isUnavailable[group] || item.IsUnavailable()
		}
	})
	if err != nil {
		return err
	}
	for index, part := range extents {
		if storedSizes[part.group] != part.size {
			return fmt.Errorf("%w: %w: the part at position %d has %d of its %d bytes", ErrInvalid, ErrPartLost, index+1, storedSizes[part.group], part.size)
		}
	}
	if slices.ContainsFunc(extents, func(part extent) bool { return isUnavailable[part.group] }) {
		return errPiecesUnavailable
	}
	return nil
}

// visitPieces visits the tiles of an upload under prefix, with their locations.
func (c *Client) visitPieces(ctx context.Context, upload uploadRef, prefix string, visit func(item *protocol.Item)) error {
	options := ListOptions{Prefix: prefix, Limit: protocol.MaxScanCount - 1}
	for {
		items, err := c.listItems(ctx, upload.getPieceBucket(), options, true)
		for index := range items {
			visit(&items[index])
			options.StartAfter = items[index].Key
		}
		if err != nil || len(items) <= options.Limit {
			return err
		}
	}
}
