package chunkstore

import (
	"errors"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestNearlyEmptyRawDiskWithoutLabelAndTableIsNotFormatted(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.prepareUnlabeledRawDisk(1 << 40)
		n.ssd = device.NewMemoryDisk()
		n.start()
		if status := n.store.GetStatus().Disks[0]; status.State != DiskFailed {
			t.Fatalf("the disk is %s, expected it to be out of service", status)
		}
	})
}

func TestStartAddsTheLabelCopyToAFormattedDisk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.diskSize = 1 << 40
		n.useBlockDevices()
		n.start()
		n.crash()
		file := n.openChunkFile()
		n.requireError(errors.Join(file.Discard(n.store.getDisks()[0].label.getCopyOffset(), labelSize), file.Sync()), nil)
		n.start()
		if diskID, _, err := findLabelCopy(n.openChunkFile()); diskID != n.store.getDisks()[0].label.DiskID {
			t.Fatalf("findLabelCopy returned the ID %x and error %v, expected the disk's ID", diskID, err)
		}
	})
}
