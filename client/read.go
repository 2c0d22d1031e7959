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
	errTileLost         = newRefusal(ErrUnavailable, "the content of the tile was lost with three SSDs of its shard; put it again or delete it")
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
	result := c.readSingle(ctx, bucket, key, false)
	return result.Data, result.Info, result.Err
}

// GetBatch returns one Result for each key. The contents of several results may share one buffer.
func (c *Client) GetBatch(ctx context.Context, bucket string, keys []string) []Result {
	return c.readBatch(ctx, protocol.ReadRequest{Bucket: bucket, Keys: keys, Origin: protocol.GetReadOrigin(ctx)})
}

// Head returns the Info of a tile, without reading a capacity disk.
func (c *Client) Head(ctx context.Context, bucket, key string) (Info, error) {
	result := c.readSingle(ctx, bucket, key, true)
	return result.Info, result.Err
}

// StartGet is Get without a waiting goroutine, for a server with many callers. It never blocks, and
// calls handler once. handler must not block, because it usually runs in the goroutine that reads a
// connection. The result is valid only until it returns.
func (c *Client) StartGet(bucket, key string, handler func(*Result)) {
	c.StartGetFor("", bucket, key, handler)
}

// StartGetFor is StartGet for a gateway's caller, whose credential accessKey is charged for the read.
// The cluster ignores accessKey unless the Client is embedded in a node.
func (c *Client) StartGetFor(accessKey, bucket, key string, handler func(*Result)) {
	read := &singleRead{bucket: bucket, keys: [1]string{key}, origin: protocol.ReadOrigin{AccessKey: accessKey}}
	if !read.findShard(c) {
		read.retryInTask(c, handler)
		return
	}
	c.router.StartCall(nil, read.shard, protocol.MethodRead, c.timeout, func(reader *wire.Reader, err error) {
		if read.acceptResponse(reader, err) {
			handler(&read.result)
		} else {
			read.retryInTask(c, handler)
		}
	}, read.getRequest().Encode()...)
}

func (c *Client) readSingle(ctx context.Context, bucket, key string, isInfoOnly bool) Result {
	read := singleRead{bucket: bucket, keys: [1]string{key}, isInfoOnly: isInfoOnly, origin: protocol.GetReadOrigin(ctx)}
	if read.findShard(c) && read.acceptResponse(c.router.Call(ctx, read.shard, protocol.MethodRead, c.timeout, read.getRequest().Encode()...)) {
		return read.result
	}
	return c.readBatch(ctx, *read.getRequest())[0]
}

// singleRead is the first attempt to read one tile, without the bookkeeping of a batch. Whatever
// it cannot finish is left to readBatch.
type singleRead struct {
	bucket     string
	keys       [1]string
	isInfoOnly bool
	origin     protocol.ReadOrigin
	shard      clustermap.ShardID
	result     Result

	// cache is nil if the read must not use one. With a cached copy, the request is for the Info alone.
	cache   *hotTiles
	keyHash uint64
	cached  *hotTile
}

func (r *singleRead) getRequest() *protocol.ReadRequest {
	origin := r.origin
	origin.IsRefusable = true
	return &protocol.ReadRequest{Bucket: r.bucket, IsInfoOnly: r.isInfoOnly || r.cached != nil, Keys: r.keys[:], Origin: origin}
}

// findShard reports whether the key is valid and the cached map has the bucket.
func (r *singleRead) findShard(c *Client) bool {
	clusterMap := c.maps.GetMap()
	if !hasBucket(clusterMap, r.bucket) || validateKey(r.bucket, r.keys[0]) != nil {
		return false
	}
	key := tile.NewRoutingKey(r.bucket, r.keys[0])
	r.shard = clusterMap.FindShard(key).ID
	// The leader counts a credential's rate only for the contents that it sends.
	if c.hotTiles != nil && !r.isInfoOnly && clusterMap.Credentials[r.origin.AccessKey].ReadRate == 0 {
		r.cache, r.keyHash = c.hotTiles, hashRoutingKey(key)
		r.cached = r.cache.find(r.keyHash)
	}
	return true
}

// acceptResponse takes the router's result, and reports whether r.result is final.
func (r *singleRead) acceptResponse(reader *wire.Reader, err error) bool {
	r.result.Info.Key = r.keys[0]
	reads, err := decodeReads(r.shard, r.getRequest(), reader, err)
	cached := r.cached
	r.cached = nil // Any further attempt is for the content.
	if err != nil {
		r.result.Err = err
		return !errors.Is(err, errWrongShard)
	}
	read := &reads[0]
	if cached != nil && cached.isVersion(&read.Info) {
		read.Data = cached.data
	} else if cached != nil && read.Outcome == protocol.OutcomeOK {
		r.cache.remove(cached)
		return false
	}
	isFinal := convertReadResult(read, r.isInfoOnly, &r.result)
	if cached != nil && r.result.Err != nil {
		r.cache.remove(cached)
	} else if cached == nil && r.result.Err == nil {
		r.cache.offer(r.keyHash, &read.Info, read.Data)
	}
	return isFinal
}

