package chunkstore

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func (n *testNode) requireReadableStart(number int) {
	n.t.Helper()
	data, err := n.client.Read(testAddress, Extent{Chunk: makeID(number), Length: 1000}, PriorityInteractive, device.CauseRead)
	if err != nil || !bytes.Equal(data, makeData(number, 1000)) {
		n.t.Fatalf("the intact start of chunk %d gave %d bytes and error %v", number, len(data), err)
	}
}

func TestCorruptChunkIsKeptUntilItIsFreed(t *testing.T) {
	// The completion record of the last chunk is not durable, so a restart verifies it.
	for _, number := range []int{0, 2} {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 3)
			n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(number)+5000, 1)
			n.restart()
			_, err := n.client.ReadVerified(testAddress, makeID(number), PriorityBulk, device.CauseRead)
			n.requireError(err, ErrMissing)
			for range 2 {
				n.sleep(time.Minute)
				n.requireMissingCount(makeIDs(0, 3), 1)
				n.requireReadableStart(number)
				n.restart()
			}
			n.requireError(n.store.revokeChunks(makeIDs(number, number+1)), nil)
			n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
			n.requireErased(number)
			n.writeRange(number, number+1)
			n.requireMissingCount(makeIDs(0, 3), 0)
		})
	}
}

func TestOneDestroyedHeaderDoesNotCostTheChunksData(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(1), HeaderSize)
		n.restart()
		n.sleep(time.Minute)
		n.requireMissingCount(makeIDs(0, 3), 1)
		n.requireReadableStart(1)
	})
}

func TestRepeatedWriteReplacesACorruptChunk(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 1)
		n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(0)+5000, 1)
		n.writeRange(0, 1)
		n.requireMissingCount(makeIDs(0, 1), 0)
		n.requireChunk(0, fullLength)
	})
}

func TestRebuildCorrectsAnyOneByteOfAHeader(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, HeaderSize)
		for number := range HeaderSize {
			n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(number)+int64(number), 1)
		}
		n.ssd = device.NewMemoryDisk()
		n.restart()
		n.sleep(time.Minute)
		for number := range HeaderSize {
			n.requireChunk(number, fullLength)
		}
	})
}

func TestDamagedLabelNeverLeadsToAFormat(t *testing.T) {
	for name, test := range map[string]struct {
		offset, length           int64
		isSSDLost, isOfOtherNode bool
		isRecovered              bool
	}{
		"whole block":          {length: labelSize, isRecovered: true},
		"field and SSD":        {offset: 10, length: 1, isSSDLost: true, isRecovered: true},
		"checksum and SSD":     {offset: labelSize - 1, length: 1, isSSDLost: true, isRecovered: true},
		"whole block and SSD":  {length: labelSize, isSSDLost: true},
		"disk of another node": {offset: 2000, length: 1, isSSDLost: true, isOfOtherNode: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 1, func(n *testNode) {
				n.start()
				n.writeRange(0, 3)
				n.crash()
				n.capacityDisks[0].CorruptBytes(testFileName, test.offset, test.length)
				if test.isSSDLost {
					n.ssd = device.NewMemoryDisk()
				}
				if test.isOfOtherNode {
					n.config.NodeID++
				}
				allocatedSize := n.capacityDisks[0].GetAllocatedSize()
				n.start()
				n.sleep(time.Minute)
				if size := n.capacityDisks[0].GetAllocatedSize(); size != allocatedSize {
					t.Fatalf("the disk has %d allocated bytes, expected %d", size, allocatedSize)
				}
				if test.isRecovered {
					n.requireChunk(2, fullLength)
					_, err := ReadLabel(n.openChunkFile())
					n.requireError(err, nil)
				} else if status := n.store.GetStatus().Disks[0]; !strings.Contains(status.Error, "label is damaged") {
					t.Fatalf("the disk is %s, expected it to be out of service", status)
				}
			})
		})
	}
}
