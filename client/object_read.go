package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	rangeBatchSize  = 4 << 20
	rangeBatchCount = 4
	// RangeReadMemory bounds the content that a RangeReader holds.
	RangeReadMemory = (rangeBatchCount + 1) * rangeBatchSize
)

// RangeReader reads a range of one version of an object. It returns io.EOF only after the whole range.
// If the object is replaced or deleted meanwhile, it may fail with ErrChanged. It must be closed.
type RangeReader struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	bucket string
	info   Info

	// offset is the first byte that no batch has, and end that after the range.
	offset, end int
	// extents is the rest of a page of the table. Its first element starts at extentStart.
	extents     []extent
	extentStart int

	// hasStarted is set once the first batch has ended.
	hasStarted bool
	pending    []*rangeBatch
	// current owns contents.
	current  *rangeBatch
	contents [][]byte
	err      error
}

// pieceRange is the bytes from start to end of a piece of size bytes.
type pieceRange struct{ start, end, size int }

// rangeBatch is one GetBatch. Its task owns buffer and contents until it ends.
type rangeBatch struct {
	keys     []string
	ranges   []pieceRange
	task     *backgroundTask
	buffer   Buffer
	contents [][]byte
}

// OpenObject returns a reader of a whole object of any size.
func (c *Client) OpenObject(ctx context.Context, bucket, key string) (*RangeReader, Info, error) {
	info, err := c.Head(ctx, bucket, key)
	if err != nil {
		return nil, info, err
	}
	return c.OpenRange(ctx, bucket, info, 0, info.Size), info, nil
}

// OpenRange returns a reader of length bytes at offset of the version that info describes. info is from
// Head, List, a write, or a read that has failed with ErrLargeObject.
func (c *Client) OpenRange(ctx context.Context, bucket string, info Info, offset, length int) *RangeReader {
	reader := &RangeReader{client: c, bucket: bucket, info: info, offset: offset, end: offset + length}
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	if offset < 0 || length < 0 || length > info.Size-offset {
		reader.err = fmt.Errorf("%w: offset %d and length %d are outside the object of %d bytes", ErrInvalid, offset, length, info.Size)
	}
	return reader
}

// FindPart returns the range of an object that its part with the given index, from 0, has. An object that
// no multipart upload has written is one part. It contacts the cluster only if there are several.
func (c *Client) FindPart(ctx context.Context, bucket string, info Info, index int) (offset, length int, err error) {
	partCount := max(info.GetPartCount(), 1)
	if index < 0 || index >= partCount {
		return 0, 0, fmt.Errorf("%w: part index %d is outside the object's %d parts", ErrInvalid, index, partCount)
	}
	if partCount == 1 {
		return 0, info.Size, nil
	}
	page, position := index/tablePageSize, index%tablePageSize
	extents, err := c.readTablePage(ctx, uploadRef{bucket, info.Key, info.manifest.uploadID}, info.manifest, page)
	if err != nil {
		return 0, 0, err
	}
	if page >= len(info.manifest.pageEnds) || position >= len(extents) {
		return 0, 0, newMalformedRecordError("part table")
	}
	return info.manifest.pageEnds[page] - sumExtentSizes(extents[position:]), extents[position].size, nil
}

// Read implements io.Reader.
func (r *RangeReader) Read(buffer []byte) (int, error) {
	if err := r.fillContents(); err != nil {
		return 0, err
	}
	count := copy(buffer, r.contents[0])
	r.contents[0] = r.contents[0][count:]
	if len(r.contents[0]) == 0 {
		r.contents = r.contents[1:]
	}
	return count, nil
}

// WriteTo implements io.WriterTo.
func (r *RangeReader) WriteTo(writer io.Writer) (size int64, err error) {
	for err = r.fillContents(); err == nil; err = r.fillContents() {
		count, err := writer.Write(r.contents[0])
		size += int64(count)
		if err != nil {
			r.err = err
			return size, err
		}
		r.contents = r.contents[1:]
	}
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		return size, nil
	}
	return size, err
}

// Close ends the reads in flight. It always returns nil.
func (r *RangeReader) Close() error {
	r.cancel()
	for _, batch := range r.pending {
		_ = r.client.waitForTask(batch.task)
	}
	r.releaseCurrent()
	r.pending = nil
	r.err = context.Canceled
	return nil
}

func (r *RangeReader) releaseCurrent() {
	if r.current != nil {
		r.current.buffer.Release()
	}
	r.current, r.contents = nil, nil
}

