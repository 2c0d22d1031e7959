package simtest

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/testing/simcluster"
)

// Every segment of a flat directory is shared by all the shards that it splits into.
func TestFullClusterReclaimsSegmentsThatShardsShare(t *testing.T) { checkSharedReclaim(t, 32<<20, 0) }

// The capacity files are only about 25% full, so only the refusals of their file systems make the shards coordinate their victims.
func TestFullFileSystemsReclaimSegmentsThatShardsShare(t *testing.T) {
	checkSharedReclaim(t, 128<<20, 33<<20)
}

// checkSharedReclaim takes 0 for an unlimited fileSystemSize.
func checkSharedReclaim(t *testing.T, capacitySize, fileSystemSize int64) {
	t.Parallel()
	var splitTileCount int64
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: capacitySize, Configure: func(config *node.Config) { config.SplitTileCount = splitTileCount }}
	options.Settings.ChunkSize = 256 << 10
	runTrial(t, options, func(r *trial) {
		for _, machine := range r.Machines {
			machine.CapacityDisks[0].SetCapacity(fileSystemSize)
		}
		store := r.observer.client
		tiles := putTilesNamed(r.Cluster, store, 7500, 12_000, func(index int) string { return "tiles/" + getRandomName(index, 16) })
		r.Sleep(5 * time.Second)
		splitTileCount = 1400
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitForStatus("the splits", 2*time.Minute, func(current *status.Status) bool { return current.ShardCount >= 6 })
		r.Sleep(20 * time.Second)
		r.random.Shuffle(len(tiles), func(a, b int) { tiles[a], tiles[b] = tiles[b], tiles[a] })
		keys := make([]string, len(tiles))
		for index := range tiles {
			keys[index] = tiles[index].Key
		}
		deletedCount := len(keys) * 4 / 10
		for _, result := range store.DeleteBatch(background, simcluster.Bucket, keys[:deletedCount]) {
			r.Require(result.Err)
		}
		r.Sleep(time.Minute)
		if current, fillPercent := r.GetStatus(), clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes); fillPercent > compaction.PressureFillPercent+2 {
			r.Fatalf("the cluster is %v%% full, with %d dead bytes after the writes %v", fillPercent, current.DeadBytes, current.CapacityBytesWritten)
		}
		if fileSystemSize > 0 {
			// These exceed the free space, so each shard is refused until the deleted bytes are reclaimed.
			for batch := range slices.Chunk(tiles[:deletedCount/2], 100) {
				added := slices.Clone(batch)
				for index := range added {
					added[index].Key += "-added"
				}
				r.waitUntil(func() (err error) {
					for _, result := range store.PutBatch(background, simcluster.Bucket, added) {
						err = cmp.Or(err, result.Err)
					}
					return err
				})
				r.Sleep(time.Second)
			}
		}
		for index, result := range store.GetBatch(background, simcluster.Bucket, keys) {
			if isDeleted := index < deletedCount; isDeleted != errors.Is(result.Err, client.ErrNotFound) || !isDeleted && !slices.Equal(result.Data, tiles[index].Data) {
				r.Fatalf("the get of tile %d returned %d bytes and error %v", index, len(result.Data), result.Err)
			}
		}
	})
}
