package chunkstore

import (
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// badSectorFile fails the reads that include badOffset. With isCached, it fails only those that bypass the page cache.
type badSectorFile struct {
	device.File
	badOffset int64
	isCached  bool
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64, cause device.Cause) error {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) && (!f.isCached || cause == device.CauseScrub) {
		return syscall.EIO
	}
	return f.File.ReadAt(buffer, offset, cause)
}

func TestRangeReadErrorInvalidatesTheChunk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		disk, epoch := n.store.getDisks()[0], n.store.GetStatus().StorageEpoch
		disk.io.file = badSectorFile{File: disk.file, badOffset: n.findOffset(1) + 10_000}
		_, err := n.client.Read(testAddress, Extent{Chunk: makeID(1), Offset: 9000, Length: 2000}, PriorityInteractive, device.CauseRead)
		n.requireError(err, ErrMissing)
		n.sleep(time.Second)
		n.requireMissingCount(makeIDs(0, 3), 1)
		n.requireReadableStart(1)
		if n.store.GetStatus().StorageEpoch == epoch {
			t.Fatal("the storage epoch is unchanged, so no leader repairs the chunk")
		}
	})
}

func TestCachedReadDoesNotValidateADamagedChunk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 1)
		disk := n.store.getDisks()[0]
		disk.io.file = badSectorFile{File: disk.file, badOffset: n.findOffset(0) + 10_000, isCached: true}
		disk.scrubChunk(makeID(0))
		for _, missingCount := range []int{1, 0} {
			n.requireChunk(0, fullLength)
			n.sleep(time.Second)
			n.requireMissingCount(makeIDs(0, 1), missingCount)
			disk.io.file = disk.file
		}
	})
}

// failingSyncFile fails its first sync after a delay, and drops all writes that precede the failure.
type failingSyncFile struct {
	device.File
	scheduler sched.Scheduler
	written   []byteRange
	syncCount int
}

func (f *failingSyncFile) WriteAt(buffer []byte, offset int64, cause device.Cause) error {
	f.written = append(f.written, byteRange{offset: offset, size: int64(len(buffer))})
	return f.File.WriteAt(buffer, offset, cause)
}

func (f *failingSyncFile) Sync() error {
	if f.syncCount++; f.syncCount > 1 {
		return f.File.Sync()
	}
	sched.Sleep(f.scheduler, 100*time.Millisecond)
	for _, dropped := range f.written {
		if err := f.Discard(dropped.offset, dropped.size); err != nil {
			return err
		}
	}
	return device.ErrNoSpace
}

func TestFailedSyncFailsEveryWriteThatItMayHaveCovered(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		disk := n.store.getDisks()[0]
		disk.file = &failingSyncFile{File: disk.file, scheduler: n.process}
		disk.io.file = disk.file
		errs := make([]error, 4)
		sched.RunParallel(n.main, len(errs), func(number int) { errs[number] = n.write(number, fullLength, device.CauseSeal) })
		for _, err := range errs {
			n.requireError(err, ErrFull)
		}
		n.writeRange(0, 1)
		n.requireChunk(0, fullLength)
	})
}

func TestBadSectorInvalidatesItsChunkAlthoughTheLabelIsUnreadable(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		disk := n.store.getDisks()[0]
		disk.io.file = badSectorFile{File: badSectorFile{File: disk.file}, badOffset: n.findOffset(0)}
		disk.scrubChunk(makeID(0))
		n.requireMissingCount(makeIDs(0, 3), 1)
	})
}
