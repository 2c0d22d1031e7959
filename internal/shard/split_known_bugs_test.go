package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
)

func TestKnownBugShardBoundaryKeepsAPurgedName(t *testing.T) {
	knownbug.ExpectFailure(t, "has the name of the purged directory", func(t *testing.T) {
		configure := func(config *node.Config) { config.SplitTileCount = 200 }
		runModel(t, simcluster.Options{ShardCount: 1, Configure: configure}, func(m *model) {
			m.put(m.newFlatTiles(300)...)
			m.waitForShardCount(2)
			m.deletePrefix("tiles/")
			_, err := m.client.Purge(background, simcluster.Bucket, "tiles/")
			m.Require(err)
			for _, shard := range m.getMap().Shards {
				if strings.Contains(string(shard.Range.Start), "tiles/") {
					m.Fatalf("the boundary %q has the name of the purged directory", shard.Range.Start)
				}
			}
		})
	})
}

// With four of five nodes nothing is sealed, so the journals fill up.
func TestKnownBugSplitStaysPendingOnFullJournals(t *testing.T) {
	knownbug.ExpectFailure(t, "the split is still pending", func(t *testing.T) {
		configure := func(config *node.Config) {
			config.SplitTileCount, config.JournalCapacity, config.JournalExtentSize = 150, 4<<20, 32<<10 // The journals take 189 whole copies.
		}
		runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(m *model) {
			m.Machines[4].Kill()
			var err error
			for index := 0; err == nil; index++ {
				_, err = m.client.Put(background, simcluster.Bucket, m.newTile(fmt.Sprint("tiles/", index), 12<<10))
			}
			m.Sleep(time.Minute)
			if current := m.getMap(); len(current.PendingShards) > 0 {
				m.Fatalf("the split is still pending after a minute")
			} else if len(current.Shards) == 1 {
				m.Fatalf("no split has started at %d tiles", m.GetStatus().TileCount)
			}
		})
	})
}
