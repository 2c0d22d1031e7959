package client

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/object"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxPieceSize is the unit in which a range of a large object is read and verified.
	maxPieceSize = 256 << 10
	// uploadBatchSize is the content of one direct seal.
	uploadBatchSize = 16 << 20
	// UploadMemory bounds the content that one PutObject or UploadPart holds: one batch is read while
	// another is written.
	UploadMemory = 2 * uploadBatchSize

	internalRetryTimeout = 20 * time.Second
	firstRenewalDelay    = 10 * time.Second
)

var pieceBuffers = sync.Pool{New: func() any { return new([maxPieceSize]byte) }}

// Object is content of any size to write.
type Object struct {
	Key string
	// Content is read until io.EOF. After any other error nothing is stored, and that error is returned.
	Content    io.Reader
	Attributes Attributes
	Condition  Condition
	// ExpectedSize, if positive, is the length of Content. Content that cannot fit by the nodes' fill levels then gets ErrFull before any of it is stored.
	ExpectedSize int
	// ModifiedAt and CompletesNoSlide are as in Tile.
	ModifiedAt       time.Time
	CompletesNoSlide bool
	// Verify, unless nil, is called after the end of Content with its Size, its MD5 and Attributes,
	// whose checksum it may set. If it returns an error, nothing is stored.
	Verify func(info *Info) error
}

// finish returns the attributes to store.
func (o *Object) finish(size int, digest [md5.Size]byte) (Attributes, error) {
	info := Info{Key: o.Key, Size: size, MD5: digest, Attributes: o.Attributes}
	if o.Verify == nil {
		return info.Attributes, nil
	}
	err := o.Verify(&info)
	return info.Attributes, err
}

// PutObject stores up to MaxObjectSize bytes, whole or not at all, with at most UploadMemory of them
// in memory. What fits a tile becomes one.
func (c *Client) PutObject(ctx context.Context, bucket string, source Object) (Info, error) {
	if ticket := router.GetWriteOptions(ctx).Ticket; ticket != nil && ticket.IsResolving {
		return c.resolveObject(ctx, bucket, source)
	}
	content := &pieceReader{source: source.Content, pieceSize: c.getPieceSize()}
	first, err := content.readBatch(nil, c.GetMaxTileSize()+1)
	if err != nil {
		return Info{}, err
	}
	if content.size <= c.GetMaxTileSize() {
		return c.putSmallObject(ctx, bucket, &source, first)
	}
	commit := objectCommit{bucket, source.Key, &source, content, first}
	return c.commitOnce(ctx, commit, c.checkObjectCondition(ctx, bucket, &source), func() (Info, error) {
		return c.putLargeObject(ctx, bucket, &source, content, first)
	})
}

// putLargeObject stores first and the rest of content.
func (c *Client) putLargeObject(ctx context.Context, bucket string, source *Object, content *pieceReader, first [][]byte) (Info, error) {
	upload, err := c.openUpload(ctx, bucket, uploadKindStream, Tile{Key: source.Key, Attributes: source.Attributes, Condition: source.Condition, ModifiedAt: source.ModifiedAt})
	if err != nil {
		return Info{}, err
	}
	finished := c.startRenewals(upload)
	info, err := c.streamObject(ctx, upload, source, content, first)
	finished.Set()
	_ = c.closeUpload(context.WithoutCancel(ctx), upload) // The record expires if this fails.
	if errors.Is(err, ErrNoSuchUpload) {
		return Info{}, newRefusal(ErrUnavailable, "a purge, a bucket deletion or a timeout has aborted the upload")
	}
	if errors.Is(err, ErrPartLost) {
		return Info{}, newRefusal(ErrUnavailable, "a purge or a forced recovery has removed content of the upload")
	}
	return info, err
}

// startRenewals renews upload periodically until finished is set.
func (c *Client) startRenewals(upload uploadRef) (finished *sched.Event) {
	finished = &sched.Event{}
	c.scheduler.Go(func() {
		for delay := firstRenewalDelay; !finished.Wait(context.Background(), c.scheduler, delay); delay = object.StreamRenewInterval {
			_ = c.renewUpload(context.Background(), upload, Attributes{}) // The next renewal makes up for a failure.
		}
	})
	return finished
}

