package shard_test

import (
	"slices"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// runPurgeAfterSplit passes check the receipt of the purge of "tiles/", inside which a shard has split.
func runPurgeAfterSplit(t *testing.T, check func(*model, client.PurgeReceipt)) {
	configure := func(config *node.Config) { config.SplitTileCount = 200 }
	runModel(t, simcluster.Options{ShardCount: 1, Configure: configure}, func(m *model) {
		m.put(m.newFlatTiles(300)...)
		m.waitForShardCount(2)
		m.deletePrefix("tiles/")
		result, err := m.client.Purge(background, simcluster.Bucket, "tiles/")
		m.Require(err)
		check(m, result.Receipt)
	})
}

func TestPurgeReceiptNamesTheBoundaryThatKeepsAName(t *testing.T) {
	runPurgeAfterSplit(t, func(m *model, receipt client.PurgeReceipt) {
		if expected := []int{int(m.getMap().Shards[1].ID)}; !slices.Equal(receipt.BoundaryShards, expected) {
			m.Fatalf("BoundaryShards is %v, expected %v", receipt.BoundaryShards, expected)
		}
		other, err := m.client.PurgeName(background, simcluster.Bucket, "tile")
		if m.Require(err); len(other.Receipt.BoundaryShards) > 0 {
			m.Fatalf("BoundaryShards of a shorter name is %v, expected none", other.Receipt.BoundaryShards)
		}
	})
}

func TestKnownBugShardBoundaryKeepsAPurgedName(t *testing.T) {
	knownbug.ExpectFailure(t, "has the name of the purged directory", func(t *testing.T) {
		runPurgeAfterSplit(t, func(m *model, _ client.PurgeReceipt) {
			for _, shard := range m.getMap().Shards {
				if strings.Contains(string(shard.Range.Start), "tiles/") {
					m.Fatalf("the boundary %q has the name of the purged directory", shard.Range.Start)
				}
			}
		})
	})
}
