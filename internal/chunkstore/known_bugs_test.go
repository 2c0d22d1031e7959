package chunkstore

import (
	"testing"

	"stripeseal/internal/device"
	"stripeseal/internal/knownbug"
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
