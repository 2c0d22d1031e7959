package client

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const testBucket = "slides"

// fakeCluster serves every shard from memory, at one address.
type fakeCluster struct {
	t     testing.TB
	world *sim.World

	mutex      sync.Mutex
	clusterMap *clustermap.Map
	tiles      map[string]protocol.Mutation
	// localities has the sorted keys of each locality prefix. catalog is its sorted keys, or nil.
	localities map[string][]string
	catalog    []string
	responses  map[protocol.RequestID]protocol.WriteResponse
	clock      int64

	// limitPage may shorten a page, even to zero.
	limitPage           func(limit int) int
	editRead            func(result *protocol.ReadResult)
	isChangeInterrupted bool
	isControlDown       bool
	// overloadedShard refuses prefix deletes.
	overloadedShard clustermap.ShardID
	// readsOverloadedUntil is the simulated time before which reads are refused.
	readsOverloadedUntil time.Duration

	callCounts map[rpc.Method]int
	// scannedCount counts the selections, items and catalog records of listings.
	scannedCount int
	writeCounts  []int
}

func newFakeCluster(t testing.TB, server rpc.Server, address string) *fakeCluster {
	c := &fakeCluster{
		t: t, tiles: map[string]protocol.Mutation{}, localities: map[string][]string{}, callCounts: map[rpc.Method]int{},
		responses: map[protocol.RequestID]protocol.WriteResponse{},
		limitPage: func(limit int) int { return limit }, editRead: func(*protocol.ReadResult) {},
		clusterMap: &clustermap.Map{Settings: clustermap.Settings{Level: clustermap.LatestLevel, ChunkSize: 2 << 20}, Buckets: map[string]clustermap.Bucket{testBucket: {}}},
	}
	for id := range clustermap.NodeID(clustermap.VoterCount) {
		c.clusterMap.Nodes = append(c.clusterMap.Nodes, clustermap.Node{ID: id + 1, Address: address, State: clustermap.NodeUp})
	}
	c.setShardCount(8)
	rpc.HandleJSON(server, rpc.MethodGetMap, c.serveGetMap)
	rpc.HandleJSON(server, rpc.MethodChangeBucket, c.serveChangeBucket)
	rpc.HandleJSON(server, rpc.MethodListLegalHolds, func(string, protocol.ListLegalHoldsRequest) (protocol.MapResponse, error) {
		return protocol.MapResponse{}, nil
	})
	for method, serve := range map[rpc.Method]func(*wire.Reader, tile.Range) [][]byte{
		rpc.MethodWrite: func(reader *wire.Reader, keys tile.Range) [][]byte {
			return c.serveWrite(reader, keys, protocol.MaxWriteBytes)
		},
		rpc.MethodWriteDirect: func(reader *wire.Reader, keys tile.Range) [][]byte {
			return c.serveWrite(reader, keys, protocol.MaxDirectWriteBytes)
		},
		rpc.MethodRead: c.serveRead, rpc.MethodScan: c.serveScan, rpc.MethodScanCatalog: c.serveCatalog,
		rpc.MethodDeletePrefix: c.serveDeletePrefix, rpc.MethodPurge: c.servePurge,
		rpc.MethodCheckPurge:       func(*wire.Reader, tile.Range) [][]byte { return new(protocol.PurgeResponse).Encode() },
		rpc.MethodDeleteLocalities: skipLocalities,
		rpc.MethodFenceBucket:      func(*wire.Reader, tile.Range) [][]byte { return [][]byte{} },
	} {
		server.Handle(method, func(request rpc.Request) ([][]byte, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.callCounts[method]++
			reader := wire.NewReader(request.Body)
			shard := clustermap.ShardID(reader.Uvarint())
			header := protocol.Header{Fence: protocol.Fence{Term: 1, Index: 1}}
			isReadRefused := method == rpc.MethodRead && c.readsOverloadedUntil > 0 && c.world.Now() < c.readsOverloadedUntil
			if isReadRefused || shard == c.overloadedShard && method == rpc.MethodDeletePrefix {
				header.Status = protocol.StatusOverloaded
				return [][]byte{header.Append(nil)}, nil
			}
			body := serve(reader, c.clusterMap.GetShard(shard).Range)
			if body == nil {
				header.Status = protocol.StatusWrongShard
			}
			return append([][]byte{header.Append(nil)}, body...), reader.Err()
		})
	}
	return c
}

