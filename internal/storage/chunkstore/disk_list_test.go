package chunkstore

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

func (n *testNode) reload() {
	n.t.Helper()
	n.requireError(n.store.SetDisks(n.listDiskConfigs(true)), nil)
}

// A chunk is always found, whichever disks are added, draining or removed meanwhile.
func TestChunksAreReadableDuringDiskChanges(t *testing.T) {
	const chunkCount, length = 6, 100
	for seed := range uint64(10) {
		runSimulation(t, seed, 2, func(n *testNode) {
			n.start()
			for number := range chunkCount {
				n.requireError(n.write(number, length, device.CauseSeal), nil)
			}
			epoch, isStopped := n.store.GetStatus().StorageEpoch, false
			for range 4 {
				n.main.Go(func() {
					for !isStopped {
						number := n.world.Rand.IntN(chunkCount)
						data, err := n.client.Read(testAddress, Extent{Chunk: makeID(number), Length: length}, PriorityInteractive, device.CauseRead)
						if err != nil || !bytes.Equal(data, makeData(number, length)) {
							t.Fatalf("seed %d: chunk %d has %d wrong bytes, or error %v", seed, number, len(data), err)
						}
					}
				})
			}
			for range 20 {
				n.drainingDisk = n.capacityDisks[n.world.Rand.IntN(2)]
				n.reload()
				n.sleep(time.Duration(n.world.Rand.IntN(5000)) * time.Microsecond)
			}
			if n.store.GetStatus().StorageEpoch != epoch {
				t.Fatalf("seed %d: a drain has changed the storage epoch", seed)
			}
			n.capacityDisks, n.drainingDisk = append(n.capacityDisks, device.NewMemoryDisk()), n.capacityDisks[0]
			for n.reload(); !n.store.GetStatus().Disks[0].IsDrained(); {
				n.sleep(time.Millisecond)
			}
			n.requireError(n.store.SetDisks(n.listDiskConfigs(true)[1:]), nil)
			n.sleep(10 * time.Millisecond)
			isStopped = true
			n.sleep(time.Second)
			if names, err := n.ssd.Attach(n.main).List(tableFilePrefix); err != nil || len(names) != 4 {
				t.Fatalf("seed %d: the SSD has the files %v and error %v, expected two for each of two disks", seed, names, err)
			}
			n.crash()
			n.capacityDisks = n.capacityDisks[1:]
			n.start()
			n.requireMissingCount(makeIDs(0, chunkCount), 0)
			n.requireNoLeak()
		})
	}
}

func TestRefusedDiskChangeHasNoEffect(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.crash()
		foreign := n.capacityDisks[0]
		n.capacityDisks, n.config.NodeID = []*device.MemoryDisk{device.NewMemoryDisk(), device.NewMemoryDisk()}, 8
		n.start()
		n.writeRange(0, 10)
		before, blank := n.store.GetStatus(), device.NewMemoryDisk()
		newConfig := func(path string, disk *device.MemoryDisk, size int64, mayFormat bool) DiskConfig {
			return DiskConfig{Disk: disk.Attach(n.process), FileName: testFileName, Path: path, Size: size, MayFormat: mayFormat}
		}
		n.drainingDisk = n.capacityDisks[0]
		listed, aliased := append(n.listDiskConfigs(true), newConfig("blank", blank, n.diskSize, true)), device.NewMemoryDisk()
		listed = slices.Clip(listed)
		for _, test := range []struct {
			configs       []DiskConfig
			expectedError string
		}{
			{listed[1:], "0 is in service with 5 chunks"},
			{append(listed, newConfig("new", device.NewMemoryDisk(), n.diskSize, false)), "new: formatting is not allowed"},
			{append(listed, newConfig("new", device.NewMemoryDisk(), testChunkSize, true)), "cannot hold two chunks"},
			{append(listed, newConfig("new", foreign, n.diskSize, true)), "belongs to node 7"},
			{append(listed, newConfig("new", n.capacityDisks[1].Clone(), n.diskSize, true)), "1 has the same ID"},
			{append(listed[:2:2], newConfig("a", aliased, n.diskSize, true), newConfig("b", aliased, n.diskSize, true)), "leads to the same file"},
		} {
			if err := n.store.SetDisks(test.configs); err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error is %v, expected one with %q", err, test.expectedError)
			}
			n.sleep(time.Second)
			if after := n.store.GetStatus(); !slices.Equal(after.Disks, before.Disks) || after.StorageEpoch != before.StorageEpoch || blank.GetAllocatedSize() != 0 {
				t.Fatalf("after %q, the status is %+v and the blank disk has %d bytes", test.expectedError, after, blank.GetAllocatedSize())
			}
		}
		n.requireError(n.store.SetDisks(listed), nil)
	})
}

