package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxKeysPerRead keeps a response of typical tiles within protocol.MaxReadBytes.
	maxKeysPerRead = 1024
	// A batch whose requests have up to smallReadKeyCount keys on average has maxSmallReadCount of them in flight.
	smallReadKeyCount = 16
	maxSmallReadCount = 256
)

// Buffer owns the results of reads, so that later reads can reuse their memory. The zero value is
// ready for use.
type Buffer struct{ responses rpc.ResponseBuffers }

type bufferKey struct{}

// WithBuffer returns a context in which the Data and the Attributes.Checksum that Get, GetBatch and
// Head return are valid only until buffer.Release.
func WithBuffer(ctx context.Context, buffer *Buffer) context.Context {
	return context.WithValue(ctx, bufferKey{}, &buffer.responses)
}

// WithBulkReads returns a context whose reads wait behind viewports at the disks, even if their keys
// are adjacent. Scans and random samples are recognized without it.
func WithBulkReads(ctx context.Context) context.Context {
	origin := protocol.GetReadOrigin(ctx)
	origin.IsBulk = true
	return protocol.WithReadOrigin(ctx, &origin)
}

// Release invalidates the results so far. No read that uses b may be running.
func (b *Buffer) Release() { b.responses.Release() }

// Get returns the content of a tile, verified against the checksum that its writer computed.
func (c *Client) Get(ctx context.Context, bucket, key string) ([]byte, Info, error) {
	result := c.readBatch(ctx, newSingleRequest(protocol.GetReadOrigin(ctx), bucket, []string{key}, false))[0]
	return result.Data, result.Info, result.Err
}

// GetBatch returns one Result for each key. The contents of several results may share one buffer.
func (c *Client) GetBatch(ctx context.Context, bucket string, keys []string) []Result {
	return c.readBatch(ctx, protocol.ReadRequest{Bucket: bucket, Keys: keys, Origin: protocol.GetReadOrigin(ctx)})
}

// Head returns the Info of a tile. It reads a capacity disk only for a slide that has a slide index.
func (c *Client) Head(ctx context.Context, bucket, key string) (Info, error) {
	result := c.readBatch(ctx, newSingleRequest(protocol.GetReadOrigin(ctx), bucket, []string{key}, true))[0]
	return result.Info, result.Err
}

// StartGet is Get without a waiting goroutine, for a server with many callers. It never blocks, and
// calls handler once. handler must not block, because it usually runs in the goroutine that reads a
// connection. The result is valid only until it returns.
func (c *Client) StartGet(bucket, key string, handler func(*Result)) {
	c.StartReadFor("", bucket, key, false, handler)
}

// StartReadFor is StartGet, or the same for Head if isInfoOnly, on behalf of a gateway's caller, whose
// credential accessKey is charged. The cluster ignores accessKey unless the Client is embedded in a node.
func (c *Client) StartReadFor(accessKey, bucket, key string, isInfoOnly bool, handler func(*Result)) {
	c.StartReadWithin(0, accessKey, bucket, key, isInfoOnly, handler)
}

// StartReadWithin is StartReadFor for a request that may wait in order to share a packet with others: for
// burstDuration, or for up to the shard's latency while that has earlier requests.
func (c *Client) StartReadWithin(burstDuration time.Duration, accessKey, bucket, key string, isInfoOnly bool, handler func(*Result)) {
	single := &struct {
		shardRead
		keys    [1]string
		entries [1]batchEntry
		results [1]Result
	}{keys: [1]string{key}}
	single.batch = newSingleRequest(protocol.ReadOrigin{AccessKey: accessKey}, bucket, single.keys[:], isInfoOnly)
	readInTask := func() { handler(&c.readBatch(context.Background(), single.batch)[0]) }
	clusterMap := c.maps.GetMap()
	single.pending = appendReadEntries(single.entries[:0], &single.batch, single.results[:])
	if len(single.pending) == 0 || !hasBucket(clusterMap, bucket) {
		c.scheduler.Go(readInTask)
		return
	}
	single.Shard = clusterMap.FindShard(single.pending[0].routingKey).ID
	single.Handler = func(reader *wire.Reader, err error) {
		single.acceptResponse(reader, err, single.results[:])
		if len(single.pending) > 0 || errors.Is(single.results[0].Err, errWrongShard) {
			c.scheduler.Go(readInTask)
			return
		}
		handler(&single.results[0])
	}
	single.BurstDuration = burstDuration
	single.prepareAttempt(c)
	c.router.StartRead(context.Background(), nil, &single.Read, c.timeout)
}

// newSingleRequest returns a request that fails beyond the credential's rate, at which a batch is paced.
func newSingleRequest(origin protocol.ReadOrigin, bucket string, keys []string, isInfoOnly bool) protocol.ReadRequest {
	origin.IsRefusable = true
	return protocol.ReadRequest{Bucket: bucket, Keys: keys, IsInfoOnly: isInfoOnly, Origin: origin}
}

// appendReadEntries appends the valid keys of batch, and sets the results of the others.
func appendReadEntries(entries []batchEntry, batch *protocol.ReadRequest, results []Result) []batchEntry {
	for index, key := range batch.Keys {
		results[index].Info.Key = key
		results[index].Err = validateKey(batch.Bucket, key)
		if results[index].Err == nil {
			entries = append(entries, batchEntry{index, tile.NewRoutingKey(batch.Bucket, key)})
		}
	}
	return entries
}

// divideByPendingShard divides batches at the boundaries of unfinished splits, so that a parent can forward each part whole.
func divideByPendingShard(clusterMap *clustermap.Map, batches []shardBatch) (parts []shardBatch) {
	if len(clusterMap.PendingShards) == 0 {
		return batches
	}
	for _, batch := range batches {
		for entries := batch.entries; len(entries) > 0; {
			child, count := clusterMap.FindPendingShard(entries[0].routingKey), 1
			for count < len(entries) && clusterMap.FindPendingShard(entries[count].routingKey) == child {
				count++
			}
			parts, entries = append(parts, shardBatch{batch.shard, entries[:count:count]}), entries[count:]
		}
	}
	return parts
}

func (c *Client) readBatch(ctx context.Context, batch protocol.ReadRequest) []Result {
	results := make([]Result, len(batch.Keys))
	entries := appendReadEntries(make([]batchEntry, 0, len(batch.Keys)), &batch, results)
	c.runBatch(ctx, batch.Bucket, entries, results, func(shardBatches []shardBatch) {
		var reads []*shardRead
		for _, whole := range divideByPendingShard(c.maps.GetMap(), shardBatches) {
			for part := range slices.Chunk(whole.entries, maxKeysPerRead) {
				reads = append(reads, &shardRead{Read: router.Read{Shard: whole.shard}, batch: batch, pending: part})
			}
		}
		limit := maxParallelRequests
		if len(entries) <= smallReadKeyCount*len(reads) {
			limit = maxSmallReadCount
		}
		buffers, _ := ctx.Value(bufferKey{}).(*rpc.ResponseBuffers)
		c.runReads(ctx, &rpc.CallGroup{Buffers: buffers}, len(reads), limit, func(index int) *router.Read {
			reads[index].prepareAttempt(c)
			return &reads[index].Read
		}, func(response readResponse) bool {
			reads[response.index].acceptResponse(response.reader, response.err, results)
			return reads[response.index].prepareRetry(c)
		})
		for _, read := range reads {
			failEntries(read.pending, results, convertError(ctx.Err()))
		}
	})
	return results
}
