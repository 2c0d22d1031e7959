package chunkstore

import (
	"errors"
	"io"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func TestHungDiskIsOutOfServiceUntilItResumes(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.start()
		n.writeRange(0, 20)
		before := n.store.GetStatus()
		n.capacityDisks[0].InjectHang(true)
		n.sleep(device.MaxHangDetectionTime)
		during := n.store.GetStatus()
		if during.Disks[0].State != DiskHung || during.Disks[1].State != DiskOK || during.StorageEpoch == before.StorageEpoch {
			t.Fatalf("the status is %+v, expected one hung disk and a new epoch", during)
		}
		n.requireMissingCount(makeIDs(0, 20), before.Disks[0].ChunkCount)
		n.writeRange(20, 40)
		n.requireError(n.client.Free(testAddress, makeIDs(0, 5)), nil)
		if err := n.client.Erase(testAddress, clustermap.ControlShard); !errors.Is(err, ErrBusy) {
			t.Fatalf("an erase returned %v, expected ErrBusy", err)
		}

		n.capacityDisks[0].InjectHang(false)
		n.sleep(5 * time.Second)
		if after := n.store.GetStatus(); after.Disks[0].State != DiskOK || after.StorageEpoch == during.StorageEpoch {
			t.Fatalf("the status is %+v, expected a disk in service and a new epoch", after)
		}
		n.requireMissingCount(makeIDs(0, 5), 5)
		for number := 5; number < 40; number++ {
			n.requireChunk(number, fullLength)
		}
	})
}

func TestDiskThatIsReplacedWhileHungTakesNoChunkAfterItResumes(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 5)
		replaced := n.capacityDisks[0]
		replaced.InjectHang(true)
		n.sleep(device.MaxHangDetectionTime)
		n.capacityDisks[0] = device.NewMemoryDisk()
		n.reload()
		replaced.InjectHang(false)
		n.sleep(5 * time.Second)
		n.writeRange(5, 10)
		n.restart()
		for number := 5; number < 10; number++ {
			n.requireChunk(number, fullLength)
		}
	})
}

func TestIdleDiskThatCannotBeReadFails(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.capacityDisks[0].InjectError(device.OperationRead, io.ErrUnexpectedEOF)
		n.sleep(time.Minute)
		if status := n.store.GetStatus().Disks[0]; status.State != DiskFailed {
			t.Fatalf("the disk is %s, expected it to have failed", status)
		}
	})
}
