package shard_test

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestCatalogSplitsInTheMiddleBeforeItsSweepHasEnded(t *testing.T) {
	const directoryCount, shardCount = 4000, 8
	configure := func(config *node.Config) { config.SplitTileCount = 1000 }
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: shardCount, Configure: configure}, func(m *model) {
		var tiles []client.Tile
		for index := range directoryCount {
			tiles = append(tiles, client.Tile{Key: fmt.Sprintf("slide-%05d/0", index), Data: []byte("content")})
		}
		m.put(tiles...)
		m.WaitForStatus("a split", 2*time.Minute, func(current *status.Status) bool { return current.ShardCount > shardCount })
		boundary, lowerCount := m.getMap().GetShard(shardCount+1).Range.Start, 0
		for _, source := range tiles {
			if tile.NewCatalogKey(simcluster.Bucket, source.Key) < boundary {
				lowerCount++
			}
		}
		if lowerCount < directoryCount/4 || lowerCount > directoryCount*3/4 {
			m.Fatalf("the first split left %d of %d catalog records below its boundary", lowerCount, directoryCount)
		}
	})
}
