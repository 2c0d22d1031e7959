package chunkstore

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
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

func TestKnownBugUnreadableLabelFailsTheDiskAtItsStart(t *testing.T) {
	knownbug.ExpectFailure(t, "the disk is out of service: .*input/output error", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 3)
			n.crash()
			n.addBadSectors(0, labelSize)
			n.start()
			n.sleep(time.Minute)
			n.requireDiskInService()
			n.requireMissingCount(makeIDs(0, 3), 0)
		})
	})
}

// checkRebuildWithBadSectors rebuilds a slot table with count bad sectors from the start of the first chunk.
func checkRebuildWithBadSectors(t *testing.T, count int64) {
	runSimulation(t, 1, 1, func(n *testNode) {
		const chunkCount = maxBadSectorCount + 2
		n.start()
		n.writeRange(0, chunkCount)
		offset := n.findOffset(0)
		n.crash()
		n.addBadSectors(offset, count*device.BlockSize)
		n.ssd = device.NewMemoryDisk()
		n.start()
		n.sleep(time.Second)
		n.requireDiskInService()
		n.requireChunk(chunkCount-1, fullLength)
	})
}

func TestRebuildSkipsABadRegion(t *testing.T) {
	checkRebuildWithBadSectors(t, maxBadSectorCount)
}

func TestKnownBugRebuildFailsTheDiskAfterTooManyBadSectors(t *testing.T) {
	knownbug.ExpectFailure(t, "the disk is out of service: .*input/output error", func(t *testing.T) {
		checkRebuildWithBadSectors(t, maxBadSectorCount+1)
	})
}
