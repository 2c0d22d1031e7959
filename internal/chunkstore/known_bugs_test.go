package chunkstore

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/sched"
)

func TestRebuildKeepsTheDataOfAChunkWithADestroyedHeader(t *testing.T) {
	knownbug.ExpectFailure(t, "the rebuild has discarded the chunk's data", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 3)
			n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(1), 2)
			n.ssd = device.NewMemoryDisk()
			n.restart()
			n.sleep(2 * discardDelay)
			if len(n.capacityDisks[0].FindBytes(getMarker(1))) == 0 {
				t.Fatal("the rebuild has discarded the chunk's data, although no shard has replaced the chunk")
			}
		})
	})
}

func TestStoreOpensWhileOneDiskHangs(t *testing.T) {
	knownbug.ExpectFailure(t, "Open has not returned", func(t *testing.T) {
		runSimulation(t, 1, 2, func(n *testNode) {
			n.start()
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
		})
	})
}

func TestFreeSucceedsWhileADrainsDestinationHangs(t *testing.T) {
	knownbug.ExpectFailure(t, "the free of a chunk on the working disk failed", func(t *testing.T) {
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
		})
	})
}

func TestOldDiskIsDetectedAfterAnEarlierReleasesRebuild(t *testing.T) {
	knownbug.ExpectFailure(t, `FindMissing returned \[\]`, func(t *testing.T) {
		checkOldDiskAfterRebuild(t, func(n *testNode) {
			n.requireError(n.ssd.Attach(n.main).Remove(n.store.getDisks()[0].log.name+rebuildMarkerSuffix), nil)
		})
	})
}

func TestNearlyEmptyRawDiskWithoutLabelAndTableIsNotFormatted(t *testing.T) {
	knownbug.ExpectFailure(t, "the disk is in service, 0 chunks", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.prepareUnlabeledRawDisk(1 << 40)
			n.ssd = device.NewMemoryDisk()
			n.start()
			if status := n.store.GetStatus().Disks[0]; status.State != DiskFailed {
				t.Fatalf("the disk is %s, expected it to be out of service", status)
			}
		})
	})
}
