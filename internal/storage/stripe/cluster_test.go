package stripe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/rpc"
)

type fakeChunk struct {
	data     []byte
	checksum uint32
}

type fakeNode struct {
	chunks map[chunkstore.ChunkID]fakeChunk
	// Each request takes delay, and then fails with err if that is set.
	delay time.Duration
	err   error
}

// fakeCluster is an in-memory chunkstore.Client and clustermap.Source.
type fakeCluster struct {
	// probeDelay is the latency of FindMissing on every node.
	probeDelay time.Duration

	chunkstore.Client
	scheduler    sched.Scheduler
	clusterMap   clustermap.Map
	nodes        []fakeNode
	requestCount atomic.Int64

	mutex                            sync.Mutex
	readCount, readBytes, writeCount int
	sequence                         uint64
}

func newFakeCluster(scheduler sched.Scheduler, nodeCount int, delay time.Duration) *fakeCluster {
	cluster := &fakeCluster{scheduler: scheduler}
	for index := range nodeCount {
		cluster.nodes = append(cluster.nodes, fakeNode{chunks: map[chunkstore.ChunkID]fakeChunk{}, delay: delay})
		cluster.clusterMap.Nodes = append(cluster.clusterMap.Nodes,
			clustermap.Node{ID: clustermap.NodeID(index + 1), Address: strconv.Itoa(index), State: clustermap.NodeUp})
	}
	return cluster
}

// GetMap returns a copy, because a Map is immutable and tests change clusterMap.
func (c *fakeCluster) GetMap() *clustermap.Map { return new(c.clusterMap) }

func (c *fakeCluster) RefreshMap(context.Context) (*clustermap.Map, error) { return &c.clusterMap, nil }

func (c *fakeCluster) newStore(cacheSize int64) Store {
	return New(Config{Scheduler: c.scheduler, Logger: slog.New(slog.DiscardHandler), Maps: c, Chunks: c, CacheSize: cacheSize})
}

