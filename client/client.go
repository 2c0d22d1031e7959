// Package client is the Go client of Stripeseal. It sends each request directly to the leader of
// the tile's shard, retries across failovers, and verifies the checksum of every tile it reads.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxParallelRequests limits the requests that one call has in flight.
	maxParallelRequests = 64
	retryInterval       = 50 * time.Millisecond
)

// Client is safe for concurrent use. One Client is enough for a process.
type Client struct {
	scheduler sched.Scheduler
	maps      clustermap.Source
	router    *router.Router
	control   *controlCaller
	timeout   time.Duration
	// hotTiles is nil unless the Client is embedded.
	hotTiles  *hotTiles
	listHints listHints
	// lastFullRefusal is nil until a large object or a part has got ErrFull.
	lastFullRefusal atomic.Pointer[fullRefusal]
	// closeTransport is nil unless the Client owns its transport.
	closeTransport func() error
}

// NewEmbedded returns a Client that uses the transport and the cluster map of a node. It keeps up
// to cacheSize bytes of tiles that it reads repeatedly, so the Data of its reads must not be modified.
func NewEmbedded(scheduler sched.Scheduler, transport rpc.Transport, maps clustermap.Source, clusterClock *clock.Clock, governor *admission.Governor, cacheSize int64) *Client {
	embedded := newClient(&controlCaller{scheduler: scheduler, transport: transport, maps: maps, timeout: router.DefaultTimeout})
	embedded.router.Clock, embedded.router.Governor = clusterClock, governor
	embedded.hotTiles = newHotTiles(cacheSize)
	return embedded
}

func newClient(control *controlCaller) *Client {
	return &Client{
		scheduler: control.scheduler,
		maps:      control.maps,
		router:    router.New(control.scheduler, control.transport, control.maps),
		control:   control,
		timeout:   control.timeout,
	}
}

// Close closes the connections that Dial opened.
func (c *Client) Close() error {
	if c.closeTransport == nil {
		return nil
	}
	return c.closeTransport()
}

// GetMaxTileSize returns the cluster's limit of a tile's content, in bytes.
func (c *Client) GetMaxTileSize() int {
	if clusterMap := c.maps.GetMap(); clusterMap != nil {
		return clusterMap.Settings.GetMaxTileSize()
	}
	return tile.MaxSize
}

// getMapWithBucket returns the cached map if it has bucket, and otherwise refreshes it.
func (c *Client) getMapWithBucket(ctx context.Context, bucket string) (*clustermap.Map, error) {
	if clusterMap := c.maps.GetMap(); hasBucket(clusterMap, bucket) {
		return clusterMap, nil
	}
	if err := validateBucketName(tile.GetOwnerBucket(bucket)); err != nil {
		return nil, err
	}
	clusterMap, err := c.refreshMap(ctx)
	// A leader denies and records the request for a hidden bucket.
	if err == nil && !hasBucket(clusterMap, bucket) && !clusterMap.IsBucketHidden(tile.GetOwnerBucket(bucket)) {
		return nil, newNoSuchBucketError(bucket)
	}
	return clusterMap, err
}

// FetchMap returns the cluster map of a node, without asking the control group. The commands use it.
func (c *Client) FetchMap(ctx context.Context) (*clustermap.Map, error) {
	if remote, isRemote := c.maps.(*remoteMaps); isRemote {
		return remote.fetchMap(ctx, protocol.GetMapRequest{})
	}
	return c.maps.GetMap(), nil
}

func (c *Client) refreshMap(ctx context.Context) (*clustermap.Map, error) {
	startedAt := c.scheduler.Now()
	clusterMap, err := c.maps.RefreshMap(ctx)
	c.router.RecordStall(c.scheduler.Now() - startedAt)
	return clusterMap, convertError(err)
}

func hasBucket(clusterMap *clustermap.Map, bucket string) bool {
	if clusterMap == nil {
		return false
	}
	return clusterMap.HasBucket(tile.GetOwnerBucket(bucket))
}

// runWithMap calls operation with a map that has bucket. It calls it again with a refreshed map
// for as long as it returns errWrongShard, up to the timeout, which each split restarts.
func (c *Client) runWithMap(ctx context.Context, bucket string, operation func(*clustermap.Map) error) error {
	var deadline time.Duration
	shardCount := 0
	for {
		clusterMap, err := c.getMapWithBucket(ctx, bucket)
		if err != nil {
			return err
		}
		if err = operation(clusterMap); !errors.Is(err, errWrongShard) {
			return err
		}
		switch {
		case len(clusterMap.Shards) > shardCount:
			deadline, shardCount = c.scheduler.Now()+c.timeout, len(clusterMap.Shards)
		case c.scheduler.Now() >= deadline:
			return err
		default:
			c.sleep(ctx, retryInterval)
		}
		if c.findNewerMap(ctx, clusterMap) {
			continue
		}
		if _, err := c.refreshMap(ctx); err != nil {
			return err
		}
	}
}

// findNewerMap reports whether the Client, or a node, has a map after outdated. That needs no control group.
func (c *Client) findNewerMap(ctx context.Context, outdated *clustermap.Map) bool {
	if remote, isRemote := c.maps.(*remoteMaps); isRemote && remote.GetMap().Version <= outdated.Version {
		_, _ = remote.fetchMap(ctx, protocol.GetMapRequest{}) // The caller asks the control group next.
	}
	return c.maps.GetMap().Version > outdated.Version
}

func (c *Client) sleep(ctx context.Context, duration time.Duration) {
	c.scheduler.NewSignal().Wait(ctx, duration)
}

type decoder interface {
	Decode(reader *wire.Reader)
}

// callShard sends an idempotent request, and decodes its response.
func (c *Client) callShard(ctx context.Context, shard clustermap.ShardID, method rpc.Method, body [][]byte, response decoder) error {
	reader, err := c.router.Call(ctx, shard, method, c.timeout, body...)
	if err != nil {
		return convertError(err)
	}
	if response.Decode(reader); reader.Err() != nil {
		return newMalformedResponseError(shard)
	}
	return nil
}

// writeShard sends a fenced request, and decodes its response.
func (c *Client) writeShard(ctx context.Context, write router.Write, response decoder) error {
	reader, err := c.router.Write(ctx, write)
	return decodeWriteResponse(write, reader, err, response)
}

func decodeWriteResponse(write router.Write, reader *wire.Reader, err error, response decoder) error {
	if err != nil {
		return convertError(err)
	}
	if response.Decode(reader); reader.Err() != nil {
		return fmt.Errorf("%w: shard %d sent a malformed response", ErrUnknownOutcome, write.Shard)
	}
	return nil
}

// runRequests calls task for each index in parallel. After an error it starts no more tasks. An
// ErrUnknownOutcome takes precedence over other errors.
func (c *Client) runRequests(count int, task func(index int) error) error {
	var outcome errorCollector
	sched.RunLimited(c.scheduler, count, maxParallelRequests, func(index int) {
		if outcome.getError() == nil {
			outcome.addError(task(index))
		}
	})
	return outcome.getError()
}
