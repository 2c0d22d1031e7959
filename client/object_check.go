package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/object"
	"stripeseal/internal/transport/protocol"
)

// IsMultipartUploadID is false for the upload of a PutObject, which no other caller can abort.
func IsMultipartUploadID(id string) bool {
	return len(id) == tile.UploadIDLength && getUploadKind(id) == uploadKindMultipart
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

var errPiecesUnavailable = fmt.Errorf("%w: %w: %w", ErrRefused, ErrUnavailable, object.ErrPiecesUnavailable)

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
