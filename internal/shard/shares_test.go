package shard_test

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// runAfterSplits seals flat keys in one shard, and then splits it until every segment has many holders.
func runAfterSplits(t *testing.T, scenario func(m *model, before *status.Status)) {
	const tileCount, minShardCount = 6000, 8
	splitTileCount := int64(2 * tileCount)
	configure := func(config *node.Config) { config.SplitTileCount = splitTileCount }
	runModel(t, simcluster.Options{NodeCount: 12, ShardCount: 1, Configure: configure}, func(m *model) {
		m.put(m.newFlatTiles(tileCount)...)
		m.Sleep(time.Second)
		unsplit := m.verify()
		splitTileCount = tileCount/minShardCount + 50
		m.restartAll()
		m.waitForShardCount(minShardCount)
		m.Sleep(5 * time.Second)
		split := m.verify()
		checkpointBytes := split.CapacityBytesWritten["checkpoint"] - unsplit.CapacityBytesWritten["checkpoint"]
		if difference := split.CompactionBudgetBytes + checkpointBytes - unsplit.CompactionBudgetBytes; max(difference, -difference) > unsplit.CompactionBudgetBytes/100 {
			m.Fatalf("splits changed the budget from %d to %d bytes", unsplit.CompactionBudgetBytes, split.CompactionBudgetBytes)
		}
		scenario(m, split)
	})
}

func (m *model) waitForDeadBytes(maxDeadBytes int64) {
	m.T.Helper()
	m.WaitForStatus("the dead space to be reclaimed", m.GetStatus().Settings.ReclaimTime, func(current *status.Status) bool {
		return current.DeadBytes <= maxDeadBytes
	})
	if current := m.verify(); current.CapacityAmplification > 2 {
		m.Fatalf("amplification is %.2fx: %v were written for %d bytes", current.CapacityAmplification, current.CapacityBytesWritten, current.LogicalBytesWritten)
	}
}

func TestSharedSegmentsAreReclaimedIfOneHolderKeepsItsTiles(t *testing.T) {
	for name, keptEighth := range map[string]int{"owner": 0, "middle child": 4, "last child": 7} {
		t.Run(name, func(t *testing.T) {
			runAfterSplits(t, func(m *model, _ *status.Status) {
				keys := m.listKeys("")
				m.deleteKeys(slices.Delete(keys, keptEighth*len(keys)/8, (keptEighth+1)*len(keys)/8))
				m.restartAll()
				m.waitForDeadBytes(0)
			})
		})
	}
}

func TestChildrenOfASplitCanPayForAWave(t *testing.T) {
	runAfterSplits(t, func(m *model, before *status.Status) {
		m.deleteKeys(m.chooseKeys(0.55))
		m.waitForDeadBytes(before.LiveBytes / 20)
	})
}

func TestSplitDoesNotSealTilesTwice(t *testing.T) {
	const tileCount, stripeBytes = 8000, 8 * 64 << 10
	configure := func(config *node.Config) { config.SplitTileCount = tileCount }
	runModel(t, simcluster.Options{NodeCount: 12, ShardCount: 1, Configure: configure}, func(m *model) {
		m.put(m.newFlatTiles(tileCount)...)
		for _, machine := range m.Machines {
			machine.SSD.InjectDelay(20 * time.Millisecond)
		}
		for m.GetStatus().ShardCount < 2 {
			tiles := m.newFlatTiles(300)
			m.recordPuts(tiles, m.client.PutBatch(background, simcluster.Bucket, tiles))
		}
		m.Sleep(5 * time.Second)
		current := m.verify()
		if excess := current.LogicalBytesSealed + current.StagedBytes - current.LogicalBytesWritten; excess > stripeBytes {
			m.Fatalf("%d bytes were sealed twice, expected at most the stripe that was in flight", excess)
		}
	})
}
