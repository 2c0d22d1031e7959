package chunkstore

import (
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
)

func TestKnownBugRebuildOfARawDeviceDiscardsAHeaderlessChunkInsideFreeSpace(t *testing.T) {
	knownbug.ExpectFailure(t, "the rebuild has discarded", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			const number = 40
			n.useBlockDevices()
			n.config.IsClusterRedundant = func() bool { return false }
			n.start()
			n.writeRange(0, number+1)
			n.requireError(n.client.Free(testAddress, makeIDs(0, number)), nil)
			n.sleep(2 * discardDelay)
			expected := len(n.capacityDisks[0].FindBytes(getMarker(number)))
			n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(number), HeaderSize)
			n.ssd = device.NewMemoryDisk()
			n.restart()
			n.sleep(2 * retentionCheckInterval)
			n.writeRange(100, 101+number)
			if count := len(n.capacityDisks[0].FindBytes(getMarker(number))); count != expected {
				t.Fatalf("the rebuild has discarded %d of %d pieces of the chunk's data", expected-count, expected)
			}
		})
	})
}
