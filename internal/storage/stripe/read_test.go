package stripe

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

func checkDegradedReads(t *testing.T, seed uint64, nodeCount int, positions []int) uint64 {
	return runSimulation(t, seed, nodeCount, func(cluster *fakeCluster, store Store) {
		random := rand.New(rand.NewPCG(seed, 0))
		written := cluster.writeSegment(t, store, newTiles(seed, 40, 1000<<random.IntN(6)))
		for _, position := range positions {
			cluster.injectFault(written.layout, position, fault(random.IntN(int(faultCount))))
		}
		store = cluster.newStore(8192 << random.IntN(10))
		readBackground := func(reads []TileRead) { store.ReadBackground(reads, device.CauseCompaction) }
		sched.RunParallel(cluster.scheduler, 6, func(index int) {
			start := random.IntN(40)
			written.checkTiles(t, []func([]TileRead){bindReader(store, Reader{}), readBackground}[index%3/2], start, start+1+random.IntN(40-start))
		})
		written.checkTiles(t, bindReader(store, Reader{}), 0, 40)
		tiles, err := store.ReadDirectory(written.layout, device.CauseCompaction)
		if err != nil || len(tiles) != 40 || tiles[39].Key != written.tiles[39].Key || tiles[39].Offset != written.tiles[39].Offset {
			t.Fatalf("directory has %d tiles, error %v", len(tiles), err)
		}
	})
}

func TestReadWithAnyTwoFaultyChunks(t *testing.T) {
	for seed := range uint64(1000) {
		if first, second := int(seed%10), int(seed/10%10); first != second {
			checkDegradedReads(t, seed, 12, []int{first, second})
		}
	}
}

func TestReadWithAnyThreeFaultyChunks(t *testing.T) {
	for seed := range uint64(19 * 19 * 19) {
		if first, second, third := int(seed%19), int(seed/19%19), int(seed/19/19); first < second && second < third {
			checkDegradedReads(t, seed, 21, []int{first, second, third})
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		if first, second := checkDegradedReads(t, seed, 12, []int{1, 4}), checkDegradedReads(t, seed, 12, []int{1, 4}); first != second {
			t.Fatalf("seed %d gave traces %x and %x", seed, first, second)
		}
	}
}

func TestTooManyFaultsGiveNoWrongData(t *testing.T) {
	for seed := range uint64(100) {
		runSimulation(t, seed, 12, func(cluster *fakeCluster, store Store) {
			random := rand.New(rand.NewPCG(seed, 0))
			written := cluster.writeSegment(t, store, newTiles(seed, 100, 9000))
			for position := range 3 {
				cluster.injectFault(written.layout, position, fault(random.IntN(int(faultCount))))
			}
			reads := written.newReads(0, 100)
			readForClient(store, Reader{}, reads)
			failedCount := 0
			for index, read := range reads {
				if errors.Is(read.Err, ErrUnreadable) && read.Data == nil && read.Offset < 3*written.layout.ChunkDataSize {
					failedCount++
				} else if read.Err != nil || string(read.Data) != string(written.tiles[index].Data) {
					t.Fatalf("tile %d is wrong, error %v", index, read.Err)
				}
			}
			if failedCount == 0 {
				t.Fatal("no read failed")
			}
		})
	}
}

func TestMismatchDropsCorruptChunk(t *testing.T) {
	// With chunk 0 missing, the corrupt chunk 1 is only an input of the decode.
	for corruptPosition := range 2 {
		runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
			written := cluster.writeSegment(t, store, newTiles(1, 200, 9000))
			cluster.injectFault(written.layout, corruptPosition, faultCorrupt)
			if corruptPosition != 0 {
				cluster.injectFault(written.layout, 0, faultMissing)
			}
			written.checkTiles(t, bindReader(store, Reader{}), 0, 5)
			if cluster.getChunk(written.layout, corruptPosition).data != nil {
				t.Fatal("the corrupt chunk was not dropped")
			}
			mismatchCount := store.GetStats().MismatchCount
			written.checkTiles(t, bindReader(store, Reader{}), 0, 5)
			if store.GetStats().MismatchCount != mismatchCount {
				t.Fatal("corrupt bytes stayed in the cache")
			}
		})
	}
}