func (r *singleRead) retryInTask(c *Client, handler func(*Result)) {
	c.scheduler.Go(func() { handler(&c.readBatch(context.Background(), *r.getRequest())[0]) })
}

// sendRead returns one result for each key of request.
func (c *Client) sendRead(ctx context.Context, shard clustermap.ShardID, request *protocol.ReadRequest) ([]protocol.ReadResult, error) {
	leave, err := c.router.EnterReadWindow(ctx, shard, len(request.Keys), c.timeout/2)
	if err != nil {
		return nil, convertError(err)
	}
	defer leave()
	reader, err := c.router.Call(ctx, shard, protocol.MethodRead, c.timeout, request.Encode()...)
	return decodeReads(shard, request, reader, err)
}

// decodeReads takes the router's result for request.
func decodeReads(shard clustermap.ShardID, request *protocol.ReadRequest, reader *wire.Reader, err error) ([]protocol.ReadResult, error) {
	if err != nil {
		return nil, convertError(err)
	}
	var response protocol.ReadResponse
	if response.Decode(reader); reader.Err() != nil || len(response.Results) != len(request.Keys) || response.IsInfoOnly != request.IsInfoOnly {
		return nil, newMalformedResponseError(shard)
	}
	return response.Results, nil
}

func (c *Client) readBatch(ctx context.Context, batch protocol.ReadRequest) []Result {
	results := make([]Result, len(batch.Keys))
	entries := make([]batchEntry, 0, len(batch.Keys))
	for index, key := range batch.Keys {
		results[index].Info.Key = key
		if results[index].Err = validateKey(batch.Bucket, key); results[index].Err == nil {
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
		if len(requests) > 1 && len(entries) <= maxScatteredKeyCount*len(requests) {
			var unfinished []shardBatch
			for part := range slices.Chunk(requests, maxScatteredRequestCount) {
				unfinished = append(unfinished, c.readScattered(ctx, batch, part, results)...)
			}
			requests = unfinished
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
		request := selectKeys(batch, pending.entries)
		reads, err := c.sendRead(ctx, pending.shard, &request)
		if err != nil {
			failEntries(pending.entries, results, err)
			return
		}
		pending.entries = acceptReads(reads, batch.IsInfoOnly, pending.entries, results)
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

func selectKeys(batch protocol.ReadRequest, entries []batchEntry) protocol.ReadRequest {
	keys := make([]string, len(entries))
	for index, entry := range entries {
		keys[index] = batch.Keys[entry.index]
	}
	batch.Keys = keys
	return batch
}

// acceptReads sets the results of entries, and returns those that need another attempt. Deferred keys
// go first, so that unreadable tiles cannot fill every response.
func acceptReads(reads []protocol.ReadResult, isInfoOnly bool, entries []batchEntry, results []Result) []batchEntry {
	var deferred, failed []batchEntry
	for index, entry := range entries {
		read := &reads[index]
		switch isFinal := convertReadResult(read, isInfoOnly, &results[entry.index]); {
		case read.Outcome == protocol.OutcomeDeferred:
			deferred = append(deferred, entry)
		case !isFinal:
			failed = append(failed, entry)
		}
	}
	return append(deferred, failed...)
}

// convertReadResult fills result, and reports whether a retry cannot change it.
func convertReadResult(read *protocol.ReadResult, isInfoOnly bool, result *Result) bool {
	switch {
	case read.Outcome == protocol.OutcomeNotFound:
		result.Err = ErrNotFound
		return true
	case read.Outcome == protocol.OutcomeLost:
		result.Err = errTileLost
		return true
	case read.Outcome != protocol.OutcomeOK:
		result.Err = errTileUnavailable
		return false
	case !isInfoOnly && wire.Checksum(read.Data) != read.Info.Checksum:
		result.Err = errChecksumMismatch
		return false
	}
	result.Info, result.Err = convertInfo(result.Info.Key, &read.Info)
	if result.Info.IsLarge() && !isInfoOnly {
		result.Err = errLarge
	}
	if result.Err == nil {
		result.Data = read.Data
	}
	return true
}

func convertInfo(key string, stored *tile.Info) (Info, error) {
	encodedManifest, encodedAttributes := tile.SplitManifest(stored.Attributes)
	object, err := decodeManifest(encodedManifest)
	if err != nil {
		return Info{Key: key}, err
	}
	attributes, err := decodeAttributes(encodedAttributes)
	if err != nil {
		return Info{Key: key}, fmt.Errorf("decode attributes: %w", err)
	}
	info := Info{Key: key, Size: stored.Size, MD5: stored.MD5, ModifiedAt: convertTime(stored.ModifiedAt), Attributes: attributes}
	info.setManifest(object)
	return info, nil
}

func convertTime(unixMilliseconds int64) time.Time { return time.UnixMilli(unixMilliseconds).UTC() }
