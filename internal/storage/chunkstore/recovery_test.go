package chunkstore

import (
	"errors"
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
)

func (n *testNode) openChunkFile() device.File {
	file, err := n.capacityDisks[0].Attach(n.main).Open(testFileName)
	n.requireError(err, nil)
	return file
}

func TestRestartReadsOnlyASpotCheck(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.diskSize = 1 << 30
		n.start()
		const chunkCount = 600 // more than two table snapshots
		n.writeRange(0, chunkCount)
		if written := n.ssd.GetCounters().Written[device.CauseMetadata]; written > chunkCount*(device.BlockSize+100) {
			t.Fatalf("wrote %d metadata bytes for %d chunks", written, chunkCount)
		}
		n.restart()
		n.requireMissingCount(makeIDs(0, chunkCount), 0)
		if read := n.capacityDisks[0].GetCounters().Read[device.CauseMetadata]; read > testChunkSize+20*device.BlockSize {
			t.Fatalf("restart read %d bytes, expected one chunk and a few headers", read)
		}
	})
}

func TestUnusableTableIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct {
		damage       func(n *testNode, oldSSD, oldHDD *device.MemoryDisk, tableName string)
		missingCount int
	}{
		"wiped":   {damage: func(n *testNode, _, _ *device.MemoryDisk, _ string) { n.ssd = device.NewMemoryDisk() }},
		"old SSD": {damage: func(n *testNode, oldSSD, _ *device.MemoryDisk, _ string) { n.ssd = oldSSD }},
		"old HDD": {damage: func(n *testNode, _, oldHDD *device.MemoryDisk, _ string) { n.capacityDisks[0] = oldHDD }, missingCount: 20},
		"log": {damage: func(n *testNode, _, _ *device.MemoryDisk, name string) {
			n.ssd.CorruptBytes(name+".log", 3*device.BlockSize+10, 1)
		}},
		"stray data": {damage: func(n *testNode, _, _ *device.MemoryDisk, _ string) {
			label := &n.store.getDisks()[0].label
			n.capacityDisks[0].CorruptBytes(testFileName, getBlockOffset(label.getBlockCount()-4), 1)
		}},
		"checkpoint": {damage: func(n *testNode, _, _ *device.MemoryDisk, name string) { n.ssd.CorruptBytes(name+".checkpoint", 8, 1) }},
		"label": {damage: func(n *testNode, _, _ *device.MemoryDisk, _ string) {
			n.capacityDisks[0].CorruptBytes(testFileName, 0, 64)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, 1, func(n *testNode) {
				n.start()
				n.writeRange(0, 20)
				oldSSD, oldHDD := n.ssd.Clone(), n.capacityDisks[0].Clone()
				n.writeRange(20, 40)
				n.crash()
				test.damage(n, oldSSD, oldHDD, n.store.getDisks()[0].log.name)
				n.start()
				n.requireMissingCount(makeIDs(0, 40), test.missingCount)
				n.writeRange(40, 50)
				n.restart()
				for number := range 40 - test.missingCount {
					n.requireChunk(number, fullLength)
				}
				n.requireNoLeak()
			})
		})
	}
}

func TestRebuildSkipsHolesAndCopiedHeaders(t *testing.T) {
	checkRebuildReads(t, 2*testChunkSize+10*device.BlockSize)
}

// Any block of the chunk without a header could start a slot, and the reads double.
func TestKnownBugRebuildReadsAChunkWithoutAHeader(t *testing.T) {
	knownbug.ExpectFailure(t, "the rebuild read", func(t *testing.T) { checkRebuildReads(t, 30*device.BlockSize) })
}

func checkRebuildReads(t *testing.T, maxReadBytes int64) {
	runSimulation(t, 3, 1, func(n *testNode) {
		n.diskSize = 16 << 30
		n.start()
		n.writeRange(0, 1)
		header := make([]byte, HeaderSize)
		n.requireError(n.openChunkFile().ReadAt(header, n.findOffset(0), device.CauseRead), nil)
		data := make([]byte, 0, fullLength)
		for len(data) < fullLength {
			data = append(data, header...)
		}
		_, err := n.client.Write(testAddress, makeID(1), [][]byte{data}, wire.Checksum(data), device.CauseSeal)
		n.requireError(err, nil)
		n.writeRange(2, 3)
		n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(1), 2) // one byte would be corrected
		n.ssd = device.NewMemoryDisk()
		n.restart()
		if read := n.capacityDisks[0].GetCounters().Read[device.CauseMetadata]; read > maxReadBytes {
			t.Fatalf("the rebuild read %d bytes", read)
		}
		_, headers, err := ListChunks(n.openChunkFile())
		if err != nil || len(headers) != 2 || headers[0].ID != makeID(0) || headers[1].ID != makeID(2) {
			t.Fatalf("ListChunks returned %v and error %v, expected chunks 0 and 2", headers, err)
		}
		n.requireChunk(2, fullLength)
		n.requireNoLeak()
	})
}

func TestForeignAndNewerDisksAreRefused(t *testing.T) {
	runSimulation(t, 4, 1, func(n *testNode) {
		n.requireError(n.open(false), nil)
		if status := n.store.GetStatus(); status.FillPercent != 100 || n.capacityDisks[0].GetAllocatedSize() > 0 {
			t.Fatalf("status is %+v, expected an unformatted disk out of service", status)
		}
		n.restart()
		n.crash()
		n.config.NodeID++
		n.requireError(n.open(true), ErrIncompatible)
		n.config.NodeID--
		file, err := n.capacityDisks[0].Attach(n.world.NewProcess()).Open(testFileName)
		n.requireError(err, nil)
		block := device.AllocateBuffer(labelSize)
		n.requireError(file.ReadAt(block, 0, device.CauseMetadata), nil)
		block[0] = blockVersion + 1
		if _, err := decodeLabel(block); !errors.Is(err, ErrNoLabel) {
			t.Fatalf("a label with a corrupt version gave %v, expected ErrNoLabel", err)
		}
		appendChecksum(block)
		n.requireError(file.WriteAt(block, 0, device.CauseMetadata), nil)
		n.requireError(n.open(true), ErrIncompatible)
	})
}
