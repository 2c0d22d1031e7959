package s3

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
)

func runWithConfig(t *testing.T, config Config, test func(*testing.T, *testGateway)) {
	t.Parallel()
	// No connection ends by a timeout during a test.
	config.Timeout = time.Hour
	for name, tlsConfig := range map[string]*tls.Config{"http": nil, "tls": {}} {
		config := config
		config.TLS = tlsConfig
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startGateway(t, config))
		})
	}
}

// checkProbe expects the 404 of the default ExtraHandler.
func (g *testGateway) checkProbe() { g.checkRequest("404", "", "GET", ExtraPathPrefix+"live", "") }

func (g *testGateway) stallPut(size int) net.Conn {
	socket := g.dial()
	writeText(g.t, socket, g.formatHead(adminKey, "PUT", "/tiles/stalled", fmt.Sprint("content-length: ", size))+"a")
	return socket
}

func TestUnresponsiveConnectionsExcludeNobody(t *testing.T) {
	runWithConfig(t, Config{MaxConnections: 8}, func(t *testing.T, gateway *testGateway) {
		established, put := gateway.dial(), gateway.formatHead(adminKey, "PUT", "/tiles/k", "content-length: 0")
		checkEqual(t, "outcome before", gateway.sendOn(established, put).outcome, "200")
		for index := range 50 {
			socket, err := net.Dial("tcp", gateway.address)
			requireNoError(t, err)
			defer socket.Close()
			// One byte is the start of a method or of a TLS record.
			writeText(t, socket, "\x16"[:index%2])
		}
		gateway.checkProbe()
		gateway.checkRequest("200", adminKey, "GET", "/tiles/k", "")
		checkEqual(t, "outcome on the established connection", gateway.sendOn(established, put).outcome, "200")
	})
}

func TestStalledConnectionsYieldToNewOnes(t *testing.T) {
	const limit = 4
	runWithConfig(t, Config{MaxConnections: limit}, func(t *testing.T, gateway *testGateway) {
		for range limit {
			gateway.stallPut(100)
		}
		waitUntil(t, "all are admitted", func() bool { return gateway.server.connections.getUsedSize() == limit })
		gateway.checkProbe()
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "a")
		gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/stalled", "")
	})
}

// blockingStore holds each Put until gate is closed.
type blockingStore struct {
	*fakeStore
	started, gate chan struct{}
}

func (s *blockingStore) Put(ctx context.Context, bucket string, tile client.Tile) (client.Info, error) {
	close(s.started)
	<-s.gate
	return s.fakeStore.Put(ctx, bucket, tile)
}

func TestBusyConnectionIsNotEvicted(t *testing.T) {
	t.Parallel()
	store := &blockingStore{fakeStore: newFakeStore(), started: make(chan struct{}), gate: make(chan struct{})}
	gateway := startGateway(t, Config{Client: store, Maps: store, MaxConnections: 1})
	busy := gateway.stallPut(1)
	<-store.started
	gateway.checkRequest("503 SlowDown", adminKey, "GET", "/tiles/k", "")
	gateway.checkProbe()
	close(store.gate)
	checkEqual(t, "outcome of the busy connection", gateway.readResponse(busy, "PUT").outcome, "200")
}

func TestStalledPutsYieldTheirMemory(t *testing.T) {
	const count = 8
	runWithConfig(t, Config{MemoryLimit: count * fakeMaxTileSize}, func(t *testing.T, gateway *testGateway) {
		large, ordinary := strings.Repeat("a", fakeMaxTileSize), strings.Repeat("a", 100_000)
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", large)
		waitUntil(t, "the memory is free", func() bool { return gateway.server.memory.getUsedSize() == 0 })
		for range count {
			socket := gateway.stallPut(fakeMaxTileSize)
			go func() {
				for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
					_, err = io.WriteString(socket, "a")
				}
			}()
		}
		waitUntil(t, "the memory is used", func() bool { return gateway.server.memory.getUsedSize() == count*fakeMaxTileSize })
		gateway.checkRequest("200", adminKey, "GET", "/tiles/large", "")
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/ordinary", ordinary)
		gateway.checkRequest("200", adminKey, "GET", "/tiles/ordinary", "")
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", large)
	})
}

