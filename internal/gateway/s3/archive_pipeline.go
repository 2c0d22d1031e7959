package s3

import (
	"context"
	"errors"
	"iter"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/audit"
)

// See journal/decisions/batch-reads.md for these values.
const (
	// readBatchSize is the size of the members of one GetBatch, unless a single one is larger.
	readBatchSize = 2 << 20
	// pipelineDepth is the number of batches that are read while one is sent.
	pipelineDepth = 4
	// A batch is in memory as responses and as members.
	batchCopyCount    = 2
	maxPipelineMemory = batchCopyCount * (pipelineDepth + 1) * readBatchSize
	// maxResponsesSize stops a batch whose tiles have been replaced by larger ones since it was planned.
	maxResponsesSize = 16 << 20
	// Any number of streams may share a read rate, and each must send bytes before its caller times out. A
	// stream therefore starts with 1/initialRateDivisor of it, and adapts that to a read time of rateTargetTime.
	initialRateDivisor = 128
	rateTargetTime     = 2 * time.Second
)

var errTilesReplaced = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "tiles were replaced by much larger ones during the request")

var memberBuffers = sync.Pool{New: func() any { return new(memberBuffer) }}

// archiveBatch is the keys of one GetBatch, and the expected size of their members.
type archiveBatch struct {
	keys []string
	size int
}

func planArchiveBatches(tiles []client.TileSize) []archiveBatch {
	var batches []archiveBatch
	for len(tiles) > 0 {
		batch := planArchiveBatch(tiles)
		batches = append(batches, batch)
		tiles = tiles[len(batch.keys):]
	}
	return batches
}

// planArchiveBatch returns the first batch of tiles. If its second half has a boundary between
// localities, it ends there, because a run of adjacent tiles costs a seek in each batch.
func planArchiveBatch(tiles []client.TileSize) archiveBatch {
	var batch, untilBoundary archiveBatch
	locality := ""
	for index, planned := range tiles {
		previousLocality := locality
		locality = tile.GetLocalityPrefix(planned.Key)
		if locality != previousLocality && batch.size >= readBatchSize/2 {
			untilBoundary = batch
		}
		// A large object is streamed. memberOverhead includes one block for the key and the attributes.
		size := min(planned.Size, tile.MaxSize) + memberOverhead + max(headerCopyCount*(len(planned.Key)+planned.AttributeSize)-tarBlockSize, 0)
		if index > 0 && batch.size+size > readBatchSize {
			if untilBoundary.size > 0 {
				return untilBoundary
			}
			break
		}
		batch.keys = append(batch.keys, planned.Key)
		batch.size += size
	}
	return batch
}

func getPipelineMemory(batches []archiveBatch) int64 {
	totalSize := 0
	for _, batch := range batches {
		totalSize += batch.size
	}
	return int64(min(batchCopyCount*totalSize, maxPipelineMemory))
}

// batchRead is a batch in the pipeline. Its task owns members and duration until it ends.
type batchRead struct {
	task     errgroup.Group
	batch    archiveBatch
	members  *memberBuffer
	duration time.Duration
}

// archivePipeline reads and encodes batches concurrently, and sends them in order.
type archivePipeline struct {
	request      *request
	access       archiveAccess
	skipsMissing bool
	stream       *tarResponse
	reads        []*batchRead
	// pendingSize and pendingKeyCount are the totals of reads.
	pendingSize, pendingKeyCount int
	// maxKeyCount limits pendingKeyCount to at most one second of the credential's read rate.
	maxKeyCount int
	// hasRangeMemory means that the memory for reading a large object is reserved.
	hasRangeMemory bool
}

// sendArchive returns the error that ended the response, also after its start.
func (r *request) sendArchive(ctx context.Context, access archiveAccess, skipsMissing bool, batches iter.Seq2[archiveBatch, error]) error {
	pipeline := &archivePipeline{request: r, access: access, skipsMissing: skipsMissing, stream: &tarResponse{request: r}}
	r.audit.hasRecordedTiles = true
	if pipeline.maxKeyCount = math.MaxInt; r.scope.ReadRate > 0 {
		pipeline.maxKeyCount = max(int(r.scope.ReadRate/initialRateDivisor), 1)
	}
	ctx, cancel := context.WithCancel(ctx)
	err := r.server.runRecovering(func() error { return pipeline.sendBatches(ctx, batches) })
	cancel()
	if err != nil {
		pipeline.stream.abort(err)
	}
	for _, read := range pipeline.reads {
		_ = read.task.Wait() // Its memory is reserved only until the handler returns.
	}
	return err
}

