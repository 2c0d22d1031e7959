package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// maxKeysPerRead keeps a response of typical tiles within protocol.MaxReadBytes.
const maxKeysPerRead = 1024

var (
	errTileUnavailable  = newRefusal(ErrUnavailable, "too few chunks or replicas of the tile are readable")
	errChecksumMismatch = newRefusal(ErrUnavailable, "the content that was received does not match its checksum")
)

// Buffer owns the results of reads, so that later reads can reuse their memory. The zero value is
// ready for use.
type Buffer struct{ responses rpc.ResponseBuffers }

// WithBuffer returns a context in which the Data and the Attributes.Checksum that Get, GetBatch and
// Head return are valid only until buffer.Release.
func WithBuffer(ctx context.Context, buffer *Buffer) context.Context {
	return rpc.WithResponseBuffers(ctx, protocol.MethodRead, &buffer.responses)
}

// Release invalidates the results so far. No read that uses b may be running.
func (b *Buffer) Release() { b.responses.Release() }

// Get returns the content of a tile, verified against the checksum that its writer computed.
func (c *Client) Get(ctx context.Context, bucket, key string) ([]byte, Info, error) {
	result := c.readSingle(ctx, bucket, key, false)
	return result.Data, result.Info, result.Err
}

// GetBatch returns one Result for each key. The contents of several results may share one buffer.
func (c *Client) GetBatch(ctx context.Context, bucket string, keys []string) []Result {
	return c.readBatch(ctx, protocol.ReadRequest{Bucket: bucket, Keys: keys})
}

// Head returns the Info of a tile, without reading a capacity disk.
func (c *Client) Head(ctx context.Context, bucket, key string) (Info, error) {
	result := c.readSingle(ctx, bucket, key, true)
	return result.Info, result.Err
}

// readSingle makes the first attempt without the bookkeeping of a batch, and leaves the rest to readBatch.
func (c *Client) readSingle(ctx context.Context, bucket, key string, isInfoOnly bool) (result Result) {
	if clusterMap := c.maps.GetMap(); hasBucket(clusterMap, bucket) && validateKey(key) == nil {
		result.Info.Key = key
		request := protocol.ReadRequest{Bucket: bucket, IsInfoOnly: isInfoOnly, Keys: []string{key}}
		reads, err := c.sendRead(ctx, clusterMap.FindShard(tile.NewRoutingKey(bucket, key)).ID, &request)
		switch {
		case err == nil && convertReadResult(&reads[0], isInfoOnly, &result):
			return result
		case err != nil && !errors.Is(err, errWrongShard):
			result.Err = err
			return result
		}
	}
	return c.readBatch(ctx, protocol.ReadRequest{Bucket: bucket, IsInfoOnly: isInfoOnly, Keys: []string{key}})[0]
}

// sendRead returns one result for each key of request.
func (c *Client) sendRead(ctx context.Context, shard clustermap.ShardID, request *protocol.ReadRequest) ([]protocol.ReadResult, error) {
	if len(request.Keys) > 1 {
		leave, err := c.router.EnterReadWindow(ctx, shard, len(request.Keys), c.timeout/2)
		if err != nil {
			return nil, convertError(err)
		}
		defer leave()
	}
	var response protocol.ReadResponse
	err := c.callShard(ctx, shard, protocol.MethodRead, request.Encode(), &response)
	if err == nil && (len(response.Results) != len(request.Keys) || response.IsInfoOnly != request.IsInfoOnly) {
		err = newMalformedResponseError(shard)
	}
	return response.Results, err
}

func (c *Client) readBatch(ctx context.Context, batch protocol.ReadRequest) []Result {
	results := make([]Result, len(batch.Keys))
	entries := make([]batchEntry, 0, len(batch.Keys))
	for index, key := range batch.Keys {
		results[index].Info.Key = key
		if results[index].Err = validateKey(key); results[index].Err == nil {
			entries = append(entries, batchEntry{index, tile.NewRoutingKey(batch.Bucket, key)})
		}
	}
	c.runBatch(ctx, batch.Bucket, entries, results, func(shardBatches []shardBatch) {
		var requests []shardBatch
		for _, whole := range shardBatches {
			for part := range slices.Chunk(whole.entries, maxKeysPerRead) {
				requests = append(requests, shardBatch{whole.shard, part})
			}
		}
		sched.RunLimited(c.scheduler, len(requests), maxParallelRequests, func(index int) {
			c.readShard(ctx, batch, requests[index], results)
		})
	})
	return results
}

// readShard repeats a read for the keys that were deferred, unavailable or corrupt, until the
// timeout passes without a new result.
func (c *Client) readShard(ctx context.Context, batch protocol.ReadRequest, pending shardBatch, results []Result) {
	progressAt, backoff := c.scheduler.Now(), time.Millisecond
	for {
		request := protocol.ReadRequest{Bucket: batch.Bucket, IsInfoOnly: batch.IsInfoOnly, Keys: make([]string, len(pending.entries))}
		for index, entry := range pending.entries {
			request.Keys[index] = batch.Keys[entry.index]
		}
		reads, err := c.sendRead(ctx, pending.shard, &request)
		if err != nil {
			failEntries(pending.entries, results, err)
			return
		}
		// Deferred keys go first, so that unreadable tiles cannot fill every response.
		var deferred, failed []batchEntry
		for index, entry := range pending.entries {
			read := &reads[index]
			switch isFinal := convertReadResult(read, batch.IsInfoOnly, &results[entry.index]); {
			case read.Outcome == protocol.OutcomeDeferred:
				deferred = append(deferred, entry)
			case !isFinal:
				failed = append(failed, entry)
			}
		}
		pending.entries = append(deferred, failed...) //nolint:gocritic // deferred is not used again.
		switch {
		case len(pending.entries) == 0:
			return
		case len(pending.entries) < len(request.Keys):
			progressAt = c.scheduler.Now()
		case c.scheduler.Now()-progressAt >= c.timeout:
			return
		default:
			c.sleep(ctx, backoff)
			backoff = min(2*backoff, 4*retryInterval)
		}
	}
}

// convertReadResult fills result, and reports whether a retry cannot change it.
func convertReadResult(read *protocol.ReadResult, isInfoOnly bool, result *Result) bool {
	switch {
	case read.Outcome == protocol.OutcomeNotFound:
		result.Err = ErrNotFound
		return true
	case read.Outcome != protocol.OutcomeOK:
		result.Err = errTileUnavailable
		return false
	case !isInfoOnly && wire.Checksum(read.Data) != read.Info.Checksum:
		result.Err = errChecksumMismatch
		return false
	}
	if result.Info, result.Err = convertInfo(result.Info.Key, &read.Info); result.Err == nil {
		result.Data = read.Data
	}
	return true
}

func convertInfo(key string, stored *tile.Info) (Info, error) {
	attributes, err := decodeAttributes(stored.Attributes)
	if err != nil {
		return Info{Key: key}, fmt.Errorf("decode attributes: %w", err)
	}
	return Info{Key: key, Size: stored.Size, MD5: stored.MD5, ModifiedAt: convertTime(stored.ModifiedAt), Attributes: attributes}, nil
}

func convertTime(unixMilliseconds int64) time.Time { return time.UnixMilli(unixMilliseconds).UTC() }
