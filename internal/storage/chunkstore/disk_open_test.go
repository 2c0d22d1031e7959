package chunkstore

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

func TestOldDiskIsDetectedAfterATableRebuild(t *testing.T) {
	checkOldDiskAfterRebuild(t, func(*testNode) {})
}

func checkOldDiskAfterRebuild(t *testing.T, changeSSD func(n *testNode)) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 100)
		n.requireError(n.client.Free(testAddress, makeIDs(0, 4)), nil)
		n.sleep(2 * discardDelay)
		oldDisk := n.capacityDisks[0].Clone()
		n.writeRange(100, 104) // These reuse the first slots.
		n.crash()
		n.ssd = device.NewMemoryDisk()
		n.start()
		n.sleep(1000 * time.Second) // The scrub that follows a rebuild ends.
		n.crash()
		changeSSD(n)
		n.capacityDisks[0] = oldDisk
		n.start()
		n.requireMissingCount(makeIDs(4, 104), 4)
	})
}

// prepareUnlabeledRawDisk leaves a stopped node whose disk has chunk 100 behind freed space, and a blank label.
func (n *testNode) prepareUnlabeledRawDisk(diskSize int64) {
	n.diskSize = diskSize
	n.useBlockDevices()
	n.start()
	n.writeRange(0, 101)
	n.requireError(n.client.Free(testAddress, makeIDs(0, 100)), nil)
	n.sleep(2 * discardDelay)
	n.crash()
	file := n.openChunkFile()
	n.requireError(errors.Join(file.Discard(0, labelSize), file.Sync()), nil)
}

func TestRawDiskWithChunksBehindFreedSpaceIsNotFormatted(t *testing.T) {
	for name, test := range map[string]struct {
		diskSize      int64
		isSSDLost     bool
		expectedState DiskState
	}{
		"slot table locates the chunk": {diskSize: 1 << 40, expectedState: DiskOK},
		"no slot table":                {diskSize: 64 << 20, isSSDLost: true, expectedState: DiskFailed},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 1, func(n *testNode) {
				n.prepareUnlabeledRawDisk(test.diskSize)
				if test.isSSDLost {
					n.ssd = device.NewMemoryDisk()
				}
				n.start()
				if status := n.store.GetStatus().Disks[0]; status.State != test.expectedState {
					t.Fatalf("the disk is %s, expected state %s", status, test.expectedState)
				}
				if !test.isSSDLost {
					n.requireChunk(100, fullLength)
				}
			})
		})
	}
}

func TestTruncatedDiskDoesNotPreventTheStart(t *testing.T) {
	for _, chunkCount := range []int{0, 10} {
		runSimulation(t, 1, 2, func(n *testNode) {
			n.start()
			n.writeRange(0, chunkCount)
			n.crash()
			prefix := device.AllocateBuffer(testChunkSize / 2)
			n.requireError(n.openChunkFile().ReadAt(prefix, 0, device.CauseRead), nil)
			truncated, err := n.capacityDisks[0].Attach(n.main).Create(testFileName, int64(len(prefix)))
			n.requireError(err, nil)
			n.requireError(errors.Join(truncated.WriteAt(prefix, 0, device.CauseSeal), truncated.Sync()), nil)
			n.start()
			if disks := n.store.GetStatus().Disks; disks[0].State != DiskFailed || disks[1].State != DiskOK {
				t.Fatalf("the disks are %v, expected only the first to be out of service", disks)
			}
		})
	}
}

func TestRefusedReloadKeepsAFileReplacedDiskInService(t *testing.T) {
	for name, changeLabel := range map[string]func(label *Label, otherDiskID uint64){
		"another node's disk": func(label *Label, _ uint64) { label.NodeID++; label.DiskID++ },
		"duplicate disk ID":   func(label *Label, otherDiskID uint64) { label.DiskID = otherDiskID },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 2, func(n *testNode) {
				n.start()
				n.writeRange(0, 10)
				label := n.store.getDisks()[0].label
				changeLabel(&label, n.store.getDisks()[1].label.DiskID)
				n.capacityDisks[0] = n.capacityDisks[0].Clone()
				n.requireError(n.openChunkFile().WriteAt(encodeLabel(label), 0, device.CauseMetadata), nil)
				n.requireError(n.store.SetDisks(n.listDiskConfigs(true)), ErrIncompatible)
				n.requireMissingCount(makeIDs(0, 10), 0)
			})
		})
	}
}