func TestInvalidReadsFail(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		reads := cluster.writeSegment(t, store, newTiles(1, 4, 9000)).newReads(0, 4)
		reads[0].Offset, reads[1].Size, reads[2].Checksum = -1, 1<<30, 0
		readForClient(store, Reader{}, reads)
		for index, read := range reads {
			if (read.Err == nil) != (index == 3) {
				t.Errorf("read %d has error %v", index, read.Err)
			}
		}
	})
}

func TestOnlyFirstReadWaitsForUnresponsiveNode(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		written := cluster.writeSegment(t, store, newTiles(1, 200, 9000))
		measureRead := func() time.Duration {
			store.Evict(written.layout)
			startedAt := cluster.scheduler.Now()
			written.checkTiles(t, bindReader(store, Reader{}), 0, 1)
			return cluster.scheduler.Now() - startedAt
		}
		cluster.injectFault(written.layout, 0, faultUnresponsive)
		cluster.injectFault(written.layout, 1, faultUnresponsive)
		if latency := measureRead(); latency > 150*time.Millisecond {
			t.Fatalf("the first read took %v", latency)
		}
		for range 200 {
			if latency := measureRead(); latency > 15*time.Millisecond {
				t.Fatalf("a later read took %v", latency)
			}
		}
		node := cluster.getHolder(written.layout, 0)
		node.delay, node.err = time.Millisecond, nil
		sched.Sleep(cluster.scheduler, time.Second)
		measureRead()
		sched.Sleep(cluster.scheduler, time.Second)
		cluster.readCount = 0
		if measureRead(); cluster.readCount != 1 {
			t.Fatalf("a tile took %d reads after its node recovered", cluster.readCount)
		}
	})
}

func TestReadWithOutdatedLayoutDoesNotFailOthers(t *testing.T) {
	runSimulation(t, 1, 24, func(cluster *fakeCluster, store Store) {
		outdated := cluster.writeSegment(t, store, newTiles(1, 200, 9000))
		positions := []int{0, 1, 2, 3}
		written, err := store.Rebuild(outdated.layout, positions, repairWrite, device.CauseRebalance)
		if err != nil {
			t.Fatal(err)
		}
		for _, position := range positions {
			cluster.injectFault(outdated.layout, position, faultMissing)
		}
		cluster.scheduler.Go(func() { readForClient(store, Reader{}, outdated.newReads(0, 1)) })
		sched.Sleep(cluster.scheduler, time.Millisecond)
		testSegment{layout: written.Layout, tiles: outdated.tiles}.checkTiles(t, bindReader(store, Reader{}), 0, 1)
	})
}

func TestStaleMapDoesNotFailReads(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		written := cluster.writeSegment(t, store, newTiles(1, 100, 9000))
		for index := range cluster.clusterMap.Nodes {
			cluster.clusterMap.Nodes[index].State = clustermap.NodeDown
		}
		written.checkTiles(t, bindReader(store, Reader{}), 0, 100)
	})
}

func TestConcurrentMissesShareReads(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		written := cluster.writeSegment(t, store, newTiles(1, 300, 9000))
		startedAt := cluster.scheduler.Now()
		sched.RunParallel(cluster.scheduler, 20, func(int) { written.checkTiles(t, bindReader(store, Reader{}), 0, 300) })
		if latency := cluster.scheduler.Now() - startedAt; cluster.readCount != 8 || latency > 15*time.Millisecond {
			t.Fatalf("%d reads in %v, expected 8 in parallel", cluster.readCount, latency)
		}
		if store.Evict(written.layout); store.GetStats().CacheBytes != 0 {
			t.Fatal("the cache is not empty after Evict")
		}
	})
}

