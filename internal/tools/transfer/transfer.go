// Package transfer copies a directory tree into a bucket and back, and imports the bucket of another S3
// store, in bounded memory.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
)

const (
	// A batch ends at either limit.
	maxBatchByteCount = 32 << 20
	maxBatchFileCount = 16384
	// batchConcurrency batches are in memory at a time, each with fileConcurrency open files.
	batchConcurrency = 8
	fileConcurrency  = 4

	retryTimeout = time.Minute
	retryDelay   = 200 * time.Millisecond
)

// Store is the part of client.Client that a transfer uses.
type Store interface {
	Lister
	CreateBucket(ctx context.Context, name string) error
	GetBucket(ctx context.Context, name string) (client.Bucket, error)
	GetMaxTileSize() int
	GetMaxObjectSize() int
	PutObject(ctx context.Context, bucket string, source client.Object) (client.Info, error)
	OpenRange(ctx context.Context, bucket string, info client.Info, offset, length int) *client.RangeReader
	Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result
	GetBatch(ctx context.Context, bucket string, keys []string) []client.Result
}

// Summary counts the files of a transfer.
type Summary struct {
	// FoundCount grows while the source is being enumerated.
	FoundCount   int64
	CopiedCount  int64
	CopiedBytes  int64
	FailureCount int64

	// The rest is only for the import of a bucket. UnverifiedCount is the part of CopiedCount whose ETag
	// is no MD5. The skipped objects are up to date, expired by a lifecycle rule of the destination, or
	// have vanished from the source since its listing.
	UnverifiedCount                           int64
	CurrentCount, ExpiredCount, VanishedCount int64
	DeletedCount                              int64
}

// GetFinishedCount returns the part of FoundCount that needs no more work.
func (s Summary) GetFinishedCount() int64 {
	return s.CopiedCount + s.FailureCount + s.CurrentCount + s.ExpiredCount + s.VanishedCount
}

func (s *Summary) add(other Summary) {
	s.FoundCount += other.FoundCount
	s.CopiedCount += other.CopiedCount
	s.CopiedBytes += other.CopiedBytes
	s.UnverifiedCount += other.UnverifiedCount
	s.CurrentCount += other.CurrentCount
	s.ExpiredCount += other.ExpiredCount
	s.VanishedCount += other.VanishedCount
	s.DeletedCount += other.DeletedCount
	s.FailureCount += other.FailureCount
}

// Observer receives the events of a transfer, one at a time. Both functions are required.
type Observer struct {
	OnProgress func(Summary)
	// OnFailure reports a file or key that was not copied. The transfer continues.
	OnFailure func(name string, err error)
}

// tracker counts events and passes them to an Observer.
type tracker struct {
	observer Observer
	mutex    sync.Mutex
	summary  Summary
}

func (t *tracker) addProgress(foundCount, copiedCount int, copiedBytes int64) {
	t.addSummary(Summary{FoundCount: int64(foundCount), CopiedCount: int64(copiedCount), CopiedBytes: copiedBytes})
}

func (t *tracker) addSummary(counts Summary) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.summary.add(counts)
	t.observer.OnProgress(t.summary)
}

// removePath returns err without its file path, which may hold control characters.
func removePath(err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return fmt.Errorf("%s: %w", pathError.Op, pathError.Err)
	} else if linkError, isLinkError := errors.AsType[*os.LinkError](err); isLinkError {
		return fmt.Errorf("%s: %w", linkError.Op, linkError.Err)
	}
	return err
}

// addFailure leaves the quoting of name to the observer.
func (t *tracker) addFailure(name string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.summary.FailureCount++
	t.observer.OnFailure(name, removePath(err))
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
	return errors.Is(err, client.ErrLegalHold) || errors.Is(err, client.ErrCreateOnly)
}

// runConcurrently calls process for the indexes below count. Each goroutine has a contiguous range,
// so that they mostly work in different directories.
func runConcurrently(count int, process func(index int)) {
	// Waking a goroutine takes as long as several system calls.
	const minPartLength = 16
	partCount := min(max(count/minPartLength, 1), fileConcurrency)
	sched.RunParallel(sched.Real{}, partCount, func(part int) {
		for index := part * count / partCount; index < (part+1)*count/partCount; index++ {
			process(index)
		}
	})
}
