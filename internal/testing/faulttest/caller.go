package faulttest

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	// requestTimeout exceeds the Go client's own timeout, so that the product reports the error.
	requestTimeout = 20 * time.Second
	purgeTimeout   = 2 * time.Minute
	pageLimit      = 1000
)

// tileAPI is the calls that the Go client and S3 have in common.
type tileAPI interface {
	Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error)
	Get(ctx context.Context, bucket, key string) ([]byte, client.Info, error)
	Head(ctx context.Context, bucket, key string) (client.Info, error)
	DeleteIf(ctx context.Context, bucket, key string, condition client.Condition) error
	List(ctx context.Context, bucket string, options client.ListOptions) (client.ListPage, error)
}

// caller sends one request at a time and records it. Batches, prefix deletes and purges always use
// the Go client. The other calls use S3 after selectGateway.
type caller struct {
	*session
	source *rand.ChaCha8
	random *rand.Rand
	// gateway is the ID of the node that s3 is connected to, or 0.
	gateway int
	s3      *s3Connection
	timeout time.Duration
	// isBehindProxy applies from the next selectGateway.
	isBehindProxy bool
	// digests has the last MD5 that this caller wrote or read for each key, if it is not nil.
	digests map[string][md5.Size]byte
}

func (s *session) newCaller(index int) *caller {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(index))
	source := rand.NewChaCha8(seed)
	return &caller{session: s, source: source, random: rand.New(source), timeout: requestTimeout}
}

// selectGateway sends the following requests to the gateway of a node, or to the Go client if nodeID is 0.
func (c *caller) selectGateway(nodeID int) {
	if c.s3 != nil {
		c.s3.Close()
	}
	c.gateway, c.s3 = nodeID, nil
	if nodeID != 0 {
		c.s3 = newS3Connection(c.target, nodeID)
		c.s3.isBehindProxy = c.isBehindProxy
	}
}

// generateTile returns a tile with unique content. The mean size is about 6 KB, and the largest 256 KiB.
func (c *caller) generateTile(key string) client.Tile {
	size := 200 + int(c.random.ExpFloat64()*5500)
	if c.random.IntN(500) == 0 {
		size = 200 + c.random.IntN(256<<10-200)
	}
	data := make([]byte, size)
	_, _ = c.source.Read(data)
	return client.Tile{Key: key, Data: data}
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrConditionFailed):
		return history.ConditionFailed
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	case errors.Is(err, client.ErrUnknownOutcome), errors.Is(err, context.DeadlineExceeded):
		return history.Unknown
	default:
		return history.Unexpected
	}
}

func isFailure(outcome history.Outcome) bool {
	return outcome == history.Refused || outcome == history.Unknown || outcome == history.Unexpected
}

// record completes operation with the outcome of err, and adds it to the record.
func (c *caller) record(operation history.Operation, err error) history.Outcome {
	operation.Outcome = classifyError(err)
	if isFailure(operation.Outcome) {
		operation.Error = err.Error()
		operation.IsCanceled = c.timeout < requestTimeout && operation.Return-operation.Call >= c.timeout
	}
	c.recorder.addOperation(operation)
	return operation.Outcome
}

// timeCall runs call with timeout, and sets the times of operation.
func (c *caller) timeCall(operation *history.Operation, timeout time.Duration, call func(context.Context)) {
	operation.Call = c.recorder.getTime()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call(ctx)
	operation.Return = c.recorder.getTime()
}

// callSingle runs and records a call of tileAPI. call may add its reply to operation.
func (c *caller) callSingle(operation *history.Operation, call func(context.Context, tileAPI) error) history.Outcome {
	var api tileAPI = c.client
	operation.API = "client"
	if c.s3 != nil {
		api, operation.API, operation.Gateway = c.s3, "s3", c.gateway
	}
	var err error
	c.timeCall(operation, c.timeout, func(ctx context.Context) { err = call(ctx, api) })
	return c.record(*operation, err)
}

// setContent describes a tile's content in operation.
func (c *caller) setContent(operation *history.Operation, digest [md5.Size]byte, size int) {
	operation.Value, operation.Size = history.ConvertMD5(digest), size
	if c.digests != nil {
		c.digests[operation.Key] = digest
	}
}

func setCondition(operation *history.Operation, condition client.Condition) {
	operation.IfAbsent = condition.IfAbsent
	if condition.IfMD5 != nil {
		operation.IfValue = history.ConvertMD5(*condition.IfMD5)
	}
}

func (c *caller) putTile(tile client.Tile) history.Outcome {
	operation := history.Operation{Kind: history.Put, Key: tile.Key}
	c.setContent(&operation, md5.Sum(tile.Data), len(tile.Data))
	setCondition(&operation, tile.Condition)
	return c.callSingle(&operation, func(ctx context.Context, api tileAPI) error {
		_, err := api.Put(ctx, c.bucket, tile)
		return err
	})
}

func (c *caller) deleteTile(key string, condition client.Condition) history.Outcome {
	operation := history.Operation{Kind: history.Delete, Key: key}
	setCondition(&operation, condition)
	return c.callSingle(&operation, func(ctx context.Context, api tileAPI) error { return api.DeleteIf(ctx, c.bucket, key, condition) })
}

