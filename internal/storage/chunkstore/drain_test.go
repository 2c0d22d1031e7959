package chunkstore

import (
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

func TestDiskIsAddedDrainedAndRemoved(t *testing.T) {
	const chunkCount, freedCount = 40, 10
	for seed := range uint64(30) {
		runSimulation(t, seed, 2, func(n *testNode) {
			n.start()
			n.writeRange(0, chunkCount)
			drainingIndex := int(seed % 2)
			n.capacityDisks, n.drainingDisk = append(n.capacityDisks, device.NewMemoryDisk()), n.capacityDisks[drainingIndex]
			for number := range freedCount {
				if number%3 == 0 {
					n.restart()
				}
				n.sleep(time.Duration(n.world.Rand.IntN(2000)) * time.Microsecond)
				n.requireError(n.client.Free(testAddress, makeIDs(number, number+1)), nil)
				n.requireMissingCount(makeIDs(number+1, chunkCount), 0)
			}
			n.writeRange(chunkCount, chunkCount+5)
			n.sleep(time.Minute)
			if status := n.store.GetStatus().Disks[drainingIndex]; status.ChunkCount != 0 {
				t.Fatalf("seed %d: the draining disk has %d chunks, expected 0", seed, status.ChunkCount)
			}
			n.requireNoLeak()
			n.crash()
			n.capacityDisks = []*device.MemoryDisk{n.capacityDisks[1-drainingIndex], n.capacityDisks[2]}
			n.start()
			n.requireMissingCount(makeIDs(0, freedCount), freedCount)
			for number := freedCount; number < chunkCount+5; number++ {
				n.requireChunk(number, fullLength)
			}
		})
	}
}
