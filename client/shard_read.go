package client

import (
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A batch that has exceeded its read rate waits for up to maxRateDelay, which is within the rate's burst.
// The delay does not grow, because newer batches would then starve older ones.
const minRateDelay, maxRateDelay = 100 * time.Millisecond, 500 * time.Millisecond

var (
	// ErrLost means that a forced recovery could not restore the content of a tile. It also matches ErrUnavailable.
	ErrLost             = newRefusal(ErrUnavailable, "the content of the tile was lost with three SSDs of its shard; put it again or delete it")
	errTileUnavailable  = newRefusal(ErrUnavailable, "too few chunks or replicas of the tile are readable")
	errChecksumMismatch = newRefusal(ErrUnavailable, "the content that was received does not match its checksum")
)

// shardRead reads the keys of a batch that one request can carry. Every get and head is made of these.
type shardRead struct {
	router.Read
	batch protocol.ReadRequest
	// pending is the keys that need an attempt.
	pending []batchEntry
	// stalledAt is the time of the first of the consecutive responses that completed no key, or 0.
	stalledAt time.Duration
	// isRateLimited means that the last attempt was refused for the read rate. That never times out.
	isRateLimited bool

	// copies is nil unless the attempt may use them. With a cached copy, the request is for the Info alone.
	copies  *hotTiles
	keyHash uint64
	cached  *hotTile
}

// prepareAttempt makes r.Read the request for the pending keys.
func (r *shardRead) prepareAttempt(c *Client) {
	request := r.batch
	request.Origin.IsRefusable = true
	if len(r.batch.Keys) > 1 {
		request.Keys = make([]string, len(r.pending))
		for index, entry := range r.pending {
			request.Keys[index] = r.batch.Keys[entry.index]
		}
	} else if c.hotTiles != nil && !r.batch.IsInfoOnly && c.maps.GetMap().Credentials[r.batch.Origin.AccessKey].ReadRate == 0 {
		// The leader counts a credential's rate only for the contents that it sends.
		r.copies = c.hotTiles
		r.keyHash = hashRoutingKey(r.pending[0].routingKey)
		r.cached = r.copies.find(r.keyHash)
		request.IsInfoOnly = r.cached != nil
	}
	r.Method = rpc.MethodRead
	r.Body = request.Encode()
	r.KeyCount = len(request.Keys)
}

// acceptResponse sets the results of the pending keys, and keeps those pending that were deferred,
// unavailable or corrupt. Deferred keys go first, so that unreadable tiles cannot fill every response.
func (r *shardRead) acceptResponse(reader *wire.Reader, err error, results []Result) {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	r.isRateLimited = isRefusal && refusal.Status == protocol.StatusRateLimited && !r.batch.Origin.IsRefusable
	if r.isRateLimited {
		return
	}
	sent := r.pending
	r.pending = nil
	reads, err := r.decodeResponse(reader, err)
	if err != nil {
		failEntries(sent, results, err)
		return
	}
	if r.cached != nil {
		r.cached.fillResult(&reads[0])
	}
	var failed []batchEntry
	for index, entry := range sent {
		isFinal := convertReadResult(&reads[index], r.batch.IsInfoOnly, &results[entry.index])
		if reads[index].Outcome == protocol.OutcomeDeferred {
			r.pending = append(r.pending, entry)
		} else if !isFinal {
			failed = append(failed, entry)
		}
	}
	r.pending = append(r.pending, failed...)
	switch isRead := results[sent[0].index].Err == nil; {
	case r.cached == nil && isRead:
		r.copies.offer(r.keyHash, &reads[0].Info, reads[0].Data)
	case r.cached != nil && !isRead:
		r.copies.remove(r.cached)
	}
}

func (r *shardRead) decodeResponse(reader *wire.Reader, err error) ([]protocol.ReadResult, error) {
	if err != nil {
		return nil, convertError(err)
	}
	var response protocol.ReadResponse
	response.Decode(reader)
	if reader.Err() != nil || len(response.Results) != r.KeyCount || response.IsInfoOnly != (r.batch.IsInfoOnly || r.cached != nil) {
		return nil, newMalformedResponseError(r.Shard)
	}
	return response.Results, nil
}

// prepareRetry reports whether another attempt is due. It gives the pending keys up once the timeout
// has passed without progress.
func (r *shardRead) prepareRetry(c *Client) bool {
	now := c.scheduler.Now()
	switch {
	case r.isRateLimited:
		r.stalledAt, r.Delay = 0, minRateDelay+time.Duration(c.scheduler.Random()%uint64(maxRateDelay-minRateDelay))
	case len(r.pending) < r.KeyCount:
		r.stalledAt, r.Delay = 0, 0
	case r.stalledAt == 0:
		r.stalledAt = now
		r.Delay = time.Millisecond
	case now-r.stalledAt >= c.timeout:
		r.pending = nil
	default:
		r.Delay = min(2*r.Delay, 4*retryInterval)
	}
	return len(r.pending) > 0
}

// convertReadResult fills result, and reports whether a retry cannot change it.
func convertReadResult(read *protocol.ReadResult, isInfoOnly bool, result *Result) bool {
	switch {
	case read.Outcome == protocol.OutcomeNotFound:
		result.Err = ErrNotFound
		return true
	case read.Outcome == protocol.OutcomeLost:
		result.Err = ErrLost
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
