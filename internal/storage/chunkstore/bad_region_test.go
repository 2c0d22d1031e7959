package chunkstore

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// slowReadFile delays each read, so that concurrent ones are queued together.
type slowReadFile struct {
	device.File
	scheduler sched.Scheduler
}

func (f slowReadFile) ReadAt(buffer []byte, offset int64, cause device.Cause) error {
	sched.Sleep(f.scheduler, 10*time.Millisecond)
	return f.File.ReadAt(buffer, offset, cause)
}

func TestConcurrentReadsOfOneBadSectorDoNotFailTheDisk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		disk := n.store.getDisks()[0]
		disk.io.file = slowReadFile{badSectorFile{File: disk.file, badOffset: n.findOffset(1) + 10_000}, n.process}
		errs := make([]error, 4*maxReadErrorCount)
		sched.RunParallel(n.main, len(errs), func(index int) {
			_, errs[index] = n.client.Read(testAddress, Extent{Chunk: makeID(1), Offset: 9000 + index, Length: 2000}, PriorityInteractive, device.CauseRead)
		})
		for _, err := range errs {
			n.requireError(err, ErrMissing)
		}
		n.sleep(time.Second)
		n.requireMissingCount(makeIDs(0, 3), 1)
	})
}

func TestProbeOfABadLabelSectorAfterReadsOfABadSectorDoesNotFailTheDisk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		disk, badOffset := n.store.getDisks()[0], n.findOffset(1)+10_000
		disk.io.file = badSectorFile{File: disk.file, badOffset: badOffset}
		for range maxReadErrorCount - 1 {
			_, err := disk.readAt(badOffset, 1, classBackground, 0, device.CauseRead)
			n.requireError(err, ErrMissing)
		}
		n.requireError(disk.runProbe(func() error { return syscall.EIO }), ErrMissing)
		if status := n.store.GetStatus().Disks[0]; status.State != DiskOK {
			t.Fatalf("the disk is %s, expected it in service", status)
		}
	})
}

func (n *testNode) addBadSectors(offset, size int64) {
	for end := offset + size; offset < end; offset += device.BlockSize {
		n.capacityDisks[0].AddBadSector(device.Location{Name: testFileName, Offset: offset})
	}
}

func TestBadRegionInFreeSpaceOfABlockDeviceDoesNotFailTheDiskAtItsStart(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		const freedCount, chunkCount = 4, 8
		n.useBlockDevices()
		n.start()
		n.writeRange(0, chunkCount)
		offset := n.findOffset(0)
		n.requireError(n.client.Free(testAddress, makeIDs(0, freedCount)), nil)
		n.sleep(2 * discardDelay)
		// This write commits the record of the discard, and leaves most of the freed space clean.
		n.requireError(n.write(chunkCount, 1, device.CauseSeal), nil)
		n.crash()
		n.addBadSectors(offset+device.BlockSize, 3*testChunkSize)
		n.start()
		n.sleep(time.Second)
		for number := freedCount; number < chunkCount; number++ {
			n.requireChunk(number, fullLength)
		}
	})
}

func TestProbeRewritesABadLabelSector(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.requireError(n.store.SaveFinalRollbackMarker([]byte("record")), nil)
		// Separate failures do not add up to maxFailedProbeCount.
		for range 2 * maxReadErrorCount {
			n.addBadSectors(0, labelSize)
			n.sleep(device.MaxHangDetectionTime)
		}
		n.requireMissingCount(makeIDs(0, 3), 0)
		n.restart()
		n.requireMissingCount(makeIDs(0, 3), 0)
		if records := n.store.ListRollbackMarkers(); len(records) != 1 || string(records[0]) != "record" {
			t.Fatalf("the rollback markers are %q, expected the saved one", records)
		}
	})
}

func TestLabelSectorThatStaysUnreadableFailsTheDisk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		for range 60 {
			n.addBadSectors(0, labelSize)
			n.sleep(time.Second)
		}
		if status := n.store.GetStatus().Disks[0]; status.State != DiskFailed || !strings.Contains(status.Error, "label") {
			t.Fatalf("the disk is %s, expected it to have failed because of its label", status)
		}
	})
}

func (n *testNode) requireDiskInService() {
	n.t.Helper()
	if status := n.store.GetStatus().Disks[0]; status.State != DiskOK {
		n.t.Fatalf("the disk is out of service: %s", status)
	}
}

func TestUnreadableLabelIsRewrittenAtTheStart(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.crash()
		n.addBadSectors(0, labelSize)
		n.start()
		n.sleep(time.Minute)
		n.requireDiskInService()
		n.requireMissingCount(makeIDs(0, 3), 0)
		if _, err := ReadLabel(n.openChunkFile()); err != nil {
			t.Errorf("the label is still unreadable: %v", err)
		}
	})
}

func TestUnreadableLabelIsKeptWithoutAMatchingTable(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.crash()
		n.addBadSectors(0, labelSize)
		n.ssd = device.NewMemoryDisk()
		n.start()
		n.sleep(time.Minute)
		if _, err := ReadLabel(n.openChunkFile()); err == nil || n.store.GetStatus().Disks[0].State != DiskFailed {
			t.Errorf("the disk is %s, and its label reads with error %v; expected it failed and unchanged", n.store.GetStatus().Disks[0], err)
		}
	})
}

// rebuildWithBadSectors rebuilds a slot table after addBadSectors, which gets the offset of each chunk.
func rebuildWithBadSectors(t *testing.T, addBadSectors func(n *testNode, offsets []int64), check func(n *testNode)) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, rebuiltChunkCount)
		offsets := make([]int64, rebuiltChunkCount)
		for index := range offsets {
			offsets[index] = n.findOffset(index)
		}
		n.crash()
		addBadSectors(n, offsets)
		n.ssd = device.NewMemoryDisk()
		n.start()
		n.sleep(time.Second)
		check(n)
	})
}

const rebuiltChunkCount = maxBadSectorCount + 2

func TestRebuildSkipsExactlyABadRegion(t *testing.T) {
	for _, lostCount := range []int{1, 2, 7, 33, maxBadSectorCount + 1} {
		rebuildWithBadSectors(t, func(n *testNode, offsets []int64) { n.addBadSectors(offsets[0], offsets[lostCount]-offsets[0]) }, func(n *testNode) {
			n.requireDiskInService()
			n.requireMissingCount(makeIDs(0, rebuiltChunkCount), lostCount)
			n.requireChunk(rebuiltChunkCount-1, fullLength)
		})
	}
}

func TestRebuildFailsTheDiskOnlyAfterTooManySeparateBadSectors(t *testing.T) {
	for badCount, expected := range map[int]DiskState{maxBadSectorCount: DiskOK, maxBadSectorCount + 1: DiskFailed} {
		rebuildWithBadSectors(t, func(n *testNode, offsets []int64) {
			for _, offset := range offsets[:badCount] {
				n.addBadSectors(offset, device.BlockSize)
			}
		}, func(n *testNode) {
			if status := n.store.GetStatus().Disks[0]; status.State != expected {
				t.Errorf("the disk is %s with %d bad sectors, expected state %v", status, badCount, expected)
			}
		})
	}
}