func (c *caller) getTile(key string) history.Outcome {
	operation := history.Operation{Kind: history.Get, Key: key}
	return c.callSingle(&operation, func(ctx context.Context, api tileAPI) error {
		data, _, err := api.Get(ctx, c.bucket, key)
		if err == nil {
			c.setContent(&operation, md5.Sum(data), len(data))
		}
		return err
	})
}

func (c *caller) headTile(key string) history.Outcome {
	operation := history.Operation{Kind: history.Head, Key: key}
	return c.callSingle(&operation, func(ctx context.Context, api tileAPI) error {
		info, err := api.Head(ctx, c.bucket, key)
		if err == nil {
			c.setContent(&operation, info.MD5, info.Size)
		}
		return err
	})
}

// listTiles reads all pages of a listing, or those before the first failure.
func (c *caller) listTiles(options client.ListOptions) history.Outcome {
	for {
		var page client.ListPage
		operation := history.Operation{Kind: history.List, Key: options.Prefix}
		outcome := c.callSingle(&operation, func(ctx context.Context, api tileAPI) (err error) {
			if page, err = api.List(ctx, c.bucket, options); err != nil {
				return err
			}
			operation.Page = &history.Page{StartAfter: options.StartAfter, Delimiter: options.Delimiter, CommonPrefixes: page.CommonPrefixes, IsTruncated: page.NextStartAfter != ""}
			for _, info := range page.Tiles {
				operation.Page.Entries = append(operation.Page.Entries, history.Entry{Key: info.Key, Value: history.ConvertMD5(info.MD5), Size: info.Size})
			}
			return nil
		})
		if outcome != history.OK || page.NextStartAfter <= options.StartAfter {
			return outcome
		}
		options.StartAfter = page.NextStartAfter
	}
}

// callBatch runs a batch call, records one operation for each key, and returns the keys that failed.
// getContent returns the content that was sent or received for the key at an index.
func (c *caller) callBatch(template history.Operation, keys []string, call func(context.Context) []client.Result, getContent func(int, client.Result) ([]byte, bool)) (failedKeys []string) {
	var results []client.Result
	c.timeCall(&template, c.timeout, func(ctx context.Context) { results = call(ctx) })
	for index, result := range results {
		operation := template
		operation.Key = keys[index]
		if data, hasContent := getContent(index, result); hasContent {
			c.setContent(&operation, md5.Sum(data), len(data))
		}
		if isFailure(c.record(operation, result.Err)) {
			failedKeys = append(failedKeys, operation.Key)
		}
	}
	return failedKeys
}

// putBatch writes unconditional tiles with distinct keys, by Upload if isDirect.
func (c *caller) putBatch(tiles []client.Tile, isDirect bool) (failedKeys []string) {
	api, put := "put_batch", c.client.PutBatch
	if isDirect {
		api, put = "upload", c.client.Upload
	}
	return c.callBatch(history.Operation{Kind: history.Put, API: api}, getKeys(tiles),
		func(ctx context.Context) []client.Result { return put(ctx, c.bucket, tiles) },
		func(index int, _ client.Result) ([]byte, bool) { return tiles[index].Data, true })
}

func (c *caller) getBatch(keys []string) (failedKeys []string) {
	return c.callBatch(history.Operation{Kind: history.Get, API: "get_batch"}, keys,
		func(ctx context.Context) []client.Result { return c.client.GetBatch(ctx, c.bucket, keys) },
		func(_ int, result client.Result) ([]byte, bool) { return result.Data, result.Err == nil })
}

func (c *caller) deleteBatch(keys []string) (failedKeys []string) {
	return c.callBatch(history.Operation{Kind: history.Delete, API: "delete_batch"}, keys,
		func(ctx context.Context) []client.Result { return c.client.DeleteBatch(ctx, c.bucket, keys) },
		func(int, client.Result) ([]byte, bool) { return nil, false })
}

func (c *caller) deletePrefix(prefix string) history.Outcome {
	operation := history.Operation{Kind: history.DeletePrefix, Key: prefix, API: "client"}
	var err error
	c.timeCall(&operation, c.timeout, func(ctx context.Context) { _, err = c.client.DeletePrefix(ctx, c.bucket, prefix, time.Time{}) })
	return c.record(operation, err)
}

func (c *caller) purgePrefix(prefix string) (result client.PurgeResult, outcome history.Outcome) {
	operation := history.Operation{Kind: history.Purge, Key: prefix, API: "client"}
	var err error
	c.timeCall(&operation, purgeTimeout, func(ctx context.Context) { result, err = c.client.Purge(ctx, c.bucket, prefix) })
	return result, c.record(operation, err)
}

func (c *caller) generateTiles(keys []string) []client.Tile {
	tiles := make([]client.Tile, len(keys))
	for index, key := range keys {
		tiles[index] = c.generateTile(key)
	}
	return tiles
}

func getKeys(tiles []client.Tile) []string {
	keys := make([]string, len(tiles))
	for index, tile := range tiles {
		keys[index] = tile.Key
	}
	return keys
}
