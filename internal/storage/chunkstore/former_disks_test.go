package chunkstore

import (
	"testing"

	"stripeseal/internal/storage/device"
)

func TestDiskOfTheSuccessorIsNotRelabeled(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.crash()
		successorDisk := n.capacityDisks[0]
		n.ssd, n.capacityDisks[0] = device.NewMemoryDisk(), device.NewMemoryDisk()
		n.start()
		n.crash()
		formerState := n.ssd.Attach(n.main)
		n.ssd = device.NewMemoryDisk()
		n.requireError(RecordFormerDisks(n.ssd.Attach(n.main), []device.Disk{formerState}, nil), nil)
		n.config.FormerNodeID, n.config.NodeID = n.config.NodeID, n.config.NodeID+1
		n.start()
		n.crash()
		n.capacityDisks = append(n.capacityDisks, successorDisk)
		n.requireError(n.open(false), ErrIncompatible)
	})
}