func TestScanDoesNotEvictReusedTiles(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, _ Store) {
		const cacheSize = 4 << 20
		store := cluster.newStore(cacheSize)
		hot := cluster.writeSegment(t, store, newTiles(1, 200, 9000))
		for range 2 {
			hot.checkTiles(t, bindReader(store, Reader{}), 0, 200)
		}
		for range 20 {
			cluster.writeSegment(t, store, newTiles(2, 200, 9000)).checkTiles(t, bindReader(store, Reader{}), 0, 200)
		}
		cluster.readCount = 0
		hot.checkTiles(t, bindReader(store, Reader{}), 0, 200)
		if size := store.GetStats().CacheBytes; cluster.readCount != 0 || size > cacheSize {
			t.Fatalf("%d reads, %d cached bytes", cluster.readCount, size)
		}
	})
}

func TestHitDoesNotAllocate(t *testing.T) {
	cluster := newFakeCluster(sched.Real{}, 12, 0)
	store := cluster.newStore(0)
	reads := cluster.writeSegment(t, store, newTiles(1, 300, 9000)).newReads(0, 10)
	if count := testing.AllocsPerRun(100, func() { readForClient(store, Reader{}, reads) }); count != 0 || reads[9].Data == nil {
		t.Fatalf("%v allocations, error %v", count, reads[9].Err)
	}
}

func TestConcurrentUseOnGoroutines(t *testing.T) {
	cluster := newFakeCluster(sched.Real{}, 12, 0)
	store := cluster.newStore(1 << 20)
	var segments []testSegment
	for seed := range uint64(4) {
		written := cluster.writeSegment(t, store, newTiles(seed, 300, 9000))
		cluster.injectFault(written.layout, 1, faultCorrupt)
		cluster.injectFault(written.layout, 5, faultMissing)
		segments = append(segments, written)
	}
	sched.RunParallel(sched.Real{}, 8, func(index int) {
		random := rand.New(rand.NewPCG(uint64(index), 0))
		for range 200 {
			written, start := segments[random.IntN(len(segments))], random.IntN(290)
			written.checkTiles(t, bindReader(store, Reader{}), start, start+1+random.IntN(10))
			if random.IntN(20) == 0 {
				store.Evict(written.layout)
			}
		}
	})
}

func BenchmarkWarmRead(b *testing.B) {
	cluster := newFakeCluster(sched.Real{}, 12, 0)
	store := cluster.newStore(0)
	var reads []TileRead
	for seed := range uint64(8) {
		reads = append(reads, cluster.writeSegment(b, store, newTiles(seed, 2700, 12000)).newReads(0, 2700)...)
	}
	readForClient(store, Reader{}, reads)
	b.ResetTimer()
	b.RunParallel(func(iterator *testing.PB) {
		for batch := make([]TileRead, 1); iterator.Next(); {
			batch[0] = reads[rand.IntN(len(reads))]
			if readForClient(store, Reader{}, batch); batch[0].Err != nil {
				b.Error(batch[0].Err)
			}
		}
	})
}

type discardingClient struct{ chunkstore.Client }

func (c discardingClient) BindNode(*clustermap.Node) chunkstore.Client { return c }

func (discardingClient) WriteThrough(string, chunkstore.ChunkID, [][]byte, uint32, device.Cause) (uint64, error) {
	return 1, nil
}

func (discardingClient) Write(string, chunkstore.ChunkID, [][]byte, uint32, device.Cause) (uint64, error) {
	return 0, nil
}

func BenchmarkWrite(b *testing.B) {
	store := New(Config{Scheduler: sched.Real{}, Maps: newFakeCluster(sched.Real{}, 24, 0), Chunks: discardingClient{}})
	tiles := newTiles(1, 5400, 12000)
	for b.Loop() {
		written, err := store.Write(chunkstore.SegmentID{}, segment.Geometry{DataCount: 16, ParityCount: 3}, tiles, device.CauseSeal, Immediate)
		if err != nil {
			b.Fatal(err)
		}
		b.SetBytes(int64(written.Layout.TileBytes))
	}
}

