package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// Slow capacity disks keep the journals under pressure, so the parent seals throughout the split.
func TestSplitUnderASealBacklogNeedsOneAttempt(t *testing.T) {
	t.Parallel()
	const splitTileCount = 1500
	configure := func(config *node.Config) {
		config.SplitTileCount, config.JournalCapacity, config.JournalExtentSize = splitTileCount, 8<<20, 64<<10
	}
	runSeeds(t, 1, 2, func(t *testing.T, seed uint64) {
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 15, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 16 << 10}, Configure: configure}, func(r *trial) {
			r.Network.SetBaseLatency(5 * time.Millisecond)
			for _, machine := range r.Machines {
				machine.CapacityDisks[0].InjectDelay(100 * time.Millisecond)
			}
			runLoad := func() {
				for len(r.findNewestMap().Shards) == 1 && r.World.Now() < 8*time.Second {
					tiles := make([]client.Tile, 20)
					for index := range tiles {
						tiles[index] = r.newTile(fmt.Sprintf("flat/k%x", r.random.Uint64()), 4000)
					}
					_ = r.observer.putTiles(background, tiles...) // A full journal refuses some.
				}
			}
			r.runParallel(runLoad, runLoad, runLoad, runLoad)
			if count := r.coverage["background job failed and will be retried: split"]; count > 0 || len(r.findNewestMap().Shards) == 1 {
				r.Fatalf("%d attempts have failed, and there are %d shards", count, len(r.findNewestMap().Shards))
			}
		})
	})
}