func runSimulation(t *testing.T, seed uint64, test func(cluster *fakeCluster, client *Client, network *simnet.Network)) {
	t.Helper()
	world := sim.NewWorld(seed)
	network := simnet.New(world)
	cluster := newFakeCluster(t, network.Attach(world.NewProcess(), "node", ""), "node")
	cluster.world = world
	err := world.Run(time.Hour, func(process *sim.Process) {
		client, err := DialTransport(t.Context(), process, network.Attach(process, "client", "key"), Config{Addresses: []string{"absent", "node"}})
		if err != nil {
			t.Fatal(err)
		}
		test(cluster, client, network)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c *fakeCluster) updateMap(update func(next *clustermap.Map)) {
	next := *c.clusterMap
	next.Version, next.Buckets = next.Version+1, maps.Clone(next.Buckets)
	update(&next)
	c.clusterMap = &next
}

func (c *fakeCluster) setShardCount(count int) {
	shards := make([]clustermap.Shard, count)
	for index := range shards {
		shards[index].ID, shards[index].Nodes = clustermap.ShardID(index+1), []clustermap.NodeID{1, 2, 3, 4, 5}
		if index > 0 {
			boundary := tile.RoutingKey(binary.BigEndian.AppendUint16(nil, uint16(index<<16/count)))
			shards[index-1].Range.End, shards[index].Range.Start = boundary, boundary
		}
	}
	c.updateMap(func(next *clustermap.Map) { next.Shards = shards })
}

func (c *fakeCluster) serveGetMap(_ string, request protocol.GetMapRequest) (protocol.MapResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isControlDown && request.IsLinearizable {
		return protocol.MapResponse{Status: protocol.StatusUnavailable}, nil
	}
	if request.KnownVersion == c.clusterMap.Version {
		return protocol.MapResponse{}, nil
	}
	return protocol.MapResponse{Map: c.clusterMap}, nil
}

func (c *fakeCluster) serveChangeBucket(_ string, request protocol.BucketRequest) (protocol.MapResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, exists := c.clusterMap.Buckets[request.Name]
	switch isCreate := request.Action == protocol.BucketCreate; {
	case c.isControlDown, c.isChangeInterrupted:
		return protocol.MapResponse{Status: protocol.StatusInterrupted}, nil
	case exists && isCreate:
		return protocol.MapResponse{Outcome: protocol.OutcomeConditionFailed}, nil
	case !exists && !isCreate:
		return protocol.MapResponse{Outcome: protocol.OutcomeNotFound}, nil
	}
	c.updateMap(func(next *clustermap.Map) {
		if next.Buckets[request.Name] = (clustermap.Bucket{CORS: request.CORS}); request.Action == protocol.BucketDelete {
			delete(next.Buckets, request.Name)
		}
	})
	return protocol.MapResponse{Map: c.clusterMap}, nil
}

// indexKey adds key to listings. Its locality prefix stays in the catalog after deleteKey.
func (c *fakeCluster) indexKey(key string) {
	prefix := tile.GetLocalityPrefix(key)
	if index, exists := slices.BinarySearch(c.localities[prefix], key); !exists {
		c.localities[prefix], c.catalog = slices.Insert(c.localities[prefix], index, key), nil
	}
}

func (c *fakeCluster) deleteKey(key string) {
	prefix := tile.GetLocalityPrefix(key)
	c.localities[prefix] = slices.DeleteFunc(slices.Clone(c.localities[prefix]), func(other string) bool { return other == key })
	delete(c.tiles, key)
}

func (c *fakeCluster) serveWrite(reader *wire.Reader, keys tile.Range, maxContentBytes int) [][]byte {
	var request protocol.WriteRequest
	bodySize, contentSize := reader.Len(), 0
	request.Decode(reader)
	if response, isDuplicate := c.responses[request.ID]; isDuplicate || len(request.Mutations) == 0 {
		return response.Encode()
	}
	for _, mutation := range request.Mutations {
		if contentSize += len(mutation.Data); !keys.Contains(tile.NewRoutingKey(request.Bucket, mutation.Key)) {
			return nil
		}
	}
	if contentSize > maxContentBytes || bodySize-contentSize > protocol.MaxWriteHeaderBytes {
		c.t.Errorf("request has %d bytes, with %d of content", bodySize, contentSize)
	}
	c.clock++
	c.writeCounts = append(c.writeCounts, len(request.Mutations))
	response := protocol.WriteResponse{ModifiedAt: c.clock}
	for _, mutation := range request.Mutations {
		response.Outcomes = append(response.Outcomes, c.applyMutation(mutation))
	}
	c.responses[request.ID] = response
	return response.Encode()
}

func (c *fakeCluster) applyMutation(mutation protocol.Mutation) protocol.Outcome {
	current, exists := c.tiles[mutation.Key]
	mutation.Info.ModifiedAt = c.clock
	switch {
	case mutation.Condition == protocol.ConditionAbsent && exists, mutation.Condition == protocol.ConditionMD5 && current.Info.MD5 != mutation.ExpectedMD5:
		return protocol.OutcomeConditionFailed
	case mutation.Kind == protocol.MutationDelete:
		c.deleteKey(mutation.Key)
	case mutation.Kind == protocol.MutationSetAttributes:
		current.Info.Attributes, current.Info.ModifiedAt = mutation.Info.Attributes, c.clock
		c.tiles[mutation.Key] = current
	default:
		c.tiles[mutation.Key] = mutation
		c.indexKey(mutation.Key)
	}
	return protocol.OutcomeOK
}

func (c *fakeCluster) serveRead(reader *wire.Reader, keys tile.Range) [][]byte {
	var request protocol.ReadRequest
	request.Decode(reader)
	response, size := protocol.ReadResponse{IsInfoOnly: request.IsInfoOnly}, 0
	for _, key := range request.Keys {
		stored, exists := c.tiles[key]
		result := protocol.ReadResult{Info: stored.Info, Data: stored.Data}
		switch size += stored.Info.Size; {
		case !keys.Contains(tile.NewRoutingKey(request.Bucket, key)):
			return nil
		case !exists:
			result.Outcome = protocol.OutcomeNotFound
		case request.IsInfoOnly:
			result.Data = nil
		case size > protocol.MaxReadBytes:
			result.Outcome = protocol.OutcomeDeferred
		}
		c.editRead(&result)
		response.Results = append(response.Results, result)
	}
	return response.Encode()
}

// selectRange returns the sorted values that start with prefix and are at least from.
func selectRange(values []string, prefix, from string) []string {
	start, _ := slices.BinarySearch(values, max(prefix, from))
	count, _ := slices.BinarySearch(values[start:], prefix+strings.Repeat("\xff", 20))
	return values[start:][:count]
}

func splitPage(values []string, limit int) ([]string, protocol.Cursor) {
	if len(values) > limit {
		return values[:limit], protocol.Cursor{HasMore: true, From: values[limit]}
	}
	return values, protocol.Cursor{}
}

func (c *fakeCluster) serveScan(reader *wire.Reader, keys tile.Range) [][]byte {
	var request protocol.ScanRequest
	request.Decode(reader)
	var response protocol.ScanResponse
	remainingCount := protocol.MaxScanCount
	for _, selection := range request.Selections {
		if !keys.Contains(selection.GetStart(request.Bucket)) {
			return nil
		}
		var page protocol.Page
		limit := c.limitPage(min(request.Limit, remainingCount))
		rest := selectRange(c.localities[selection.LocalityPrefix], selection.Prefix, selection.From)
		for len(rest) > 0 && len(page.Items) < limit {
			item, count := protocol.Item{Info: c.tiles[rest[0]].Info}, 1
			if item.Key, item.IsCommonPrefix = foldModelKey(rest[0], selection.Prefix, request.Delimiter); item.IsCommonPrefix {
				count = len(selectRange(rest, item.Key, ""))
			}
			page.Items, rest = append(page.Items, item), rest[count:]
		}
		_, page.Cursor = splitPage(rest, 0)
		remainingCount -= len(page.Items)
		c.scannedCount += 1 + len(page.Items)
		response.Pages = append(response.Pages, page)
	}
	return response.Encode()
}

func foldModelKey(key, prefix, delimiter string) (string, bool) {
	if before, _, found := strings.Cut(key[len(prefix):], delimiter); found && delimiter != "" {
		return prefix + before + delimiter, true
	}
	return key, false
}

func (c *fakeCluster) serveCatalog(reader *wire.Reader, keys tile.Range) [][]byte {
	var request protocol.CatalogRequest
	request.Decode(reader)
	start := max(request.Prefix, request.From)
	if !keys.Contains(tile.NewCatalogKey(request.Bucket, start)) {
		return nil
	}
	if c.catalog == nil {
		c.catalog = slices.Sorted(maps.Keys(c.localities))
	}
	var response protocol.CatalogResponse
	for _, ancestor := range protocol.ListAncestors(start) {
		if _, exists := c.localities[ancestor]; exists {
			response.Ancestors = append(response.Ancestors, ancestor)
		}
	}
	response.Prefixes, response.Cursor = splitPage(selectRange(c.catalog, request.Prefix, start), c.limitPage(request.Limit))
	c.scannedCount += len(response.Prefixes)
	return response.Encode()
}

// skipLocalities leaves each locality to a DeletePrefixRequest of its own.
func skipLocalities(reader *wire.Reader, _ tile.Range) [][]byte {
	var request protocol.DeleteLocalitiesRequest
	request.Decode(reader)
	response := protocol.DeleteLocalitiesResponse{VisitedCount: len(request.LocalityPrefixes)}
	for index := range request.LocalityPrefixes {
		response.Skipped = append(response.Skipped, index)
	}
	return response.Encode()
}

func (c *fakeCluster) serveDeletePrefix(reader *wire.Reader, keys tile.Range) [][]byte {
	var request protocol.DeletePrefixRequest
	if request.Decode(reader); !keys.Contains(request.GetStart(request.Bucket)) {
		return nil
	}
	slice, cursor := splitPage(selectRange(c.localities[request.LocalityPrefix], request.Prefix, request.From), c.limitPage(1024))
	response := protocol.DeletePrefixResponse{Cursor: cursor}
	for _, key := range slice {
		if request.ModifiedBefore == 0 || c.tiles[key].Info.ModifiedAt < request.ModifiedBefore {
			c.deleteKey(key)
			response.DeletedCount++
		}
	}
	return response.Encode()
}

// servePurge runs during the first second. Only the last shard has a pending node.
func (c *fakeCluster) servePurge(_ *wire.Reader, keys tile.Range) [][]byte {
	response := protocol.PurgeResponse{IsRunning: c.world.Now() < time.Second}
	if keys.End == "" {
		response.PendingNodes = []clustermap.NodeID{4}
	}
	return response.Encode()
}

func makeTiles(keyFormat string, count, size int) []Tile {
	tiles := make([]Tile, count)
	for index := range tiles {
		tiles[index] = Tile{Key: fmt.Sprintf(keyFormat, index), Data: binary.BigEndian.AppendUint32(make([]byte, size-4, size), uint32(index))}
	}
	return tiles
}