func (c *Client) putSmallObject(ctx context.Context, bucket string, source *Object, pieces [][]byte) (_ Info, err error) {
	target := Tile{Key: source.Key, Condition: source.Condition, ModifiedAt: source.ModifiedAt, CompletesNoSlide: source.CompletesNoSlide}
	for _, piece := range pieces {
		target.Data = append(target.Data, piece...)
	}
	releasePieces(pieces)
	target.MD5 = new(md5.Sum(target.Data))
	if target.Attributes, err = source.finish(len(target.Data), *target.MD5); err != nil {
		return Info{}, err
	}
	return c.Put(ctx, bucket, target)
}

func (c *Client) streamObject(ctx context.Context, upload uploadRef, source *Object, content *pieceReader, first [][]byte) (Info, error) {
	if err := c.checkRetention(ctx, upload, source.ExpectedSize); err != nil {
		releasePieces(first)
		return Info{}, err
	}
	part, digest, err := c.writePiecesIfSpace(ctx, upload, source.ExpectedSize, content, first)
	if err != nil {
		return Info{}, err
	}
	target := Tile{Key: source.Key, Condition: source.Condition, MD5: &digest, ModifiedAt: source.ModifiedAt, CompletesNoSlide: source.CompletesNoSlide}
	if target.Attributes, err = source.finish(part.size, digest); err != nil {
		return Info{}, err
	}
	if target.manifest, err = c.writeTable(ctx, upload, []extent{part}); err != nil {
		return Info{}, err
	}
	return c.commitUpload(ctx, upload, target)
}

func (c *Client) getPieceSize() int { return min(maxPieceSize, c.GetMaxTileSize()) }

// pieceReader divides content into pieces from pieceBuffers.
type pieceReader struct {
	source    io.Reader
	pieceSize int
	// size is the number of bytes that have been read.
	size    int
	isAtEnd bool
}

// readBatch appends pieces to batch until it has batchSize bytes, or the content ends.
func (r *pieceReader) readBatch(batch [][]byte, batchSize int) ([][]byte, error) {
	for !r.isAtEnd && len(batch)*r.pieceSize < batchSize {
		piece := pieceBuffers.Get().(*[maxPieceSize]byte)[:0]
		// io.ReadFull would hide the difference between io.EOF and an io.ErrUnexpectedEOF of the source.
		for !r.isAtEnd && len(piece) < r.pieceSize {
			count, err := r.source.Read(piece[len(piece):r.pieceSize])
			piece = piece[:len(piece)+count]
			r.isAtEnd = err == io.EOF // A wrapped io.EOF is a failure.
			if err != nil && !r.isAtEnd {
				return nil, fmt.Errorf("read the content: %w", err)
			}
		}
		r.size += len(piece)
		if r.size > MaxObjectSize {
			return nil, newTooLargeError("the content exceeds the limit of %d bytes", MaxObjectSize)
		}
		if len(piece) == 0 {
			releasePieces([][]byte{piece})
		} else {
			batch = append(batch, piece)
		}
	}
	return batch, nil
}

func releasePieces(pieces [][]byte) {
	for _, piece := range pieces {
		pieceBuffers.Put((*[maxPieceSize]byte)(piece[:maxPieceSize]))
	}
}

// backgroundTask is a function that runs beside its owner.
type backgroundTask struct {
	done sched.Event
	err  error
}

func (c *Client) startTask(run func() error) *backgroundTask {
	task := &backgroundTask{}
	c.scheduler.Go(func() {
		task.err = run()
		task.done.Set()
	})
	return task
}

// waitForTask returns the error of task, which may be nil.
func (c *Client) waitForTask(task *backgroundTask) error {
	if task == nil {
		return nil
	}
	task.done.Wait(context.Background(), c.scheduler, sched.Forever)
	return task.err
}

