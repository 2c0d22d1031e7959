package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// The nodes hold audit records that may have the purged name, so a full shard must accept their batches.
func TestPurgeOfAFullClusterCompletes(t *testing.T) {
	options := simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1, CapacitySize: 6 << 20, Configure: enableAudit}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.putTiles(s.newTiles("small", 1))
		for number := 0; s.client.PutBatch(background, simcluster.Bucket, s.newTiles(fmt.Sprint("fill-", number), 100))[0].Err == nil; number++ {
			s.Sleep(100 * time.Millisecond)
		}
		s.deleteTile("small/000")
		result, err := s.client.Purge(background, simcluster.Bucket, "small/")
		s.Require(err)
		if len(result.PendingNodes) > 0 {
			s.Fatalf("the nodes %v are pending, expected none", result.PendingNodes)
		}
	})

}

// The journals fill while a stopped node prevents seals, and the disks can then take nothing of them.
func TestPurgeCompletesWithFullDisksAndJournals(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 4 << 20, Configure: func(config *node.Config) {
		enableAudit(config)
		config.StagingCode = 0
		config.JournalCapacity, config.JournalExtentSize = 16<<20, 32<<10
	}}
	runTrial(t, options, func(r *trial) {
		tiles := r.putNumberedTiles("small", 1, 6000)
		r.fillCapacityDisks(device.CauseSeal)
		r.Machines[4].Kill()
		r.Sleep(5 * time.Second)
		slide := 100
		for _, mix := range []steadyMix{{tileCount: 40, tileSize: 24_000}, {tileCount: 1, tileSize: 6000}} {
			for ; len(r.putMixSlide(mix, slide)) > 0; slide++ {
				r.Sleep(100 * time.Millisecond)
			}
		}
		r.Machines[4].Start()
		r.WaitForStatus("a full cluster", time.Minute, func(current *status.Status) bool { return current.FullShardCount > 0 && current.IsFullyRedundant })
		r.Sleep(10 * time.Second)
		r.deleteKeyBatch([]string{tiles[0].Key})
		result, err := r.observer.client.Purge(background, simcluster.Bucket, "small/")
		if r.Require(err); len(result.PendingNodes) > 0 {
			r.Fatalf("the nodes %v are pending, expected none", result.PendingNodes)
		}
	})
}

// Each shard's rewrite of a shared segment frees nothing until the others have followed.
func TestPurgeOfSharedSegmentsInAFullClusterCompletes(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 2, func(t *testing.T, seed uint64) { checkPurgeOfSharedSegments(t, seed, 4, 0.08) })
}

// With small chunks, the stripes of the shards' parts must not add up to more than the purge frees.
func TestPurgeMergesThePartsOfSharedSegments(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) { checkPurgeOfSharedSegments(t, seed, 1, 0.02) })
}

// checkPurgeOfSharedSegments multiplies the sizes of disks, chunks and tiles by scale.
func checkPurgeOfSharedSegments(t *testing.T, seed uint64, scale int, deletedShare float64) {
	const nodeCount = 5
	diskSize := int64(scale) * 6 << 20
	options := simcluster.Options{
		Seed: seed, NodeCount: nodeCount, ShardCount: 1, CapacitySize: diskSize,
		Settings:  clustermap.Settings{ChunkSize: scale * 32 << 10},
		Configure: func(config *node.Config) { config.SplitTileCount = 2400 },
	}
	runTrial(t, options, func(r *trial) {
		r.fillWithRecords([]recordShape{{tileSize: scale * 4000, nameLength: 400}}, nodeCount*diskSize)
		r.Require(r.observer.deleteTiles(background, r.chooseKeys("", deletedShare)...))
		r.verifyPurge()
		r.readAll()
		r.checkHistory()
	})
}
