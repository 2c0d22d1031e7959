package chunkstore

import (
	"io"
	"testing"
	"time"

	"stripeseal/internal/device"
)

func (n *testNode) countStoredCopies() (count int) {
	for _, disk := range n.store.getDisks() {
		ids, _ := disk.listIDs(0, sweepPageSize)
		count += len(ids)
	}
	return count
}

func TestSecondCopyFromAFailedDiskIsFreed(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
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
			t.Fatalf("the disks have %d copies of 4 chunks after the restart, expected 5", count)
		}
		n.sleep(time.Minute)
		if n.requireMissingCount(makeIDs(0, 4), 0); n.countStoredCopies() != 4 {
			t.Fatalf("the disks have %d copies of 4 chunks after a sweep", n.countStoredCopies())
		}
	})
}
