package chunkstore

import (
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/sched"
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