func hasStalledHolder(pool *resourcePool, minStallTime time.Duration) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for owner := range pool.holders {
		if owner.getStallTime(sched.Real{}.Now()) >= minStallTime {
			return true
		}
	}
	return false
}

func TestSlowReadersYieldTheirMemory(t *testing.T) {
	runWithConfig(t, Config{MemoryLimit: fakeMaxTileSize}, func(t *testing.T, gateway *testGateway) {
		large := strings.Repeat("a", fakeMaxTileSize)
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", large)
		for name, stall := range map[string]func() net.Conn{
			"pipelined": func() net.Conn {
				socket := gateway.dial()
				writeText(t, socket, strings.Repeat(gateway.formatHead(adminKey, "GET", "/tiles/large"), 32))
				// The first responses fit into the socket buffers, and hold memory only briefly.
				waitUntil(t, "the pipelined reader has stalled with memory", func() bool { return hasStalledHolder(&gateway.server.memory, stallTimeout/4) })
				return socket
			},
			"asynchronous": func() net.Conn {
				socket := gateway.dialReused()
				gateway.stallAsyncGet(t, socket)
				return socket
			},
		} {
			waitUntil(t, "the memory is free for the "+name+" reader", func() bool { return gateway.server.memory.getUsedSize() == 0 })
			socket := stall()
			gateway.checkRequest("200", adminKey, "PUT", "/tiles/ordinary", large[:100_000])
			gateway.checkRequest("200", adminKey, "PUT", "/tiles/large", large)
			_ = socket.Close() // The gateway has usually closed its end.
		}
	})
}

type fakeHolder struct {
	stallTime time.Duration
	isEvicted bool
	accessKey string
}

func (h *fakeHolder) getStallTime(time.Duration) time.Duration { return h.stallTime }
func (h *fakeHolder) getAccount() poolAccount                  { return poolAccount{accessKey: h.accessKey} }
func (h *fakeHolder) evict()                                   { h.isEvicted = true }

func TestPoolEvictsOnlyStalledHoldersAndOnlyAsNeeded(t *testing.T) {
	var pool resourcePool
	active, stalled, longest := &fakeHolder{stallTime: stallTimeout - 1}, &fakeHolder{stallTime: stallTimeout}, &fakeHolder{stallTime: time.Hour}
	for _, owner := range []holder{active, stalled, longest, &fakeHolder{}} {
		checkEqual(t, "tryAcquire", pool.tryAcquire(owner, 1, 3, 0), true)
	}
	checkEqual(t, "evictions", [...]bool{active.isEvicted, stalled.isEvicted, longest.isEvicted}, [...]bool{false, false, true})
	pool.release(longest, 1)
	checkEqual(t, "used size after the release of an evicted holder", pool.getUsedSize(), 3)
	checkEqual(t, "tryAcquire beyond what stalled holders have", pool.tryAcquire(&fakeHolder{}, 2, 3, 0), false)
	checkEqual(t, "whether the active holder is evicted", active.isEvicted, false)
}

func TestFullPoolHasCapacityForOtherCredentials(t *testing.T) {
	const limit = 64
	var pool resourcePool
	fill := func(accessKey string) (holders []holder) {
		for {
			owner := &fakeHolder{accessKey: accessKey}
			if !pool.tryAcquire(owner, 1, limit, 0) {
				return holders
			}
			holders = append(holders, owner)
		}
	}
	first, second, third := fill("first"), fill("second"), fill("third")
	checkEqual(t, "holders of each credential", [...]int{len(first), len(second), len(third)}, [...]int{limit, limit / 4, limit / 8})
	for _, owner := range slices.Concat(first, second, third) {
		pool.release(owner, 1)
	}
	checkEqual(t, "credentials after all releases", len(pool.credentialSizes), 0)
	checkEqual(t, "accounts after all releases", len(pool.accountSizes), 0)
}

func TestUnusedConnectionEndsWithoutAResponse(t *testing.T) {
	gateway := startGateway(t, Config{Timeout: 100 * time.Millisecond})
	received, err := io.ReadAll(gateway.dial())
	requireNoError(t, err)
	checkEqual(t, "received bytes", string(received), "")
}
