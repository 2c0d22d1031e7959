package chunkstore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func (n *testNode) enableTableCopies(diskSize int64) {
	n.diskSize, n.config.MinTableCopyDiskSize, n.config.HasLevel3 = diskSize, 1, func() bool { return true }
}

// loseSSD reports whether the disk had a copy of its table. It requires the table that a search of all blocks gives.
func (n *testNode) loseSSD() (hadCopy bool) {
	n.t.Helper()
	n.crash()
	file, err := n.capacityDisks[0].Clone().Attach(n.main).Open(testFileName)
	n.requireError(err, nil)
	label, chunks, err := ListChunks(file)
	n.requireError(err, nil)
	_, rootErr := planCopyArea(&label).readRoot(file, &label)
	n.ssd = device.NewMemoryDisk()
	for n.start(); n.store.GetStatus().IsRebuilding; {
		n.sleep(time.Millisecond)
	}
	expected := map[ChunkID]bool{}
	for _, chunk := range chunks {
		if chunk.isComplete {
			expected[chunk.ID] = true
			n.requireMissingCount([]ChunkID{chunk.ID}, 0)
		}
	}
	if count := n.store.GetStatus().Disks[0].ChunkCount; count != len(expected) {
		n.t.Fatalf("the table has %d chunks, expected %d", count, len(expected))
	}
	if _, err := planCopyArea(&label).readRoot(n.store.getDisks()[0].file, &label); rootErr == nil && err != nil {
		n.t.Fatalf("the copy was dropped for a search of all blocks: %v", err)
	}
	return rootErr == nil
}

func TestRestoredTableEqualsASearchOfAllBlocks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 1, func(n *testNode) {
				if n.enableTableCopies(8 << 20); seed%2 == 0 {
					n.useBlockDevices()
				}
				n.start()
				random, restoreCount, lastNumber := n.world.Rand, 0, 0
				for range 25 {
					isStopped := false
					for range 3 {
						n.main.Go(func() {
							for !isStopped {
								// Calls fail during a crash, and on a full disk.
								lastNumber++
								_ = n.write(lastNumber, 1+random.IntN(fullLength), device.CauseSeal)
								if isStopped {
									return
								}
								_ = n.client.Free(testAddress, []ChunkID{makeID(lastNumber - random.IntN(60)), makeID(random.IntN(lastNumber))})
								n.sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
							}
						})
					}
					n.sleep(time.Duration(random.Int64N(int64(20 * time.Second))))
					if isStopped = true; random.IntN(3) == 0 {
						n.restart()
					} else if n.loseSSD() {
						restoreCount++
					}
				}
				if restoreCount < 5 {
					t.Errorf("only %d tables were restored from their copy", restoreCount)
				}
			})
		})
	}
}

func TestCorruptTableCopyCausesASearchOfAllBlocks(t *testing.T) {
	for part := range 3 {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.enableTableCopies(16 << 20)
			n.start()
			n.writeRange(0, 10)
			n.sleep(2 * copyCheckInterval)
			n.writeRange(10, 12)
			disk := n.store.getDisks()[0]
			area, half := disk.copy.area, disk.copy.root.half
			offset := [...]int64{getBlockOffset(area.first), area.getFrameOffset(half, 1), area.getRecordsOffset(half)}[part]
			garbage := device.AllocateBuffer(device.BlockSize)
			copy(garbage, makeData(0, device.BlockSize))
			n.requireError(disk.writeMetadata(garbage, offset), nil)
			n.crash()
			n.ssd = device.NewMemoryDisk()
			n.start()
			n.sleep(time.Minute)
			n.requireMissingCount(makeIDs(0, 12), 0)
			if !n.loseSSD() {
				t.Error("the disk has no new copy")
			}
		})
	}
}

func TestRestartAfterARestoreReadsFewHeaders(t *testing.T) {
	const chunkCount, seekTime = 400, 8 * time.Millisecond
	runSimulation(t, 1, 1, func(n *testNode) {
		n.enableTableCopies(64 << 20)
		n.capacityDisks[0].SetThrottle(device.ThrottleHDD)
		n.start()
		n.writeRange(0, chunkCount)
		n.sleep(2 * copyCheckInterval)
		for step, restart := range []func(){func() { n.ssd = device.NewMemoryDisk() }, func() {}} {
			n.crash()
			restart()
			startedAt := n.world.Now()
			for n.start(); n.store.GetStatus().IsRebuilding; {
				n.sleep(time.Millisecond)
			}
			if seekCount := (n.world.Now() - startedAt) / seekTime; seekCount > chunkCount/4 {
				t.Errorf("start %d has taken the time of %d seeks for %d chunks", step, seekCount, chunkCount)
			}
			n.requireMissingCount(makeIDs(0, chunkCount), 0)
			n.sleep(copyCheckInterval + 2*discardDelay)
		}
	})
}

// The chunks of a disk that was full have left residue in the copy area, which no chunk overwrites any more.
func TestEraseReachesTheResidueInTheCopyArea(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		hasLevel3 := false
		n.enableTableCopies(512 << 20)
		n.config.HasLevel3 = func() bool { return hasLevel3 }
		n.useBlockDevices()
		n.start()
		disk := n.store.getDisks()[0]
		block, area := device.AllocateBuffer(device.BlockSize), disk.copy.area
		copy(block, makeData(0, device.BlockSize))
		n.requireError(disk.writeMetadata(block, getBlockOffset(area.getEnd()-1)), nil)
		disk.table.addResidue(area.blockRun)
		hasLevel3 = true
		for !disk.table.hasCopyArea {
			n.sleep(time.Millisecond)
		}
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.requireErased(0)
		n.writeRange(1, 3)
		n.sleep(2 * copyCheckInterval)
		if !n.loseSSD() {
			t.Error("the disk has no copy")
		}
	})
}

func TestOpenDoesNotWaitForTheTableOfALargeDisk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.enableTableCopies(16 << 20)
		n.start()
		n.writeRange(0, 10)
		n.crash()
		n.ssd.InjectDelay(time.Second)
		n.start()
		if _, _, err := n.client.FindMissing(testAddress, makeIDs(0, 10)); !n.store.GetStatus().IsRebuilding || !errors.Is(err, ErrBusy) {
			t.Fatalf("FindMissing has returned %v, expected ErrBusy while the table is loaded", err)
		}
		n.sleep(time.Minute)
		n.requireMissingCount(makeIDs(0, 10), 0)
	})
}

// The area has hundreds of parts. The time is simulated.
func TestLargeBlockDeviceGetsItsFirstTableCopyWithoutPauses(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.enableTableCopies(64 << 30)
		n.useBlockDevices()
		n.start()
		n.sleep(20 * time.Second)
		disk := n.store.getDisks()[0]
		if _, err := disk.copy.area.readRoot(disk.file, &disk.label); err != nil {
			t.Fatalf("the disk has no copy of its table: %v", err)
		}
	})
}
