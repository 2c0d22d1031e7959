package chunkstore

import (
	"testing"

	"stripeseal/internal/storage/device"
)

// A header has only the low 32 bits of its block's number, which wrap at 17.6 TB.
func TestChunksAtTheEndOfADiskOf30TBSurviveEveryWayToFindThem(t *testing.T) {
	const diskSize, firstOffset, chunkCount = 30e12 / device.BlockSize * device.BlockSize, 28e12, 10
	runSimulation(t, 1, 1, func(n *testNode) {
		n.diskSize, n.config.MaxChunkSize, n.config.HasLevel3 = diskSize, defaultMaxChunkSize, func() bool { return true }
		n.start()
		n.sleep(2 * copyCheckInterval)
		n.store.getDisks()[0].table.allocator.clean.removeRun(blockRun{count: countBlocks(firstOffset)})
		n.writeRange(0, chunkCount)
		if capacity := n.store.GetStatus().CapacityBytes; n.findOffset(0) < firstOffset || capacity < diskSize*0.999 {
			t.Fatalf("the first chunk is at %d, and the capacity is %d bytes", n.findOffset(0), capacity)
		}
		loseCopy := func() {
			n.requireError(n.store.getDisks()[0].dropTableCopy(), nil)
			n.loseSSD()
		}
		for _, interrupt := range []func(){n.restart, func() { n.loseSSD() }, loseCopy} {
			interrupt()
			for number := range chunkCount {
				n.requireChunk(number, fullLength)
			}
		}
	})
}
