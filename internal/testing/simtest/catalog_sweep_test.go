package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/simcluster"
)

// countCatalogRecords reads the index of the first voter of each shard.
func (r *trial) countCatalogRecords() (count int) {
	for _, group := range r.Machines[0].Node.Agent.GetMap().Shards {
		store := r.Machines[group.Nodes[0]-1].Store.Clone().Attach(r.Main)
		r.Require(tileindex.New(store, group.ID).Read(group.Range, func(index *tileindex.Reader) {
			for isValid := index.Seek(group.Range.Start); isValid; isValid = index.Next() {
				if index.GetKey().IsCatalog() {
					count++
				}
			}
		}))
	}
	return count
}

func (r *trial) putDirectories(count int) (keys []string) {
	var tiles []client.Tile
	for index := range count {
		keys = append(keys, fmt.Sprintf("directory-%d/tile", index))
		tiles = append(tiles, r.newTile(keys[index], 100))
	}
	r.Require(r.observer.putTiles(background, tiles...))
	return keys
}

func TestCatalogRecordsThatAFailoverLeavesAreRemoved(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
		const directoryCount, keptCount = 1200, 100
		keys := r.putDirectories(directoryCount)
		r.Require(r.observer.deleteTiles(background, keys[keptCount:]...))
		for _, machine := range r.Machines {
			machine.KillProcess()
		}
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		if count := r.countCatalogRecords(); count != directoryCount {
			r.Fatalf("%d records are left directly after the restart, expected all %d", count, directoryCount)
		}
		r.waitUntil(func() error {
			if count := r.countCatalogRecords(); count != keptCount {
				return fmt.Errorf("the catalog has %d records for %d directories", count, keptCount)
			}
			return nil
		})
	})
}

func TestCatalogRecordsCountTowardsASplit(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 4, Configure: func(config *node.Config) { config.SplitTileCount = 400 }}
	runScenario(t, options, func(r *trial) {
		r.putDirectories(800)
		r.waitForEvent("shard has split")
	})
}

func TestShardsSplitBeyond64ForEachNode(t *testing.T) {
	t.Parallel()
	const shardCount = 64 * clustermap.VoterCount
	options := simcluster.Options{NodeCount: clustermap.VoterCount, ShardCount: shardCount, Configure: func(config *node.Config) { config.SplitTileCount = 200 }}
	runTrial(t, options, func(r *trial) {
		r.putSlide("slide", 300)
		r.WaitForStatus("a split", 20*time.Second, func(current *status.Status) bool { return current.ShardCount > shardCount })
		r.readAll()
		r.checkHistory()
	})
}
