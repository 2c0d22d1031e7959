package chunkstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const largeLength = defaultMaxChunkSize - HeaderSize

func startThrottled(n *testNode) {
	n.diskSize, n.config.MaxChunkSize = 1<<30, defaultMaxChunkSize
	n.capacityDisks[0].SetThrottle(device.ThrottleHDD)
	n.start()
	for number := range 8 {
		n.requireError(n.write(number, largeLength, device.CauseSeal), nil)
	}
}

func (n *testNode) readTile(number, offset int) error {
	const length = 6000
	data, err := n.client.Read(testAddress, Extent{Chunk: makeID(number), Offset: offset, Length: length}, PriorityInteractive, device.CauseRead)
	if err == nil && !bytes.Equal(data, makeData(number, length+16)[offset%16:][:length]) {
		n.t.Fatalf("chunk %d has wrong data at offset %d", number, offset)
	}
	return err
}

// measureMix runs Poisson tile reads against two background readers, in virtual time.
func measureMix(t *testing.T, readsPerSecond float64, isPacingDisabled bool) (p99 time.Duration, backgroundMBPerSecond float64) {
	const duration = 10 * time.Second
	runSimulation(t, 1, 1, func(n *testNode) {
		n.config.IsPacingDisabled = isPacingDisabled
		startThrottled(n)
		end, random := n.main.Now()+duration, rand.New(rand.NewPCG(1, 1))
		for number := range 2 {
			n.main.Go(func() {
				for {
					n.requireChunkAt(number, PriorityBackground)
				}
			})
		}
		var latencies []time.Duration
		for n.main.Now() < end {
			n.sleep(time.Duration(random.ExpFloat64() / readsPerSecond * float64(time.Second)))
			number, offset := random.IntN(8), random.IntN(largeLength-6000)
			n.main.Go(func() {
				if startedAt := n.main.Now(); n.readTile(number, offset) == nil {
					latencies = append(latencies, n.main.Now()-startedAt)
				}
			})
		}
		slices.Sort(latencies)
		p99 = latencies[len(latencies)*99/100]
		backgroundMBPerSecond = float64(n.capacityDisks[0].GetCounters().Read[device.CauseRepair]) / 1e6 / duration.Seconds()
	})
	t.Logf("%v reads/s, IsPacingDisabled %v: p99 %v, background %.1f MB/s", readsPerSecond, isPacingDisabled, p99, backgroundMBPerSecond)
	return p99, backgroundMBPerSecond
}

func (n *testNode) requireChunkAt(number int, priority Priority) {
	_, err := n.client.ReadVerified(testAddress, makeID(number), priority, device.CauseRepair)
	n.requireError(err, nil)
}

func TestBackgroundWorkIsPacedAndKeepsItsShare(t *testing.T) {
	if p99, rate := measureMix(t, 2, false); p99 > 25*time.Millisecond || rate < 80 {
		t.Error("expected p99 under 25 ms and 80 MB/s on a nearly idle disk")
	}
	paced, _ := measureMix(t, 70, false)
	if unpaced, _ := measureMix(t, 70, true); paced >= unpaced {
		t.Error("expected pacing to lower p99")
	}
	if p99, rate := measureMix(t, 2000, false); p99 > 3*time.Second || rate < 8 {
		t.Error("expected bounded latency and the minimum share on a saturated disk")
	}
}

func TestAdjacentReadsAreMerged(t *testing.T) {
	runSimulation(t, 2, 1, func(n *testNode) {
		startThrottled(n)
		startedAt := n.main.Now()
		sched.RunParallel(n.main, 35, func(index int) { n.requireError(n.readTile(3, index*7000), nil) })
		if elapsed := n.main.Now() - startedAt; elapsed > 30*time.Millisecond {
			t.Fatalf("35 adjacent reads took %v, expected at most three seeks", elapsed)
		}
	})
}

func TestUnalignedReadOfSeveralSlicesSeeksOnce(t *testing.T) {
	runSimulation(t, 2, 1, func(n *testNode) {
		const offset, length = 1001, 3*sliceSize + 1
		startThrottled(n)
		startedAt := n.main.Now()
		data, err := n.client.Read(testAddress, Extent{Chunk: makeID(3), Offset: offset, Length: length}, PriorityBulk, device.CauseRead)
		n.requireError(err, nil)
		if elapsed := n.main.Now() - startedAt; elapsed > 24*time.Millisecond {
			t.Errorf("the read took %v, expected one seek of 8 ms and 9 ms of transfer", elapsed)
		}
		if !bytes.Equal(data, makeData(3, largeLength)[offset:][:length]) {
			t.Error("the read returned wrong data")
		}
	})
}

