package simtest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simcluster"
)

// caller makes client calls and records them. Each method returns the first error of its call.
type caller struct {
	*trial
	process *sim.Process
	client  *client.Client
}

func (r *trial) newCaller(address string) *caller {
	process := r.World.NewProcess()
	return &caller{trial: r, process: process, client: r.Dial(process, address)}
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrUnknownOutcome):
		return history.Unknown
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrConditionFailed):
		return history.ConditionFailed
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrQuotaExceeded), errors.Is(err, context.Canceled):
		return history.Refused
	}
	return history.Unexpected
}

// beginCall returns a time that is later than the end of the task's previous call.
func (c *caller) beginCall() time.Duration {
	sched.Sleep(c.process, time.Microsecond)
	return c.World.Now()
}

func (r *trial) recordOperation(operation history.Operation, calledAt time.Duration, err error) {
	operation.Call, operation.Return, operation.Outcome = calledAt, r.World.Now(), classifyError(err)
	if err != nil {
		operation.Error = err.Error()
	}
	// However many nodes have failed, a leader that answers knows the outcome. The timeout is
	// shorter while a shard has no quorum; TestTwoFailuresFailNoRequest admits none.
	lacksSliceEnd := strings.Contains(operation.Error, "without feature level 3")
	if operation.Outcome == history.Unknown && !lacksSliceEnd && !errors.Is(err, context.Canceled) && !strings.Contains(operation.Error, "did not serve the request within") &&
		operation.Return-calledAt < router.DefaultTimeout {
		r.Fatalf("the outcome is unknown before the timeout: %v", operation)
	}
	r.operations = append(r.operations, operation)
	r.coverage["outcome "+string(operation.Outcome)]++
}

// contentMarker and a contentStart begin every tile that is not empty, so that it can be found on a disk.
var contentMarker = []byte("TILE")

type contentStart [12]byte

// newTile returns a tile with unique content. size is 0, or at least 16.
func (r *trial) newTile(key string, size int) client.Tile {
	data := make([]byte, size)
	_, _ = r.content.Read(data[copy(data, contentMarker):])
	digest := md5.Sum(data)
	if size > 0 {
		r.contentStarts[history.ConvertMD5(digest)] = contentStart(data[len(contentMarker):])
	}
	return client.Tile{Key: key, Data: data, MD5: &digest}
}

// newSlide returns count tiles of 200 B to 12 KB.
func (r *trial) newSlide(name string, count int) []client.Tile {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		tiles[index] = r.newTile(fmt.Sprintf("%s/12/%d_%d.jpeg", name, index%8, index/8), 200+r.random.IntN(11800))
	}
	return tiles
}

func describeWrite(kind history.Kind, api string, source client.Tile) history.Operation {
	operation := history.Operation{Kind: kind, API: api, Key: source.Key, IfAbsent: source.Condition.IfAbsent}
	if kind == history.Put {
		operation.Value, operation.Size = history.ConvertMD5(*source.MD5), len(source.Data)
	}
	if expected := source.Condition.IfMD5; expected != nil {
		operation.IfValue = history.ConvertMD5(*expected)
	}
	return operation
}

func (r *trial) notePuts(tiles ...client.Tile) {
	for _, source := range tiles {
		if _, isKnown := r.lastPuts[source.Key]; !isKnown {
			r.keys = append(r.keys, source.Key)
		}
		r.lastPuts[source.Key] = *source.MD5
	}
}

type batchWriter func(ctx context.Context, bucket string, tiles []client.Tile) []client.Result

func (c *caller) writeTiles(ctx context.Context, api string, write batchWriter, tiles []client.Tile) (err error) {
	c.notePuts(tiles...)
	calledAt := c.beginCall()
	for index, result := range write(ctx, simcluster.Bucket, tiles) {
		c.recordOperation(describeWrite(history.Put, api, tiles[index]), calledAt, result.Err)
		err = cmp.Or(err, result.Err)
	}
	return err
}

func (c *caller) putTiles(ctx context.Context, tiles ...client.Tile) error {
	return c.writeTiles(ctx, "PutBatch", c.client.PutBatch, tiles)
}

func (c *caller) uploadTiles(ctx context.Context, tiles ...client.Tile) error {
	return c.writeTiles(ctx, "Upload", c.client.Upload, tiles)
}