func TestDiskReturnsWithItsChunks(t *testing.T) {
	for name, takeOut := range map[string]func(n *testNode){
		"failed": func(n *testNode) {
			n.capacityDisks[0].InjectError(device.OperationSync, io.ErrUnexpectedEOF)
			n.writeRange(20, 24)
			// A disk that still fails does not prevent other changes.
			n.reload()
			n.capacityDisks[0].ClearFaults()
		},
		"offline": func(n *testNode) {
			configs := n.listDiskConfigs(true)
			configs[0].IsOffline = true
			n.requireError(n.store.SetDisks(configs), nil)
			n.writeRange(20, 24)
		},
	} {
		runSimulation(t, 2, 2, func(n *testNode) {
			n.start()
			n.writeRange(0, 20)
			takeOut(n)
			n.requireMissingCount(makeIDs(0, 24), 10)
			epoch, counters := n.store.GetStatus().StorageEpoch, n.capacityDisks[0].GetCounters()
			if n.sleep(time.Hour); n.capacityDisks[0].GetCounters() != counters {
				t.Errorf("the %s disk is still used", name)
			}
			if n.reload(); n.store.GetStatus().StorageEpoch == epoch {
				t.Errorf("the return of the %s disk has not changed the storage epoch", name)
			}
			n.requireMissingCount(makeIDs(0, 24), 0)
			n.sleep(2 * orphanDelay)
			n.requireNoLeak()
		})
	}
}

func TestReplacedDiskIsFormattedOnlyIfAllowed(t *testing.T) {
	runSimulation(t, 3, 2, func(n *testNode) {
		n.start()
		n.writeRange(0, 20)
		n.capacityDisks[0] = device.NewMemoryDisk()
		n.requireError(n.store.SetDisks(n.listDiskConfigs(false)), nil)
		if disk := n.store.GetStatus().Disks[0]; !strings.Contains(disk.Error, "formatting is not allowed") || n.capacityDisks[0].GetAllocatedSize() != 0 {
			t.Fatalf("the new disk is %v with %d bytes, expected it to be untouched", disk, n.capacityDisks[0].GetAllocatedSize())
		}
		n.reload()
		n.requireMissingCount(makeIDs(0, 20), 10)
		n.writeRange(20, 25)
		if disk := n.store.GetStatus().Disks[0]; disk.ChunkCount != 5 {
			t.Fatalf("the new disk is %v, expected 5 chunks", disk)
		}
	})
}

func TestBitRotAfterAFormatFailsOnlyThatDisk(t *testing.T) {
	runSimulation(t, 4, 2, func(n *testNode) {
		n.start()
		n.capacityDisks[0] = device.NewMemoryDisk()
		configs := n.listDiskConfigs(true)
		configs[0].Disk = n.capacityDisks[0].AttachObserved(n.process, func(device.Operation) { n.capacityDisks[0].CorruptBytes(testFileName, 0, 1) })
		n.requireError(n.store.SetDisks(configs), nil)
		if disks := n.store.GetStatus().Disks; disks[0].Error != ErrNoLabel.Error() || disks[1].State != DiskOK {
			t.Fatalf("the disks are %v, expected the first to lack its label", disks)
		}
	})
}
