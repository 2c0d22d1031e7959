package chunkstore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// nullServer is the rpc.Server of a Store that a test calls directly.
type nullServer struct{ rpc.Server }

func (nullServer) Handle(rpc.Method, rpc.Handler) {}

func (nullServer) HandleMessage(rpc.Method, rpc.MessageHandler) {}

func openReal(tb testing.TB, ssd, drive device.Disk, maxChunkSize int) *Store {
	store, err := Open(Config{
		Scheduler: sched.Real{}, Logger: slog.New(slog.DiscardHandler), NodeID: 1, MetadataDisk: ssd, MaxChunkSize: maxChunkSize,
		Disks:  []DiskConfig{{Disk: drive, FileName: testFileName, Size: 16 << 30, MayFormat: true}},
		Server: nullServer{}, OnFailure: func(error) {},
		FindOrphans: func(clustermap.ShardID, clustermap.NodeID, []ChunkID) ([]int, []int, error) { return nil, nil, nil },
	})
	if err != nil {
		tb.Fatal(err)
	}
	return store
}

func openDirectory(tb testing.TB) *device.Directory {
	directory, err := device.OpenDirectory(tb.TempDir(), device.Options{})
	if err != nil {
		tb.Fatal(err)
	}
	return directory
}

func writeChunks(tb testing.TB, store *Store, count, parallelCount int) {
	data := makeData(0, store.config.MaxChunkSize-HeaderSize)
	checksum := wire.Checksum(data)
	sched.RunLimited(sched.Real{}, count, parallelCount, func(number int) {
		if err := store.writeChunk(makeID(number), data, checksum, device.File.WriteAt, device.CauseSeal, false); err != nil {
			tb.Error(err)
		}
	})
}

func TestSparseFileIsRebuiltWithoutReadingHoles(t *testing.T) {
	drive := openDirectory(t)
	store := openReal(t, openDirectory(t), drive, testChunkSize)
	writeChunks(t, store, 40, 4)
	if err := errors.Join(store.freeChunks(makeIDs(0, 30)), store.eraseFreed()); err != nil {
		t.Fatal(err)
	}
	startedAt := time.Now()
	rebuilt := openReal(t, openDirectory(t), drive, testChunkSize)
	t.Logf("the rebuild took %v", time.Since(startedAt))
	missing, read := rebuilt.findMissing(makeIDs(0, 40)), drive.GetCounters().Read[device.CauseMetadata]
	if len(missing) != 30 || read > 100*device.BlockSize {
		t.Fatalf("%d chunks are missing after reading %d bytes, expected 30 after a few headers", len(missing), read)
	}
}

func BenchmarkWrite(b *testing.B) {
	store := openReal(b, openDirectory(b), openDirectory(b), defaultMaxChunkSize)
	b.SetBytes(defaultMaxChunkSize)
	b.ResetTimer()
	writeChunks(b, store, b.N, 8)
}

func BenchmarkCachedRead(b *testing.B) {
	const chunkCount, length = 8, 6000
	store := openReal(b, openDirectory(b), openDirectory(b), defaultMaxChunkSize)
	writeChunks(b, store, chunkCount, 1)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			extent := Extent{Chunk: makeID(rand.IntN(chunkCount)), Offset: rand.IntN(largeLength - length), Length: length}
			if _, err := store.readRange(extent, PriorityInteractive, device.CauseRead); err != nil {
				b.Error(err)
			}
		}
	})
}

// The simulation yields only where a task blocks, so it finds no race inside a lookup.
func TestDisksChangeUnderConcurrentLookups(t *testing.T) {
	const chunkCount = 4
	store := openReal(t, device.NewMemoryDisk().Attach(sched.Real{}), device.NewMemoryDisk().Attach(sched.Real{}), device.BlockSize)
	writeChunks(t, store, chunkCount, 1)
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isStopped.Store(true)
	for range 4 {
		readers.Go(func() {
			for !isStopped.Load() {
				if missing := store.findMissing(makeIDs(0, chunkCount)); len(missing) > 0 {
					t.Errorf("the chunks %v are missing", missing)
					return
				}
				runtime.Gosched()
			}
		})
	}
	current := store.getDisks()[0].config
	for round := range 20 {
		added := DiskConfig{Disk: device.NewMemoryDisk().Attach(sched.Real{}), FileName: testFileName, Path: strconv.Itoa(round), Size: 1 << 20, MayFormat: true}
		current.IsDraining = true
		err := store.SetDisks([]DiskConfig{added, current})
		for err == nil && !store.GetStatus().Disks[1].IsDrained() {
			time.Sleep(time.Millisecond)
		}
		if err = errors.Join(err, store.eraseFreed(), store.SetDisks([]DiskConfig{added})); err != nil {
			t.Fatal(err)
		}
		current = added
	}
}
