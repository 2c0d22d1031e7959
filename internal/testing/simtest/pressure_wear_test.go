package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/testing/simcluster"
)

// The live tiles take half of the disks, and uniform deletes keep the cluster at the fill level of pressure.
func TestPressureCompactsOnlyWhatItsPutsNeed(t *testing.T) {
	t.Parallel()
	const liveCount, batchSize, tileSize = 2000, 50, 12_000
	settings := clustermap.Settings{ReclaimTime: 10 * time.Minute, ChunkSize: 32 << 10}
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 2, CapacitySize: 5 << 20, Settings: settings}, func(r *trial) {
		var keys []string
		putCount, maxFillPercent := 0, 0
		for turnover := range 4 {
			before := r.GetStatus()
			for range liveCount / batchSize {
				r.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
				deletedCount := max(len(keys)+batchSize-liveCount, 0)
				r.deleteKeyBatch(keys[:deletedCount])
				keys = keys[deletedCount:]
				tiles := make([]client.Tile, batchSize)
				for index := range tiles {
					tiles[index] = client.Tile{Key: getMixKey(putCount/200, putCount), Data: make([]byte, tileSize)}
					keys, putCount = append(keys, tiles[index].Key), putCount+1
				}
				for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
					r.Require(result.Err)
				}
				r.Sleep(time.Second)
				maxFillPercent = max(maxFillPercent, clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes))
			}
			if turnover > 0 {
				r.requireAmplificationLimit(before)
			}
		}
		if maxFillPercent < compaction.PressureFillPercent {
			r.Fatalf("the fill level reached only %d%%", maxFillPercent)
		}
	})
}