func (c *fakeCluster) handleRequest(address string, handle func(*fakeNode) error) error {
	index, _ := strconv.Atoi(address)
	node := &c.nodes[index]
	c.requestCount.Add(1)
	if node.delay > 0 {
		sched.Sleep(c.scheduler, node.delay)
	}
	if node.err != nil {
		return node.err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return handle(node)
}

func (c *fakeCluster) WriteReserved(address string, id chunkstore.ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	return c.Write(address, id, parts, checksum, cause)
}

func (c *fakeCluster) WriteThrough(address string, id chunkstore.ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	return c.Write(address, id, parts, checksum, cause)
}

func (c *fakeCluster) Write(address string, id chunkstore.ChunkID, parts [][]byte, checksum uint32, _ device.Cause) (uint64, error) {
	data := bytes.Join(parts, nil)
	return 7, c.handleRequest(address, func(node *fakeNode) error {
		if wire.Checksum(data) != checksum || (len(data)+chunkstore.HeaderSize)%device.BlockSize != 0 {
			return rpc.RemoteError("invalid chunk")
		}
		c.writeCount++
		node.chunks[id] = fakeChunk{data: data, checksum: checksum}
		return nil
	})
}

func (c *fakeCluster) Read(address string, extent chunkstore.Extent, _ chunkstore.Priority, _ device.Cause) (data []byte, err error) {
	err = c.handleRequest(address, func(node *fakeNode) error {
		chunk, isFound := node.chunks[extent.Chunk]
		if !isFound {
			return chunkstore.ErrMissing
		}
		c.readCount++
		c.readBytes += extent.Length
		data = bytes.Clone(chunk.data[extent.Offset : extent.Offset+extent.Length : len(chunk.data)])
		return nil
	})
	return data, err
}

func (c *fakeCluster) ReadVerified(address string, id chunkstore.ChunkID, _ chunkstore.Priority, _ device.Cause) (data []byte, err error) {
	err = c.handleRequest(address, func(node *fakeNode) error {
		chunk, isFound := node.chunks[id]
		if !isFound || wire.Checksum(chunk.data) != chunk.checksum {
			delete(node.chunks, id)
			return chunkstore.ErrMissing
		}
		c.readCount++
		data = bytes.Clone(chunk.data)
		return nil
	})
	return data, err
}

// FindMissing serves probes, which wait for no disk.
func (c *fakeCluster) FindMissing(address string, _ []chunkstore.ChunkID) ([]int, uint64, error) {
	index, _ := strconv.Atoi(address)
	if c.probeDelay > 0 {
		sched.Sleep(c.scheduler, c.probeDelay)
	}
	if err := c.nodes[index].err; !errors.Is(err, chunkstore.ErrBusy) {
		return nil, 7, err
	}
	return nil, 7, nil
}

func (c *fakeCluster) BindNode(*clustermap.Node) chunkstore.Client { return c }

// NewRelayed has the same faults, because the cluster has no partitions.
func (c *fakeCluster) NewRelayed(string) chunkstore.Client { return c }

func (c *fakeCluster) Erase(string, clustermap.ShardID) error { return errors.ErrUnsupported }

func (c *fakeCluster) Abandon(address string, ids []chunkstore.ChunkID) error {
	return c.handleRequest(address, func(node *fakeNode) error {
		for _, id := range ids {
			delete(node.chunks, id)
		}
		return nil
	})
}

func (c *fakeCluster) getHolder(layout *segment.Layout, position int) *fakeNode {
	return &c.nodes[layout.Chunks[position].Node-1]
}

func (c *fakeCluster) getChunk(layout *segment.Layout, position int) fakeChunk {
	return c.getHolder(layout, position).chunks[layout.GetChunkID(position)]
}

type fault int

const (
	faultMissing fault = iota
	faultCorrupt
	// faultWrongContent is corruption that the node's own checksum does not detect.
	faultWrongContent
	faultDown
	faultRefusing
	faultUnresponsive
	faultBusy
	faultCount
)

func (c *fakeCluster) injectFault(layout *segment.Layout, position int, kind fault) {
	node, id := c.getHolder(layout, position), layout.GetChunkID(position)
	switch kind {
	case faultMissing:
		delete(node.chunks, id)
	case faultCorrupt, faultWrongContent:
		data := node.chunks[id].data
		for offset := position; offset < len(data); offset += 1000 {
			data[offset] ^= 0x55
		}
		if kind == faultWrongContent {
			node.chunks[id] = fakeChunk{data: data, checksum: wire.Checksum(data)}
		}
	case faultDown:
		c.clusterMap.GetNode(layout.Chunks[position].Node).State = clustermap.NodeDown
		node.delay, node.err = rpc.SilenceTimeout, rpc.ErrConnectionLost
	case faultRefusing:
		node.err = rpc.ErrNotSent
	case faultUnresponsive:
		node.delay, node.err = rpc.SilenceTimeout, rpc.ErrConnectionLost
	default:
		node.err = chunkstore.ErrBusy
	}
}

func newTiles(seed uint64, tileCount, maxSize int) []segment.Tile {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	tiles := make([]segment.Tile, tileCount)
	for index := range tiles {
		data := make([]byte, 1+source.Uint64()%uint64(maxSize))
		_, _ = source.Read(data)
		tiles[index] = segment.Tile{Key: tile.NewRoutingKey("bucket", fmt.Sprint("slide/", index)), Size: len(data), Data: data}
	}
	return tiles
}

type testSegment struct {
	layout *segment.Layout
	tiles  []segment.Tile
}

func (c *fakeCluster) writeSegment(t testing.TB, store Store, tiles []segment.Tile) testSegment {
	t.Helper()
	geometry, err := store.ChooseGeometry(device.CauseSeal)
	if err != nil {
		t.Fatal(err)
	}
	c.sequence++
	id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: c.sequence}}
	written, err := store.Write(id, geometry, tiles, device.CauseSeal, Immediate)
	if err != nil {
		t.Fatal(err)
	}
	if len(written.StorageEpochs) != geometry.GetWidth() {
		t.Fatalf("%v was written to %d nodes", geometry, len(written.StorageEpochs))
	}
	return testSegment{layout: written.Layout, tiles: tiles}
}

func (s testSegment) newReads(start, end int) []TileRead {
	var reads []TileRead
	for _, entry := range s.tiles[start:end] {
		reads = append(reads, TileRead{Layout: s.layout, Offset: entry.Offset, Size: entry.Size, Checksum: wire.Checksum(entry.Data)})
	}
	return reads
}

// checkTiles reads the tiles from start to end in one call and compares their content.
func bindReader(store Store, reader Reader) func([]TileRead) {
	return func(reads []TileRead) { readForClient(store, reader, reads) }
}

func (s testSegment) checkTiles(t testing.TB, readTiles func([]TileRead), start, end int) {
	t.Helper()
	reads := s.newReads(start, end)
	readTiles(reads)
	for index, read := range reads {
		if read.Err != nil || !bytes.Equal(read.Data, s.tiles[start+index].Data) {
			t.Errorf("tile %d is wrong, error %v", start+index, read.Err)
			return
		}
	}
}

// runSimulation runs test on nodes that answer in 10 ms, and returns the trace hash.
func runSimulation(t *testing.T, seed uint64, nodeCount int, test func(*fakeCluster, Store)) uint64 {
	t.Helper()
	world := sim.NewWorld(seed)
	err := world.Run(time.Hour, func(process *sim.Process) {
		cluster := newFakeCluster(process, nodeCount, 10*time.Millisecond)
		test(cluster, cluster.newStore(0))
	})
	if err != nil || t.Failed() {
		t.Fatalf("seed %d failed: %v", seed, err)
	}
	return world.GetTraceHash()
}

// readForClient takes both steps of a client's read.
func readForClient(store Store, reader Reader, reads []TileRead) {
	store.ReadCached(reader, reads)
	store.ReadMisses(reader, reads)
}