func TestSaturatedDiskRefusesReadsAndStillSeals(t *testing.T) {
	runSimulation(t, 3, 1, func(n *testNode) {
		startThrottled(n)
		isDone, busyCount := false, 0
		sched.RunParallel(n.main, 400, func(index int) {
			if index == 0 {
				n.sleep(100 * time.Millisecond)
				startedAt := n.main.Now()
				n.requireError(n.write(8, largeLength, device.CauseSeal), nil)
				if elapsed := n.main.Now() - startedAt; elapsed > 250*time.Millisecond {
					t.Errorf("the write took %v", elapsed)
				}
				isDone = true
			}
			for !isDone {
				if err := n.readTile(index%8, n.world.Rand.IntN(largeLength-6000)); errors.Is(err, ErrBusy) {
					busyCount++
					n.sleep(50 * time.Millisecond)
				}
			}
		})
		if busyCount == 0 {
			t.Fatal("no read returned ErrBusy")
		}
	})
}

func TestFastDiskServesReadsInParallel(t *testing.T) {
	runSimulation(t, 4, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 8)
		for index := range 40 {
			n.requireError(n.readTile(index%8, 0), nil)
		}
		io, startedAt := n.store.getDisks()[0].io, n.main.Now()
		sched.RunParallel(n.main, 64, func(index int) {
			_, err := io.read(int64(index)*200_000, 6000, classInteractive, 0, device.CauseRead)
			n.requireError(err, nil)
		})
		if elapsed := n.main.Now() - startedAt; elapsed > 100*time.Microsecond {
			t.Fatalf("64 reads took %v, expected the time of one", elapsed)
		}
	})
}

// TestReadsRaceWithFreeAndReuse runs on goroutines, for the race detector.
func TestReadsRaceWithFreeAndReuse(t *testing.T) {
	store := openReal(t, device.NewMemoryDisk().Attach(sched.Real{}), device.NewMemoryDisk().Attach(sched.Real{}), testChunkSize)
	sched.RunParallel(sched.Real{}, 8, func(worker int) {
		for number := worker * 100; number < worker*100+10; number++ {
			data := makeData(number, fullLength-number)
			sched.RunParallel(sched.Real{}, 2, func(int) {
				if err := store.writeChunk(makeID(number), data, wire.Checksum(data), device.File.WriteAt, device.CauseSeal, false); err != nil {
					t.Error(err)
				}
			})
			sched.RunParallel(sched.Real{}, 3, func(index int) {
				if index == 0 {
					err := store.freeChunks(makeIDs(number, number+1))
					if err == nil && number%4 == 0 {
						err = store.eraseFreed()
					}
					if err != nil {
						t.Error(err)
					}
				} else if read, err := store.readVerified(makeID(number), Priority(index), device.CauseRead); !errors.Is(err, ErrMissing) && !bytes.Equal(read, data) {
					t.Errorf("chunk %d: wrong data or error %v", number, err)
				}
			})
		}
	})
	if status := store.GetStatus().Disks[0]; status.ChunkCount != 0 || status.CorruptChunkCount != 0 {
		t.Fatalf("status is %+v, expected no stored or corrupt chunks", status)
	}
}

func TestInteractiveReadServesTheBulkReadsWithinIt(t *testing.T) {
	runSimulation(t, 5, 1, func(n *testNode) {
		startThrottled(n)
		const otherCount = 40
		content, startedAt := makeData(3, largeLength), n.main.Now()
		sched.RunParallel(n.main, otherCount+2, func(index int) {
			// The other reads come first on the elevator. The interactive read has several slices.
			extent, priority := Extent{Chunk: makeID(index % 3), Offset: index * 50_000, Length: 6000}, PriorityBulk
			if index >= otherCount {
				n.sleep(time.Millisecond)
				extent = Extent{Chunk: makeID(3), Offset: 100_000, Length: 6000, Flow: 1}
			}
			if index == otherCount+1 {
				extent, priority = Extent{Chunk: makeID(3), Length: 2*sliceSize + 1}, PriorityInteractive
			}
			data, err := n.client.Read(testAddress, extent, priority, device.CauseRead)
			n.requireError(err, nil)
			if elapsed := n.main.Now() - startedAt; index >= otherCount && (!bytes.Equal(data, content[extent.Offset:][:extent.Length]) || elapsed > 60*time.Millisecond) {
				t.Errorf("read %d has wrong data, or took %v, expected far less than the 300 ms of the other reads", index, elapsed)
			}
		})
	})
}