// writePieces stores batch and the rest of content as a new group, which it returns even after an error.
func (c *Client) writePieces(ctx context.Context, upload uploadRef, content *pieceReader, batch [][]byte) (part extent, digest [md5.Size]byte, err error) {
	part.group = c.newGroupID()
	hash := md5.New()
	var previous *backgroundTask
	for pieceCount := 0; ; batch = nil {
		batch, err = content.readBatch(batch, uploadBatchSize)
		if err = cmp.Or(c.waitForTask(previous), err); err != nil {
			return part, digest, err
		}
		if len(batch) == 0 {
			part.size = content.size
			return part, [md5.Size]byte(hash.Sum(nil)), nil
		}
		pieces, firstIndex := batch, pieceCount
		previous = c.startTask(func() error { return c.writePieceBatch(ctx, upload, part.group, firstIndex, pieces, hash) })
		pieceCount += len(batch)
	}
}

// writePieceBatch also writes pieces to hash, and releases them.
func (c *Client) writePieceBatch(ctx context.Context, upload uploadRef, group string, firstIndex int, pieces [][]byte, hash io.Writer) error {
	hashing := c.startTask(func() error {
		for _, piece := range pieces {
			_, _ = hash.Write(piece) // A hash never fails.
		}
		return nil
	})
	tiles := make([]Tile, len(pieces))
	for index, piece := range pieces {
		// A piece is verified by its CRC32C. Nothing reads its MD5.
		tiles[index] = Tile{Key: upload.getPieceKey(group, firstIndex+index), Data: piece, MD5: &[md5.Size]byte{}}
	}
	method := rpc.MethodWriteDirect
	// An only piece may become a tile at the completion, and is then freed from staging.
	if firstIndex == 0 && len(pieces) == 1 {
		method = rpc.MethodWrite
	}
	failed, err := c.tryInternalWrite(ctx, upload.getPieceBucket(), method, tiles)
	_ = c.waitForTask(hashing)
	if err != nil {
		// A failed attempt may still be sending the pieces, so they are not reused.
		return c.repeatInternalWrite(ctx, upload.getPieceBucket(), method, failed, err)
	}
	releasePieces(pieces)
	return nil
}

// writeInternal puts tiles of an internal bucket whose keys are new.
func (c *Client) writeInternal(ctx context.Context, bucket string, method rpc.Method, tiles []Tile) error {
	failed, err := c.tryInternalWrite(ctx, bucket, method, tiles)
	return c.repeatInternalWrite(ctx, bucket, method, failed, err)
}

func (c *Client) tryInternalWrite(ctx context.Context, bucket string, method rpc.Method, tiles []Tile) (failed []Tile, err error) {
	for index, result := range c.writeBatch(detachContext(ctx), bucket, method, protocol.MutationPut, tiles) {
		if result.Err != nil {
			failed = append(failed, tiles[index])
			err = result.Err
		}
	}
	return failed, err
}

// repeatInternalWrite retries the tiles that have failed with err, since a whole upload would fail with them.
func (c *Client) repeatInternalWrite(ctx context.Context, bucket string, method rpc.Method, failed []Tile, err error) error {
	_, err = c.retryTiles(ctx, bucket, method, failed, err)
	return convertInternalError(ctx, err)
}

// retryTiles returns the ErrUnknownOutcome of any attempt before the last, and the error of the last.
func (c *Client) retryTiles(ctx context.Context, bucket string, method rpc.Method, failed []Tile, err error) (unknownOutcome, lastError error) {
	deadline := c.scheduler.Now() + internalRetryTimeout
	// A first attempt that ends with ErrUnavailable has waited for its timeout, so the last one may end that much earlier.
	var maxMargin, margin time.Duration
	if errors.Is(err, ErrUnavailable) {
		maxMargin = min(c.timeout, router.DefaultTimeout)
	}
	for IsTransient(err) && ctx.Err() == nil && c.scheduler.Now()+margin < deadline {
		if errors.Is(err, ErrUnknownOutcome) {
			unknownOutcome = err
		}
		c.sleep(ctx, retryInterval)
		startedAt := c.scheduler.Now()
		failed, err = c.tryInternalWrite(ctx, bucket, method, failed)
		margin = min(c.scheduler.Now()-startedAt, maxMargin)
	}
	return unknownOutcome, err
}

// convertInternalError turns the unknown outcome of a write that no caller can observe into a refusal.
func convertInternalError(ctx context.Context, err error) error {
	if errors.Is(err, ErrUnknownOutcome) {
		return cmp.Or(ctx.Err(), newRefusal(ErrUnavailable, "store the content: "+err.Error()))
	}
	return err
}
