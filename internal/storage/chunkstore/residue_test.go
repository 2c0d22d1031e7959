package chunkstore

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func (n *testNode) requireErased(numbers ...int) {
	n.t.Helper()
	for _, number := range numbers {
		for _, drive := range n.capacityDisks {
			if len(drive.FindBytes(getMarker(number))) > 0 {
				n.t.Fatalf("erased chunk %d is still on a disk", number)
			}
		}
	}
}

func TestBlockDeviceIsZeroedOnlyByAnErase(t *testing.T) {
	const chunkCount, shortLength = 40, 3*device.BlockSize - HeaderSize
	for name, interrupt := range map[string]func(n *testNode){
		"none":    func(*testNode) {},
		"restart": func(n *testNode) { n.restart() },
		"checkpoint": func(n *testNode) {
			n.store.getDisks()[0].log.needsTableSnapshot = true
			n.writeRange(999, 1000)
			n.restart()
		},
		"upgrade":    func(n *testNode) { n.level = clustermap.Level2; n.sleep(2 * upgradeCheckInterval) },
		"lost table": func(n *testNode) { n.crash(); n.ssd = device.NewMemoryDisk(); n.start() },
	} {
		runSimulation(t, 1, 1, func(n *testNode) {
			drive := n.capacityDisks[0]
			n.level = clustermap.Level1
			n.useBlockDevices()
			n.start()
			n.writeRange(0, chunkCount)
			n.requireError(n.client.Free(testAddress, makeIDs(0, chunkCount)), nil)
			n.sleep(2 * discardDelay)
			// Each of these chunks ends inside a unit of an old one.
			for number := chunkCount; number < 2*chunkCount; number++ {
				n.requireError(n.write(number, shortLength, device.CauseSeal), nil)
			}
			if zeroed := drive.GetCounters().Written[device.CauseDiscard]; zeroed != chunkCount*device.BlockSize {
				t.Fatalf("%d bytes were zeroed, expected one block for each of %d chunks", zeroed, chunkCount)
			}
			interrupt(n)
			n.requireMissingCount(makeIDs(0, 2*chunkCount), chunkCount)

			n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
			for number := range chunkCount {
				n.requireErased(number)
				n.requireChunk(chunkCount+number, shortLength)
			}
			n.writeRange(1000, 1001)
			n.restart()
			before := drive.GetCounters().Written[device.CauseDiscard]
			n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
			if zeroed := drive.GetCounters().Written[device.CauseDiscard] - before; zeroed > 0 {
				t.Errorf("%s: a second erase has zeroed %d bytes", name, zeroed)
			}
		})
	}
}

func TestFormatOfAUsedBlockDeviceLeavesItsDataToAnErase(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.useBlockDevices()
		n.start()
		n.writeRange(0, 3)
		// Without any header, the data is that of another program.
		for _, offset := range []int64{0, n.findOffset(0), n.findOffset(1), n.findOffset(2)} {
			n.capacityDisks[0].CorruptBytes(testFileName, offset, HeaderSize)
		}
		n.restart()
		n.requireMissingCount(makeIDs(0, 3), 3)
		if zeroed := n.capacityDisks[0].GetCounters().Written[device.CauseDiscard]; zeroed > 0 {
			t.Errorf("the format has zeroed %d bytes", zeroed)
		}
		n.restart()
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.requireErased(0, 1, 2)
	})
}

// A table snapshot has no record of the sequences of freed slots, which may include the first with a tail.
func TestEraseCoversTailsAfterSequencesRestart(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.level = clustermap.Level1
		n.useBlockDevices()
		n.start()
		n.writeRange(0, 10)
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.writeRange(10, 11)
		n.store.getDisks()[0].log.needsTableSnapshot = true
		n.requireError(n.client.Free(testAddress, makeIDs(0, 11)), nil)
		n.restart()
		n.sleep(2 * discardDelay)
		n.requireError(n.write(11, 3*device.BlockSize-HeaderSize, device.CauseSeal), nil)
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.requireErased(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	})
}

func TestEraseCoversAnOldCopyOfABlockDevice(t *testing.T) {
	for _, level := range []clustermap.Level{clustermap.Level1, clustermap.Level2} {
		runSimulation(t, 1, 1, func(n *testNode) {
			const shortLength = 3*device.BlockSize - HeaderSize
			n.level = level
			n.useBlockDevices()
			n.start()
			n.writeRange(0, 3)
			n.requireError(n.client.Free(testAddress, makeIDs(0, 2)), nil)
			n.sleep(2 * discardDelay)
			n.requireError(n.write(3, shortLength, device.CauseSeal), nil)
			oldCopy := n.capacityDisks[0].Clone()
			n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
			n.capacityDisks[0] = oldCopy
			n.restart()
			n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
			n.requireErased(0, 1)
			n.requireChunk(2, fullLength)
			n.requireChunk(3, shortLength)
		})
	}
}

func TestEraseCoversAnOldCopyOfAFileWithManyHoles(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		const erasedNumber = 2*maxHoleCheckCount + 100
		n.diskSize = 64 << 20
		n.start()
		var freedIDs []ChunkID
		for number := range erasedNumber + 100 {
			n.requireError(n.write(number, device.BlockSize-HeaderSize, device.CauseSeal), nil)
			if number%2 == 0 && number < erasedNumber {
				freedIDs = append(freedIDs, makeID(number))
			}
		}
		n.requireError(n.client.Free(testAddress, freedIDs), nil)
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		oldCopy := n.capacityDisks[0].Clone()
		n.requireError(n.client.Free(testAddress, []ChunkID{makeID(erasedNumber)}), nil)
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		// A later free commits the record of that discard, which would otherwise be repeated after the restart.
		n.requireError(n.client.Free(testAddress, []ChunkID{makeID(erasedNumber + 10)}), nil)
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.capacityDisks[0] = oldCopy
		n.restart()
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.requireErased(erasedNumber)
		n.requireChunk(erasedNumber-1, device.BlockSize-HeaderSize)
		n.requireChunk(erasedNumber+1, device.BlockSize-HeaderSize)
	})
}