func (c *caller) deleteTiles(ctx context.Context, keys ...string) (err error) {
	calledAt := c.beginCall()
	for index, result := range c.client.DeleteBatch(ctx, simcluster.Bucket, keys) {
		c.recordOperation(history.Operation{Kind: history.Delete, API: "DeleteBatch", Key: keys[index]}, calledAt, result.Err)
		err = cmp.Or(err, result.Err)
	}
	return err
}

func (c *caller) deleteTileIf(ctx context.Context, key string, condition client.Condition) error {
	calledAt := c.beginCall()
	err := c.client.DeleteIf(ctx, simcluster.Bucket, key, condition)
	c.recordOperation(describeWrite(history.Delete, "DeleteIf", client.Tile{Key: key, Condition: condition}), calledAt, err)
	return err
}

func (c *caller) deletePrefix(ctx context.Context, prefix string) error {
	calledAt := c.beginCall()
	_, err := c.client.DeletePrefix(ctx, simcluster.Bucket, prefix, time.Time{})
	c.recordOperation(history.Operation{Kind: history.DeletePrefix, API: "DeletePrefix", Key: prefix}, calledAt, err)
	return err
}

func (c *caller) purgePrefix(ctx context.Context, prefix string) (client.PurgeResult, error) {
	calledAt := c.beginCall()
	result, err := c.client.Purge(ctx, simcluster.Bucket, prefix)
	c.recordOperation(history.Operation{Kind: history.Purge, API: "Purge", Key: prefix}, calledAt, err)
	return result, err
}

// getTiles also returns the total size of the tiles. A missing tile is not an error.
func (c *caller) getTiles(ctx context.Context, keys ...string) (totalSize int64, err error) {
	calledAt := c.beginCall()
	api, results := c.readTiles(ctx, keys)
	for index, result := range results {
		operation := history.Operation{Kind: history.Get, API: api, Key: keys[index]}
		if result.Err == nil {
			operation.Value, operation.Size = history.HashContent(result.Data), len(result.Data)
		} else if !errors.Is(result.Err, client.ErrNotFound) && err == nil {
			err = fmt.Errorf("get %q: %w", keys[index], result.Err)
		}
		c.recordOperation(operation, calledAt, result.Err)
		totalSize += int64(operation.Size)
	}
	return totalSize, err
}

// readTiles reads a single key as the gateway does.
func (c *caller) readTiles(ctx context.Context, keys []string) (api string, results []client.Result) {
	if len(keys) != 1 || ctx.Err() != nil {
		return "GetBatch", c.client.GetBatch(ctx, simcluster.Bucket, keys)
	}
	var done sched.Event
	burstDuration := time.Duration(c.process.Random()%2) * time.Millisecond
	c.client.StartReadWithin(burstDuration, "", simcluster.Bucket, keys[0], false, func(result *client.Result) {
		results = []client.Result{{Data: bytes.Clone(result.Data), Err: result.Err}}
		done.Set()
	})
	done.Wait(background, c.process, sched.Forever)
	return "StartGet", results
}

func (c *caller) headTile(ctx context.Context, key string) error {
	calledAt := c.beginCall()
	info, err := c.client.Head(ctx, simcluster.Bucket, key)
	c.recordOperation(history.Operation{Kind: history.Head, API: "Head", Key: key, Value: history.ConvertMD5(info.MD5), Size: info.Size}, calledAt, err)
	return err
}

// listTiles reads all pages of a listing.
func (c *caller) listTiles(ctx context.Context, options client.ListOptions) error {
	for {
		calledAt := c.beginCall()
		listed, err := c.client.List(ctx, simcluster.Bucket, options)
		operation := history.Operation{Kind: history.List, API: "List", Key: options.Prefix}
		if err == nil {
			operation.Page = &history.Page{
				StartAfter: options.StartAfter, Delimiter: options.Delimiter, CommonPrefixes: listed.CommonPrefixes, IsTruncated: listed.NextStartAfter != "",
			}
		}
		for _, info := range listed.Tiles {
			operation.Page.Entries = append(operation.Page.Entries, history.Entry{Key: info.Key, Value: history.ConvertMD5(info.MD5), Size: info.Size})
		}
		c.recordOperation(operation, calledAt, err)
		if options.StartAfter = listed.NextStartAfter; options.StartAfter == "" {
			return err
		}
	}
}
