// Package transfer copies a directory tree into a bucket and back, and imports the bucket of another S3
// store, in bounded memory.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
)

const (
	// A batch ends at either limit.
	maxBatchByteCount = 32 << 20
	maxBatchFileCount = 16384
	// batchConcurrency batches are in memory at a time, each with sourcefile.Concurrency open files.
	batchConcurrency = 8

	retryTimeout = time.Minute
	retryDelay   = 200 * time.Millisecond
)

// Store is the part of client.Client that a transfer uses.
type Store interface {
	Lister
	SlideReader
	CreateBucket(ctx context.Context, name string) error
	GetBucket(ctx context.Context, name string) (client.Bucket, error)
	GetMaxTileSize() int
	GetMaxObjectSize() int
	PutObject(ctx context.Context, bucket string, source client.Object) (client.Info, error)
	OpenRange(ctx context.Context, bucket string, info client.Info, offset, length int) *client.RangeReader
	Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result
	GetBatch(ctx context.Context, bucket string, keys []string) []client.Result
}

// ensureBucket creates a missing bucket. A credential that may only write cannot, so it looks first.
func ensureBucket(ctx context.Context, store Store, name string) error {
	_, err := store.GetBucket(ctx, name)
	if errors.Is(err, client.ErrNoSuchBucket) {
		err = store.CreateBucket(ctx, name)
	}
	if err != nil && !errors.Is(err, client.ErrBucketExists) {
		return fmt.Errorf("open the bucket %q: %w", name, err)
	}
	return nil
}

// isTileError reports whether err concerns one tile. Any other error of the store ends a transfer.
func isTileError(err error) bool {
	return errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotFound) || isKeyProtected(err)
}

// isKeyProtected reports whether err denies the change of one existing key only.
func isKeyProtected(err error) bool {
	return errors.Is(err, client.ErrLegalHold) || errors.Is(err, client.ErrRetention) || errors.Is(err, client.ErrCreateOnly)
}
