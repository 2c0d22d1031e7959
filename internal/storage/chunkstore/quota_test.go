package chunkstore

import (
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

func TestOnlyCheckpointsUseTheirQuota(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		const slotCount, quotaCount = 200, 40
		n.diskSize = slotCount*testChunkSize + labelSize
		n.config.GetCheckpointShare = func() float64 { return float64(quotaCount) / slotCount }
		n.start()
		count := 0
		for n.write(count, fullLength, device.CauseSeal) == nil {
			count++
		}
		expectedCount := slotCount*FullPercent/100 - quotaCount
		if percent := n.store.GetStatus().FillPercent; count != expectedCount || percent != FullPercent {
			t.Fatalf("%d seals have filled %d%%, expected %d and %d%%", count, percent, expectedCount, FullPercent)
		}
		for n.write(count, fullLength, device.CausePressure) == nil {
			count++
		}
		expectedPercent, data := n.store.GetStatus().FillPercent, makeData(0, fullLength)
		for number := range quotaCount {
			id := makeID(CheckpointPartFlag | number)
			_, err := n.client.Write(testAddress, id, [][]byte{data}, wire.Checksum(data), device.CausePurge)
			n.requireError(err, nil)
		}
		if percent := n.store.GetStatus().FillPercent; percent != expectedPercent {
			t.Errorf("FillPercent is %d after the checkpoints, expected %d as before", percent, expectedPercent)
		}
	})
}