func (p *archivePipeline) sendBatches(ctx context.Context, batches iter.Seq2[archiveBatch, error]) error {
	for batch, err := range batches {
		if err != nil {
			return err
		}
		for keys := batch.keys; len(keys) > 0; {
			part := keys[:min(max(p.maxKeyCount/(pipelineDepth+1), 1), len(keys))]
			keys = keys[len(part):]
			if err := p.startBatch(ctx, archiveBatch{part, batch.size * len(part) / len(batch.keys)}); err != nil {
				return err
			}
		}
	}
	for len(p.reads) > 0 {
		if err := p.sendOldest(ctx); err != nil {
			return err
		}
	}
	return p.stream.finish()
}

// startBatch sends earlier batches until batch fits the pipeline.
func (p *archivePipeline) startBatch(ctx context.Context, batch archiveBatch) error {
	for len(p.reads) > 0 && (p.pendingSize+batch.size > (pipelineDepth+1)*readBatchSize || p.pendingKeyCount+len(batch.keys) > p.maxKeyCount) {
		if err := p.sendOldest(ctx); err != nil {
			return err
		}
	}
	read := &batchRead{batch: batch, members: memberBuffers.Get().(*memberBuffer)}
	read.task.Go(func() error {
		defer func(startedAt time.Time) { read.duration = time.Since(startedAt) }(time.Now())
		return p.request.server.runRecovering(func() error { return p.readBatch(ctx, batch, read.members) })
	})
	p.reads = append(p.reads, read)
	p.pendingSize += batch.size
	p.pendingKeyCount += len(batch.keys)
	return nil
}

func (p *archivePipeline) readBatch(ctx context.Context, batch archiveBatch, members *memberBuffer) error {
	var responses client.Buffer
	defer responses.Release()
	ctx, cancel := client.WithLimitedBuffer(ctx, &responses, maxResponsesSize)
	defer cancel()
	members.reset(batch.size)
	results := p.request.server.store.GetBatch(ctx, p.request.bucket, batch.keys)
	if errors.Is(context.Cause(ctx), client.ErrTooLarge) {
		return errTilesReplaced
	}
	run := p.request.server.config.Audit.StartRun(p.request.audit.caller, p.request.bucket)
	defer run.Finish()
	for index := range results {
		result := &results[index]
		if errors.Is(result.Err, client.ErrLargeObject) {
			run.Add(audit.ActionRead, audit.OutcomeOK, batch.keys[index])
		} else {
			run.Add(audit.ActionRead, p.request.classifyForAudit(classifyError(result.Err)), audit.GetSlide(batch.keys[index]))
		}
		if p.skipsMissing && errors.Is(result.Err, client.ErrNotFound) {
			continue
		}
		if result.Err == nil || errors.Is(result.Err, client.ErrLargeObject) {
			result.Err = members.addMember(&result.Info, result.Data)
		}
		if result.Err != nil {
			return describeKeyError(batch.keys[index], result.Err)
		}
	}
	return nil
}

func (p *archivePipeline) sendOldest(ctx context.Context) error {
	read := p.reads[0]
	p.reads = p.reads[1:]
	p.pendingSize -= read.batch.size
	p.pendingKeyCount -= len(read.batch.keys)
	defer memberBuffers.Put(read.members)
	if err := read.task.Wait(); err != nil {
		return err
	}
	if err := p.access.checkValidity(); err != nil {
		return err
	}
	p.adaptToRate(read)
	members, sentCount := read.members.members, 0
	for index, member := range members {
		if member.largeObject == nil {
			continue
		}
		if err := p.stream.sendMembers(read.members.Bytes(), members[sentCount:index+1]); err != nil {
			return err
		}
		if err := p.sendLargeContent(ctx, *member.largeObject); err != nil {
			return describeKeyError(member.largeObject.Key, err)
		}
		sentCount = index + 1
	}
	return p.stream.sendMembers(read.members.Bytes(), members[sentCount:])
}

// adaptToRate doubles maxKeyCount with each round of fast reads, and takes the keys of a slow one from it.
func (p *archivePipeline) adaptToRate(read *batchRead) {
	rate, change := int(p.request.scope.ReadRate), len(read.batch.keys)
	if rate == 0 {
		return
	}
	if read.duration > rateTargetTime {
		change = -change
	}
	p.maxKeyCount = min(max(p.maxKeyCount+change, 1), rate)
}

func (p *archivePipeline) sendLargeContent(ctx context.Context, info client.Info) error {
	if !p.hasRangeMemory {
		if err := p.request.connection.reserveStreamMemory(client.RangeReadMemory); err != nil {
			return err
		}
		p.hasRangeMemory = true
	}
	content := p.request.server.store.OpenRange(ctx, p.request.bucket, info, 0, info.Size)
	_, err := content.WriteTo(authorizedWriter{p.access, p.stream})
	p.stream.padMember(info.Size)
	return errors.Join(err, content.Close())
}
