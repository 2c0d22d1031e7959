package chunkstore

import (
	"bytes"
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

const fillerLength = 7*device.BlockSize - HeaderSize

// fragmentDisks leaves half of the disks free, in runs that are too short for most chunks.
func (n *testNode) fragmentDisks() {
	const first = 1 << 20
	var ids []ChunkID
	for number := range n.fill(first, fillerLength, device.CauseCheckpoint) - first {
		if _, entry := n.store.findChunk(makeID(first + number)); entry.block/countStoredBlocks(fillerLength)%2 == 0 {
			ids = append(ids, entry.getID())
		}
	}
	n.requireError(n.client.Free(testAddress, ids), nil)
	n.sleep(2 * discardDelay)
}

// writeSplit stores distinct bytes at each offset, and returns them and their runs.
func (n *testNode) writeSplit(number int, cause device.Cause) ([]byte, []blockRun) {
	data := make([]byte, fullLength)
	for index := range data {
		data[index] = byte(n.world.Rand.Uint32())
	}
	_, err := n.client.Write(testAddress, makeID(number), [][]byte{data}, wire.Checksum(data), cause)
	n.requireError(err, nil)
	disk, entry := n.store.findChunk(makeID(number))
	if !entry.isSplit {
		n.t.Fatalf("chunk %d is not split", number)
	}
	return data, disk.getRuns(entry)
}

func TestSplitChunkIsReadAndRecoveredFromHeaders(t *testing.T) {
	for _, isBlockDevice := range []bool{false, true} {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.diskSize = 4 << 20
			if isBlockDevice {
				n.useBlockDevices()
			}
			n.start()
			n.fragmentDisks()
			data, _ := n.writeSplit(0, device.CauseRepair)
			_, damagedRuns := n.writeSplit(1, device.CauseSeal)
			n.capacityDisks[0].CorruptBytes(testFileName, getBlockOffset(damagedRuns[2].first)+1000, 1)
			for _, isSSDLost := range []bool{false, true, false} {
				n.crash()
				if isSSDLost {
					n.ssd = device.NewMemoryDisk()
				}
				n.start()
				for range 100 {
					offset := n.world.Rand.IntN(len(data))
					length := n.world.Rand.IntN(len(data) - offset + 1)
					read, err := n.client.Read(testAddress, Extent{Chunk: makeID(0), Offset: offset, Length: length}, PriorityInteractive, device.CauseRead)
					if err != nil || !bytes.Equal(read, data[offset:][:length]) {
						t.Fatalf("offset %d and length %d gave wrong bytes or error %v", offset, length, err)
					}
				}
				_, err := n.client.ReadVerified(testAddress, makeID(1), PriorityBulk, device.CauseRead)
				n.requireError(err, ErrMissing)
			}
			file := n.openChunkFile()
			label, chunks, err := ListChunks(file)
			n.requireError(err, nil)
			for _, chunk := range chunks {
				if chunk.IsIntact(file, &label) == (chunk.ID == makeID(1)) {
					t.Errorf("IsIntact is wrong for chunk %v", chunk.ID)
				}
			}
		})
	}
}

func TestUpgradeReleasesRoundingAndGaps(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		const length = 5*device.BlockSize - HeaderSize
		n.level = clustermap.Level1
		n.start()
		end := n.fill(0, length, device.CauseSeal)
		n.restart()
		if label, err := ReadLabel(n.openChunkFile()); err != nil || label.Version != unitVersion {
			t.Fatalf("the label is %+v with error %v, expected version 1 at level 1", label, err)
		}
		n.level = clustermap.Level2
		n.sleep(2 * upgradeCheckInterval)
		largeEnd := n.fill(end, fullLength, device.CauseSeal)
		if storedBytes := n.store.GetStatus().Disks[0].StoredBytes; storedBytes < n.diskSize*93/100 {
			t.Errorf("the disk is full with %d of %d bytes stored", storedBytes, n.diskSize)
		}
		for _, isSSDLost := range []bool{false, true} {
			n.crash()
			if isSSDLost {
				n.ssd = device.NewMemoryDisk()
			}
			n.start()
			for number := range end {
				n.requireChunk(number, length)
			}
			for number := end; number < largeEnd; number++ {
				n.requireChunk(number, fullLength)
			}
			n.requireNoLeak()
		}
	})
}
