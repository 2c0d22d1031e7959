package shard_test

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// With four of five nodes nothing is sealed, so the journals fill up. The split is due at different fill levels.
func TestSplitDoesNotStayPendingOnFullJournals(t *testing.T) {
	for _, splitTileCount := range []int64{100, 120, 140, 160, 180} {
		t.Run(fmt.Sprint(splitTileCount), func(t *testing.T) {
			configure := func(config *node.Config) {
				config.SplitTileCount, config.JournalCapacity, config.JournalExtentSize = splitTileCount, 4<<20, 32<<10
			}
			runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(m *model) {
				m.Machines[4].Kill()
				var err error
				for index := 0; err == nil; index++ {
					_, err = m.client.Put(background, simcluster.Bucket, m.newTile(fmt.Sprint("tiles/", index), 12<<10))
				}
				m.Sleep(time.Minute)
				if len(m.getMap().PendingShards) > 0 {
					m.Fatalf("the split is still pending after a minute")
				}
				m.Machines[4].Start()
				m.waitForShardCount(2)
				_, err = m.client.DeletePrefix(background, simcluster.Bucket, "tiles/", time.Time{})
				m.Require(err)
			})
		})
	}
}

// The child is reserved by hand, as if the other shard had filled the journals during the copy.
func TestKnownBugSplitStaysPendingIfAnotherShardFillsTheJournals(t *testing.T) {
	knownbug.ExpectFailure(t, "the split is still pending", func(t *testing.T) {
		configure := func(config *node.Config) { config.JournalCapacity, config.JournalExtentSize = 4<<20, 32<<10 }
		runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: configure}, func(m *model) {
			m.Machines[4].CapacityDisks[0].InjectHang(true)
			var err error
			for index := 0; err == nil; index++ {
				_, err = m.client.Put(background, simcluster.Bucket, m.newTile(fmt.Sprint("slide-", index, "/0"), 12<<10))
			}
			parent := m.getMap().Shards[0]
			m.Require(m.Machines[0].Node.Agent.ReserveShards(parent.ID, []tile.Range{{Start: "\x20", End: parent.Range.End}}))
			m.Sleep(time.Minute)
			if len(m.getMap().PendingShards) > 0 {
				m.Fatalf("the split is still pending after a minute")
			}
		})
	})
}
