package chunkstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

const (
	testAddress   = "node"
	testFileName  = "chunks"
	testChunkSize = 128 << 10
	fullLength    = testChunkSize - HeaderSize
)

// testNode is one node in a simulation, and a client in another process.
type testNode struct {
	t       *testing.T
	world   *sim.World
	main    *sim.Process
	network *simnet.Network
	client  Client

	config        Config
	level         clustermap.Level
	diskSize      int64
	ssd           *device.MemoryDisk
	capacityDisks []*device.MemoryDisk
	// drainingDisk is one of capacityDisks, or nil.
	drainingDisk *device.MemoryDisk

	process *sim.Process
	store   *Store
}

func runSimulation(t *testing.T, seed uint64, diskCount int, test func(n *testNode)) *sim.World {
	t.Helper()
	world := sim.NewWorld(seed)
	err := world.Run(1000*time.Hour, func(main *sim.Process) {
		n := &testNode{t: t, world: world, main: main, network: simnet.New(world), level: clustermap.LatestLevel, diskSize: 16 << 20, ssd: device.NewMemoryDisk()}
		n.client = NewClient(main, n.network.Attach(main, "client", ""))
		n.config = Config{
			Logger: slog.New(slog.DiscardHandler), ClusterID: "cluster", NodeID: 7, MaxChunkSize: testChunkSize,
			keepsUnitVersion: func() bool { return n.level < clustermap.Level2 },
			FindOrphans:      func(clustermap.ShardID, clustermap.NodeID, []ChunkID) ([]int, []int, error) { return nil, nil, nil },
			OnFailure:        func(err error) { t.Errorf("OnFailure(%v)", err) },
		}
		for range diskCount {
			n.capacityDisks = append(n.capacityDisks, device.NewMemoryDisk())
		}
		test(n)
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return world
}

func (n *testNode) open(mayFormat bool) (err error) {
	n.process = n.world.NewProcess()
	config := n.config
	config.Scheduler, config.MetadataDisk = n.process, n.ssd.Attach(n.process)
	config.Server = n.network.Attach(n.process, testAddress, "")
	config.Disks = n.listDiskConfigs(mayFormat)
	n.store, err = Open(config)
	return err
}

func (n *testNode) listDiskConfigs(mayFormat bool) (configs []DiskConfig) {
	for index, drive := range n.capacityDisks {
		configs = append(configs, DiskConfig{
			Disk: drive.Attach(n.process), FileName: testFileName, Path: strconv.Itoa(index), Size: n.diskSize, MayFormat: mayFormat, IsDraining: drive == n.drainingDisk,
		})
	}
	return configs
}

// useBlockDevices must precede the first start.
func (n *testNode) useBlockDevices() {
	for _, drive := range n.capacityDisks {
		drive.AddBlockDevice(testFileName, n.diskSize)
	}
}

func (n *testNode) start() {
	n.t.Helper()
	n.requireError(n.open(true), nil)
}

func (n *testNode) crash() {
	n.process.Kill()
	n.ssd.Crash(n.world.Rand)
	for _, drive := range n.capacityDisks {
		drive.Crash(n.world.Rand)
	}
}

func (n *testNode) restart() {
	n.crash()
	n.start()
}

func (n *testNode) sleep(duration time.Duration) { sched.Sleep(n.main, duration) }

func (n *testNode) requireError(err, expected error) {
	n.t.Helper()
	if !errors.Is(err, expected) {
		n.t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func makeID(number int) ChunkID {
	write := WriteID{Term: 3, Sequence: uint64(number)}
	return ChunkID{Segment: SegmentID{Shard: clustermap.ShardID(1 + number%3), WriteID: write}, Position: uint8(number % 19), Write: write}
}

func makeIDs(first, end int) (ids []ChunkID) {
	for number := first; number < end; number++ {
		ids = append(ids, makeID(number))
	}
	return ids
}

// getMarker returns the bytes that every block of a chunk's data repeats.
func getMarker(number int) []byte {
	random := rand.New(rand.NewPCG(uint64(number), 1))
	return wire.AppendUint64(wire.AppendUint64(nil, random.Uint64()), random.Uint64())
}

func makeData(number, length int) []byte {
	return bytes.Repeat(getMarker(number), length/16+1)[:length]
}

func (n *testNode) write(number, length int, cause device.Cause) error {
	data := makeData(number, length)
	_, err := n.client.Write(testAddress, makeID(number), [][]byte{data}, wire.Checksum(data), cause)
	return err
}

func (n *testNode) writeRange(first, end int) {
	n.t.Helper()
	for number := first; number < end; number++ {
		n.requireError(n.write(number, fullLength, device.CauseSeal), nil)
	}
}

func (n *testNode) requireChunk(number, length int) {
	n.t.Helper()
	data, err := n.client.ReadVerified(testAddress, makeID(number), PriorityBulk, device.CauseRead)
	if err != nil || !bytes.Equal(data, makeData(number, length)) {
		n.t.Fatalf("chunk %d: read %d bytes and error %v, expected its %d bytes", number, len(data), err, length)
	}
}

func (n *testNode) requireMissingCount(ids []ChunkID, expected int) {
	n.t.Helper()
	missing, epoch, err := n.client.FindMissing(testAddress, ids)
	if err != nil || len(missing) != expected || epoch != n.store.GetStatus().StorageEpoch {
		n.t.Fatalf("FindMissing returned %v, epoch %d and error %v, expected %d indexes and the current epoch", missing, epoch, err, expected)
	}
}

func (n *testNode) findOffset(number int) int64 {
	_, entry := n.store.findChunk(makeID(number))
	return getBlockOffset(entry.block)
}

// requireNoLeak checks that the disks hold only their labels and the chunks in the tables.
func (n *testNode) requireNoLeak() {
	n.t.Helper()
	n.sleep(2 * discardDelay)
	for index, status := range n.store.GetStatus().Disks {
		if allocated := n.capacityDisks[index].GetAllocatedSize(); allocated != labelSize+status.StoredBytes {
			n.t.Fatalf("disk %d has %d allocated bytes, expected %d", index, allocated, labelSize+status.StoredBytes)
		}
	}
}
