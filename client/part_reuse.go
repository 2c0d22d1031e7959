package client

import (
	"context"
	"crypto/md5"
	"slices"

	"stripeseal/internal/transport/protocol"
)

// reuseEqualPart returns the extent for the record of a part. If the part that it replaces has the same content, it
// frees written and returns the extent of that one. The pieces that a record has ever named cannot be freed while the
// upload is open, because a completion of an earlier release may still commit them.
func (c *Client) reuseEqualPart(ctx context.Context, upload uploadRef, number int, written extent, digest [md5.Size]byte) extent {
	record, err := c.Head(ctx, upload.getPieceBucket(), upload.getPieceKey(partRecordGroup, number))
	if err != nil || record.MD5 != digest {
		return written
	}
	previous, err := decodeExtents(&record.Attributes)
	if err != nil || previous[0].size != written.size {
		return written
	}
	checksums := c.listReadableChecksums(ctx, upload, previous[0])
	if checksums == nil || !slices.Equal(checksums, c.listReadableChecksums(ctx, upload, written)) {
		return written
	}
	// If this fails, the pieces are freed after the upload is closed.
	_ = c.deletePieces(ctx, upload, []string{upload.getGroupPrefix(written.group)})
	return previous[0]
}

// listReadableChecksums returns the CRC32C of each piece of part, or nil unless all are known to be readable.
func (c *Client) listReadableChecksums(ctx context.Context, upload uploadRef, part extent) (checksums []uint32) {
	size := 0
	err := c.visitPieces(ctx, upload, upload.getGroupPrefix(part.group), func(item *protocol.Item) {
		if !item.IsLost() && !item.IsUnavailable() {
			checksums, size = append(checksums, item.Info.Checksum), size+item.Info.Size
		}
	})
	if err != nil || size != part.size {
		return nil
	}
	return checksums
}
