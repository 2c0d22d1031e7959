package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// An upload is open while its record exists. Its pieces are freed only once it is closed and its key
// does not refer to them. Two rules make that final, although the record and the key are in different shards:
//
//   - A commit reads the record after it has received its fence, for every new fence.
//   - A collector writes to the key after the record is gone, which makes all earlier fences stale.
//     Only then does it read the key.

// Limits of large objects.
const (
	MaxObjectSize = tile.MaxObjectSize
	MaxPartCount  = 10_000
	// MinPartSize applies to every part but the last.
	MinPartSize = 5 << 20
)

// The byte of an upload ID after its time.
const (
	uploadKindMultipart = "00"
	// uploadKindStream is that of a PutObject, which only its own process can continue.
	uploadKindStream = "01"

	uploadTimeDigitCount = 12
)

// GetMaxObjectSize returns MaxObjectSize.
func (c *Client) GetMaxObjectSize() int {
	return MaxObjectSize
}

func newTooLargeError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w: %s", ErrInvalid, ErrTooLarge, fmt.Sprintf(format, arguments...))
}

func (c *Client) newGroupID() string { return fmt.Sprintf("%016x", c.scheduler.Random()) }

// formatUploadID returns an ID that sorts by its time of creation.
func formatUploadID(createdAt time.Time, kind, suffix string) string {
	return fmt.Sprintf("%0*x%s%s", uploadTimeDigitCount, createdAt.UnixMilli()&(1<<(4*uploadTimeDigitCount)-1), kind, suffix)
}

func getUploadKind(id string) string { return id[uploadTimeDigitCount:][:len(uploadKindStream)] }

func getUploadTime(id string) time.Time {
	return convertTime(int64(binary.BigEndian.Uint64(appendID(nil, "0000"+id[:uploadTimeDigitCount]))))
}

// newMultipartRef validates an ID that a caller has supplied.
func newMultipartRef(bucket, key, id string) (uploadRef, error) {
	decoded, err := hex.DecodeString(id)
	if err != nil || len(id) != tile.UploadIDLength || hex.EncodeToString(decoded) != id || getUploadKind(id) != uploadKindMultipart {
		return uploadRef{}, ErrNoSuchUpload
	}
	return uploadRef{bucket, key, id}, validateKey(bucket, key)
}

// detachContext returns the context for the writes that no caller can observe. They need no evidence
// that a gateway's caller still waits.
func detachContext(ctx context.Context) context.Context { return router.WithCaller(ctx, nil) }

// maxManifestSize bounds an encoded manifest.
const maxManifestSize = 256

// openUpload writes the record of a new upload, which keeps the attributes of target.
func (c *Client) openUpload(ctx context.Context, bucket, kind string, target Tile) (uploadRef, error) {
	if _, err := newMutation(protocol.MutationPut, bucket, &target, 0); err != nil {
		return uploadRef{}, err
	}
	if err := checkCapacityForManifest(&target.Attributes); err != nil {
		return uploadRef{}, err
	}
	if tile.IsInternalBucket(bucket) {
		return uploadRef{}, validateBucketName(bucket)
	}
	upload := uploadRef{bucket, target.Key, formatUploadID(c.scheduler.WallTime(), kind, fmt.Sprintf("%02x%s", byte(c.scheduler.Random()), c.newGroupID()))}
	isClaimed := kind == uploadKindMultipart && router.GetWriteOptions(ctx).GetInvocationID().IsSet()
	if isClaimed {
		var err error
		if upload.id, err = c.claimUploadID(ctx, bucket, target.Key); err != nil {
			return uploadRef{}, err
		}
	}
	// An overwrite would count as the removal of the record, and close the upload.
	record := Tile{Key: upload.getRecordKey(), Attributes: target.Attributes, Condition: Condition{IfAbsent: true}, manifest: &manifest{uploadID: upload.id}}
	if isClaimed { // The write history stops the other attempts, even after the upload is closed.
		_, err := c.Put(ctx, upload.getRecordBucket(), record)
		if errors.Is(err, ErrConditionFailed) {
			err = nil
		}
		return upload, err
	}
	failed, err := c.tryInternalWrite(ctx, upload.getRecordBucket(), rpc.MethodWrite, []Tile{record})
	unknownOutcome, err := c.retryTiles(ctx, upload.getRecordBucket(), rpc.MethodWrite, failed, err)
	switch {
	case err == nil, errors.Is(err, ErrConditionFailed): // The ID is new, so an earlier attempt has written the record.
		return upload, nil
	case kind == uploadKindMultipart: // ListUploads shows the record.
		return uploadRef{}, cmp.Or(unknownOutcome, err)
	}
	return uploadRef{}, convertInternalError(ctx, err)
}