func TestSealedTilesAreCachedWithoutDisplacingReadOnes(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, _ Store) {
		store := cluster.newStore(4 << 20)
		cold := cluster.writeSegment(t, store, newTiles(1, 100, 6000))
		cold.checkTiles(t, bindReader(store, Reader{}), 0, 100)
		readCount := cluster.readCount
		for sequence := range uint64(20) {
			sealed := testSegment{tiles: newTiles(2+sequence, 100, 6000)}
			id := chunkstore.SegmentID{Shard: 2, WriteID: chunkstore.WriteID{Term: 1, Sequence: sequence}}
			written, err := store.Write(id, cold.layout.Geometry, sealed.tiles, device.CauseSeal, Paced)
			if err != nil {
				t.Fatal(err)
			}
			sealed.layout = written.Layout
			sealed.checkTiles(t, bindReader(store, Reader{}), 0, 100)
		}
		cold.checkTiles(t, bindReader(store, Reader{}), 0, 100)
		if size := store.GetStats().CacheBytes; cluster.readCount != readCount || size > 4<<20 {
			t.Fatalf("%d chunk reads and %d cached bytes, expected no read and at most 4 MiB", cluster.readCount-readCount, size)
		}
	})
}

func TestSaturatedDisksGetFewExtraReads(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		const readCount = 200
		var segments []testSegment
		for seed := range uint64(2 * readCount) {
			segments = append(segments, cluster.writeSegment(t, store, newTiles(seed, 1, 100)))
		}
		for index := range cluster.nodes {
			cluster.nodes[index].delay = 300 * time.Millisecond
		}
		store = cluster.newStore(1)
		for _, written := range segments[:readCount] {
			written.checkTiles(t, bindReader(store, Reader{}), 0, 1)
		}
		for index := range cluster.nodes {
			cluster.nodes[index].delay, cluster.nodes[index].err = 0, chunkstore.ErrBusy
		}
		cluster.requestCount.Store(0)
		sched.RunParallel(cluster.scheduler, readCount, func(index int) { readForClient(store, Reader{}, segments[readCount+index].newReads(0, 1)) })
		if count := cluster.requestCount.Load(); count > 2*readCount*busyAttemptCount {
			t.Fatalf("%d reads caused %d requests, expected at most twice their %d attempts each", readCount, count, busyAttemptCount)
		}
	})
}

func TestSaturatedProcessorsGetFewExtraReads(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		const roundCount, roundSize, latency = 10, 48, 300 * time.Millisecond
		var reads []TileRead
		for seed := range uint64(roundCount * roundSize) {
			reads = append(reads, cluster.writeSegment(t, store, newTiles(seed, 1, 100)).newReads(0, 1)...)
		}
		cluster.probeDelay, cluster.readCount = latency, 0
		for index := range cluster.nodes {
			cluster.nodes[index].delay = latency
		}
		store = cluster.newStore(1)
		for round := range roundCount {
			readForClient(store, NewReader("", clustermap.ReadClassBulk), reads[round*roundSize:][:roundSize])
		}
		for index, read := range reads {
			if read.Err != nil {
				t.Fatalf("read %d has error %v", index, read.Err)
			}
		}
		if cluster.readCount > 3*len(reads) {
			t.Fatalf("%d tiles caused %d chunk reads, expected at most %d", len(reads), cluster.readCount, 3*len(reads))
		}
	})
}

func TestReadOfFreedSegmentDoesNotWaitForASlowDisk(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		written := cluster.writeSegment(t, store, newTiles(1, 1, 100))
		for index := range cluster.nodes {
			clear(cluster.nodes[index].chunks)
		}
		cluster.getHolder(written.layout, 0).delay = 5 * time.Second
		reads, startTime := written.newReads(0, 1), cluster.scheduler.Now()
		readForClient(cluster.newStore(1), Reader{}, reads)
		if elapsed := cluster.scheduler.Now() - startTime; !errors.Is(reads[0].Err, ErrUnreadable) || elapsed > time.Second {
			t.Fatalf("the read returned %v after %v", reads[0].Err, elapsed)
		}
	})
}
