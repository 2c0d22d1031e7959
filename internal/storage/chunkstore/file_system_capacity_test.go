package chunkstore

import (
	"testing"

	"stripeseal/internal/storage/device"
)

func TestMeasuredCapacityIsLimitedByTheFileSystem(t *testing.T) {
	const fileSystemSize = 8 << 20
	runSimulation(t, 1, 1, func(n *testNode) {
		n.enableTableCopies(8 << 30)
		n.start()
		if measured, expected := n.store.MeasureDisks()[0], n.store.GetStatus().Disks[0]; measured.CapacityBytes != expected.CapacityBytes {
			t.Fatalf("CapacityBytes is %d on a large file system, expected %d", measured.CapacityBytes, expected.CapacityBytes)
		}
		n.capacityDisks[0].SetCapacity(fileSystemSize)
		var accepted DiskStatus
		for number := 0; n.write(number, fullLength, device.CauseSeal) == nil; number++ {
			if accepted = n.store.MeasureDisks()[0]; accepted.CapacityBytes > fileSystemSize || accepted.CapacityBytes < fileSystemSize*3/4 {
				t.Fatalf("CapacityBytes is %d on a file system of %d bytes", accepted.CapacityBytes, fileSystemSize)
			}
		}
		if accepted.AvailableBytes*20 >= accepted.CapacityBytes {
			t.Fatalf("%d of %d bytes were available after the last seal, expected under 5%%", accepted.AvailableBytes, accepted.CapacityBytes)
		}
	})
}
