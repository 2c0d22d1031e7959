package chunkstore

import (
	"context"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestStoreOpensWhileOneDiskHangs(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.start()
		n.writeRange(0, 10)
		hungCount := n.store.GetStatus().Disks[0].ChunkCount
		n.crash()
		n.capacityDisks[0].InjectHang(true)
		var opened sched.Event
		n.main.Go(func() {
			n.start()
			opened.Set()
		})
		if !opened.Wait(context.Background(), n.main, time.Minute) {
			t.Fatal("Open has not returned after a minute")
		}
		n.requireMissingCount(makeIDs(0, 10), hungCount)
		n.writeRange(10, 12)
		n.capacityDisks[0].InjectHang(false)
		n.sleep(time.Minute)
		for number := range 12 {
			n.requireChunk(number, fullLength)
		}
	})
}

// exclusiveDisk fails Open while isBusy is set, as a block device does that is open already.
type exclusiveDisk struct {
	device.Disk
	isBusy bool
}

func (d *exclusiveDisk) Open(name string) (device.File, error) {
	if d.isBusy {
		return nil, syscall.EBUSY
	}
	return d.Disk.Open(name)
}

func TestDisksThatHangAtTheStartResumeInTurn(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.start()
		n.writeRange(0, 10)
		n.crash()
		for _, drive := range n.capacityDisks {
			drive.InjectHang(true)
		}
		n.start()
		configs := n.listDiskConfigs(false)
		second := &exclusiveDisk{Disk: configs[1].Disk, isBusy: true}
		configs[1].Disk = second
		n.requireError(n.store.SetDisks(configs), nil)
		n.capacityDisks[0].InjectHang(false)
		n.sleep(time.Minute)
		second.isBusy = false
		n.capacityDisks[1].InjectHang(false)
		n.sleep(time.Minute)
		n.requireMissingCount(makeIDs(0, 10), 0)
	})
}

func TestFreeSucceedsWhileADrainsDestinationHangs(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 20)
		n.capacityDisks, n.drainingDisk = append(n.capacityDisks, device.NewMemoryDisk()), n.capacityDisks[0]
		n.requireError(n.store.SetDisks(n.listDiskConfigs(true)), nil)
		n.capacityDisks[1].InjectHang(true)
		n.sleep(time.Minute)
		if err := n.client.Free(testAddress, makeIDs(19, 20)); err != nil {
			t.Fatalf("the free of a chunk on the working disk failed: %v", err)
		}
		n.capacityDisks[1].InjectHang(false)
		n.sleep(time.Minute)
		n.requireMissingCount(makeIDs(0, 19), 0)
		if disks := n.store.GetStatus().Disks; !disks[0].IsDrained() || disks[1].ChunkCount != 19 {
			t.Fatalf("the disks are %v, expected 19 chunks on the second", disks)
		}
	})
}

func TestHangDuringARebuildIsReported(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 50)
		n.ssd = device.NewMemoryDisk()
		n.capacityDisks[0].InjectDelay(time.Second)
		n.restart()
		n.capacityDisks[0].InjectHang(true)
		n.sleep(device.MaxHangDetectionTime)
		if state := n.store.GetStatus().Disks[0].State; state != DiskHung {
			t.Fatalf("the disk is %v, expected it to be hung", state)
		}
		n.capacityDisks[0].ClearFaults()
		n.sleep(time.Minute)
		n.requireMissingCount(makeIDs(0, 50), 0)
	})
}

func TestRemovalOfADiskThatHasResumedChangesTheStorageEpoch(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		var reportedMissingCount int
		n.config.OnEpochChange = func() { reportedMissingCount = len(n.store.findMissing(makeIDs(0, 10))) }
		n.start()
		n.writeRange(0, 10)
		for _, drive := range n.capacityDisks {
			drive.InjectHang(true)
		}
		n.sleep(device.MaxHangDetectionTime)
		configs := n.listDiskConfigs(false)
		configs[1].IsOffline = true
		n.requireError(n.store.SetDisks(configs), nil)
		// The first disk resumes while the reload that removes it waits in vain for the second.
		n.world.After(time.Second, n.capacityDisks[0].ClearFaults)
		configs = n.listDiskConfigs(false)[1:]
		n.requireError(n.store.SetDisks(configs), nil)
		if reportedMissingCount != 10 {
			t.Fatalf("%d chunks were missing at the last change of the storage epoch, expected 10", reportedMissingCount)
		}
	})
}
