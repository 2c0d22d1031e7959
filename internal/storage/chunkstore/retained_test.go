package chunkstore

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// rebuildWithoutHeader requires that the data of one of three chunks outlasts the loss of its header and of the table.
func (n *testNode) rebuildWithoutHeader(number int, isRedundant *bool) {
	n.config.IsClusterRedundant = func() bool { return *isRedundant }
	n.start()
	n.writeRange(0, 3)
	expected := len(n.capacityDisks[0].FindBytes(getMarker(number)))
	n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(number), HeaderSize)
	n.ssd = device.NewMemoryDisk()
	for index := range 2 {
		n.restart()
		n.writeRange(10+index, 11+index)
		n.sleep(2 * retentionCheckInterval)
		if count := len(n.capacityDisks[0].FindBytes(getMarker(number))); count != expected {
			n.t.Fatalf("the rebuild has discarded %d of %d pieces of the chunk's data, although no shard has replaced the chunk", expected-count, expected)
		}
	}
}

func TestRebuildKeepsTheDataOfAChunkWithADestroyedHeader(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		isRedundant := false
		n.rebuildWithoutHeader(1, &isRedundant)
		isRedundant = true
		n.sleep(2 * retentionCheckInterval)
		n.requireNoLeak()
	})
}

func TestRebuildOfARawDeviceKeepsAHeaderlessChunkNextToFreeSpace(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.useBlockDevices()
		n.rebuildWithoutHeader(2, new(bool))
	})
}

func TestEraseReachesTheDataThatARebuildHasKept(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.useBlockDevices()
		n.rebuildWithoutHeader(1, new(bool))
		n.requireError(n.client.Erase(testAddress, clustermap.ControlShard), nil)
		n.requireErased(1)
	})
}
