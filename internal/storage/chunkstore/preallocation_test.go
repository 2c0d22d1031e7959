package chunkstore

import (
	"errors"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestPreallocatedFileThatFillsItsFileSystemTakesSeals(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.capacityDisks[0].SetCapacity(n.diskSize + testChunkSize)
		file, err := n.capacityDisks[0].Attach(n.main).Create(testFileName, n.diskSize)
		n.requireError(err, nil)
		n.requireError(errors.Join(file.WriteAt(device.AllocateBuffer(int(n.diskSize)), 0, device.CauseMetadata), file.Sync()), nil)
		n.start()
		n.writeRange(0, int(n.diskSize/testChunkSize*85/100))
	})
}
