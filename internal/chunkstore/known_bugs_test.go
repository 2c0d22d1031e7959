package chunkstore

import (
	"testing"

	"stripeseal/internal/knownbug"
)

func TestRebuildOfARawDeviceKeepsAHeaderlessChunkNextToFreeSpace(t *testing.T) {
	knownbug.ExpectFailure(t, "the rebuild has discarded", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.useBlockDevices()
			n.rebuildWithoutHeader(2, new(bool))
		})
	})
}
