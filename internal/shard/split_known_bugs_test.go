package shard_test

import (
	"strings"
	"testing"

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
