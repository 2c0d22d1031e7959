package chunkstore

import (
	"io"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func (n *testNode) countStoredCopies() (count int) {
	for _, disk := range n.store.getDisks() {
		ids, _ := disk.listIDs(0, sweepPageSize)
		count += len(ids)
	}
	return count
}

// storeDuplicate starts the node with chunks 0 to 3, of which one is on both disks.
func (n *testNode) storeDuplicate() {
	n.start()
	n.writeRange(0, 2)
	n.capacityDisks[0].InjectError(device.OperationSync, io.ErrUnexpectedEOF)
	n.writeRange(2, 4)
	// The failed disk has stored the chunk after all.
	n.capacityDisks[0].ClearFaults()
	file, err := n.capacityDisks[0].Attach(n.main).Open(testFileName)
	n.requireError(err, nil)
	n.requireError(file.Sync(), nil)
	n.restart()
	if count := n.countStoredCopies(); count != 5 {
		n.t.Fatalf("the disks have %d copies of 4 chunks after the restart, expected 5", count)
	}
}

func (n *testNode) requireSingleCopies() {
	n.t.Helper()
	if n.requireMissingCount(makeIDs(0, 4), 0); n.countStoredCopies() != 4 {
		n.t.Fatalf("the disks have %d copies of 4 chunks after a sweep", n.countStoredCopies())
	}
}

func TestSecondCopyFromAFailedDiskIsFreed(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.storeDuplicate()
		n.sleep(time.Minute)
		n.requireSingleCopies()
	})
}

// The simulation does not preempt a sweep between its check and its free, so the test requires that
// the sweep excludes every other free.
func TestConcurrentSweepsKeepOneCopy(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.storeDuplicate()
		n.store.moveLock.Acquire(t.Context(), 1, sched.Forever)
		for _, disk := range n.store.getDisks() {
			for _, id := range makeIDs(0, 4) {
				if entry, isFound := disk.findSlot(id); isFound {
					n.process.Go(func() { n.store.orphans.freeDuplicates(disk, entry) })
				}
			}
		}
		if n.sleep(time.Second); n.countStoredCopies() != 5 {
			t.Fatalf("the disks have %d copies during another free, expected 5", n.countStoredCopies())
		}
		n.store.moveLock.Release(1)
		n.sleep(time.Second)
		n.requireSingleCopies()
	})
}