// fillContents returns nil once contents is not empty. An error is permanent.
func (r *RangeReader) fillContents() error {
	if r.err == nil && len(r.contents) == 0 {
		r.err = r.takeNextBatch()
	}
	return r.err
}

func (r *RangeReader) takeNextBatch() error {
	r.releaseCurrent()
	if !r.info.IsLarge() && r.offset < r.end {
		return r.readTile()
	}
	for len(r.pending) <= rangeBatchCount && r.offset < r.end {
		batch, err := r.planBatch()
		if err != nil {
			return err
		}
		batch.task = r.client.startTask(func() error { return r.readBatch(batch) })
		r.pending = append(r.pending, batch)
	}
	if len(r.pending) == 0 {
		return io.EOF
	}
	r.current, r.pending = r.pending[0], r.pending[1:]
	err := r.client.waitForTask(r.current.task)
	if r.hasStarted {
		err = r.repeatOverloadedBatch(err)
	}
	r.contents, r.hasStarted = r.current.contents, true
	return err
}

// repeatOverloadedBatch reads current again while it is refused as overloaded. A failure in
// mid-stream would waste the whole read.
func (r *RangeReader) repeatOverloadedBatch(err error) error {
	deadline := r.client.scheduler.Now() + internalRetryTimeout
	for errors.Is(err, ErrOverloaded) && r.ctx.Err() == nil && r.client.scheduler.Now() < deadline {
		r.client.sleep(r.ctx, retryInterval)
		r.current.buffer.Release()
		r.current.contents = nil
		err = r.readBatch(r.current)
	}
	return err
}

func (r *RangeReader) readTile() error {
	data, info, err := r.client.Get(r.ctx, r.bucket, r.info.Key)
	if info.IsLarge() || err == nil && (info.MD5 != r.info.MD5 || info.Size != r.info.Size) {
		return errChanged
	}
	if err != nil {
		return convertPieceError(err)
	}
	r.contents = [][]byte{data[r.offset:r.end]}
	r.offset = r.end
	return nil
}

func (r *RangeReader) getUpload() uploadRef {
	return uploadRef{r.bucket, r.info.Key, r.info.manifest.uploadID}
}

// planBatch advances offset over the pieces that it returns.
func (r *RangeReader) planBatch() (*rangeBatch, error) {
	batch, pieceSize := &rangeBatch{}, r.info.manifest.pieceSize
	for r.offset < r.end && len(batch.keys)*pieceSize < rangeBatchSize {
		if err := r.seekExtent(); err != nil {
			return nil, err
		}
		part := r.extents[0]
		index, start := (r.offset-r.extentStart)/pieceSize, (r.offset-r.extentStart)%pieceSize
		size := min(pieceSize, part.size-index*pieceSize)
		end := min(size, start+r.end-r.offset)
		batch.keys = append(batch.keys, r.getUpload().getPieceKey(part.group, index))
		batch.ranges = append(batch.ranges, pieceRange{start, end, size})
		r.offset += end - start
	}
	return batch, nil
}

// seekExtent makes the first of extents the one that has offset.
func (r *RangeReader) seekExtent() error {
	for len(r.extents) == 0 || r.offset >= r.extentStart+r.extents[0].size {
		if len(r.extents) > 0 {
			r.extentStart += r.extents[0].size
			r.extents = r.extents[1:]
		} else if err := r.loadPage(); err != nil {
			return err
		}
	}
	return nil
}

func (r *RangeReader) loadPage() (err error) {
	object := r.info.manifest
	index := slices.IndexFunc(object.pageEnds, func(end int) bool { return end > r.offset })
	if index < 0 {
		return newMalformedRecordError("manifest")
	}
	if r.extents, err = r.client.readTablePage(r.ctx, r.getUpload(), object, index); err != nil {
		return err
	}
	r.extentStart = 0
	if index > 0 {
		r.extentStart = object.pageEnds[index-1]
	}
	if r.extentStart+sumExtentSizes(r.extents) != object.pageEnds[index] {
		return newMalformedRecordError("part table")
	}
	return nil
}

func (r *RangeReader) readBatch(batch *rangeBatch) error {
	for index, result := range r.client.GetBatch(WithBuffer(r.ctx, &batch.buffer), r.getUpload().getPieceBucket(), batch.keys) {
		selected := batch.ranges[index]
		if result.Err != nil {
			return convertPieceError(result.Err)
		}
		if len(result.Data) != selected.size {
			return newMalformedRecordError("piece")
		}
		batch.contents = append(batch.contents, result.Data[selected.start:selected.end])
	}
	return nil
}