func checkCapacityForManifest(attributes *Attributes) error {
	const limit = tile.MaxAttributesSize - maxManifestSize
	if size := len(appendAttributes(nil, attributes)); size > limit {
		return fmt.Errorf("%w: attributes have %d bytes, and the limit for a large object is %d", ErrInvalid, size, limit)
	}
	return nil
}

// readUpload returns the record of an open upload, or ErrNoSuchUpload.
func (c *Client) readUpload(ctx context.Context, upload uploadRef) (Info, error) {
	record, err := c.Head(ctx, upload.getRecordBucket(), upload.getRecordKey())
	if errors.Is(err, ErrNotFound) {
		return record, ErrNoSuchUpload
	}
	return record, err
}

// renewUpload postpones the expiry of an upload, or returns ErrNoSuchUpload. It also stops abandoned aborts and completions.
func (c *Client) renewUpload(ctx context.Context, upload uploadRef, attributes Attributes) error {
	record := Tile{Key: upload.getRecordKey(), Attributes: attributes}
	err := c.writeBatch(ctx, upload.getRecordBucket(), rpc.MethodWrite, protocol.MutationSetAttributes, []Tile{record})[0].Err
	if errors.Is(err, ErrNotFound) {
		return ErrNoSuchUpload
	}
	return convertInternalError(ctx, err)
}

// closeUpload deletes the record. Its shard's leader then frees what the upload's key does not refer to.
func (c *Client) closeUpload(ctx context.Context, upload uploadRef) error {
	return c.Delete(detachContext(ctx), upload.getRecordBucket(), upload.getRecordKey())
}

// commitUpload puts target, which refers to the upload, unless the upload has been closed.
func (c *Client) commitUpload(ctx context.Context, upload uploadRef, target Tile) (Info, error) {
	var checkError error
	result := c.PutBatch(router.WithFenceCheck(ctx, func() error {
		_, checkError = c.readUpload(ctx, upload)
		return checkError
	}), upload.bucket, []Tile{target})[0]
	if result.Err != nil && checkError != nil {
		return result.Info, checkError
	}
	// The object has the pieces of an earlier upload. A credential that may not read it needs only its size and MD5.
	if result.isUnchanged {
		if stored, err := c.Head(ctx, upload.bucket, target.Key); err == nil && stored.MD5 == result.Info.MD5 {
			return stored, nil
		}
	}
	return result.Info, result.Err
}

// writeTable stores the extents of an object's parts, and returns its manifest if all their pieces exist.
func (c *Client) writeTable(ctx context.Context, upload uploadRef, extents []extent) (*manifest, error) {
	check := c.startTask(func() error { return c.checkExtents(ctx, upload, extents) })
	var keyState protocol.UploadState
	query := c.startTask(func() (err error) {
		keyState, _, err = c.queryUpload(ctx, upload, protocol.QueryOverwrites)
		return err
	})
	table, err := c.writeTablePages(ctx, upload, extents)
	if err = cmp.Or(err, c.waitForTask(check)); errors.Is(err, ErrPartLost) {
		_, recordError := c.readUpload(ctx, upload)
		err = cmp.Or(recordError, err)
	}
	// After an error of the query, the commit reports the state of the key's shard.
	if c.waitForTask(query) == nil && err == nil && keyState.KeyExists {
		c.waitForPieceCheckpoint(ctx, upload)
	}
	return table, err
}

func (c *Client) writeTablePages(ctx context.Context, upload uploadRef, extents []extent) (*manifest, error) {
	result := &manifest{uploadID: upload.id, table: c.newGroupID(), pieceSize: c.getPieceSize()}
	var pages []Tile
	end := 0
	for page := range slices.Chunk(extents, tablePageSize) {
		pages = append(pages, Tile{Key: upload.getPieceKey(result.table, len(pages)), Attributes: newExtentAttributes(page)})
		end += sumExtentSizes(page)
		result.pageEnds = append(result.pageEnds, end)
	}
	return result, c.writeInternal(ctx, upload.getPieceBucket(), rpc.MethodWrite, pages)
}

func sumExtentSizes(extents []extent) (size int) {
	for _, part := range extents {
		size += part.size
	}
	return size
}

// readTablePage returns the extents of one page of an object's table, or ErrChanged.
func (c *Client) readTablePage(ctx context.Context, upload uploadRef, object *manifest, index int) ([]extent, error) {
	page, err := c.Head(ctx, upload.getPieceBucket(), upload.getPieceKey(object.table, index))
	if err != nil {
		return nil, convertPieceError(err)
	}
	return decodeExtents(&page.Attributes)
}

var errChanged = fmt.Errorf("%w: %w: %w", ErrRefused, ErrUnavailable, ErrChanged)

// convertPieceError keeps a missing piece from passing for a missing object.
func convertPieceError(err error) error {
	if errors.Is(err, ErrNotFound) {
		return errChanged
	}
	return err
}
