package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// runWaveBesideDeletedSlide deletes half of a slide of 500 tiles, which at 3+2 costs more than they have earned. Another
// shard has had a slide of donorTileCount tiles. It returns the dead bytes after twice the reclaim time.
func runWaveBesideDeletedSlide(t *testing.T, donorTileCount int) (deadBytes int64) {
	const reclaimTime = 20 * time.Second
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		findShardID := func(slide string) clustermap.ShardID {
			return r.Machines[0].Node.Agent.GetMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, slide+"/0")).ID
		}
		donorSlide := "deleted"
		for index := 0; findShardID(donorSlide) == findShardID("kept"); index++ {
			donorSlide = fmt.Sprint("deleted-", index)
		}
		before := r.GetStatus()
		r.putNumberedTiles(donorSlide, donorTileCount, 6000)
		tiles := r.putNumberedTiles("kept", 500, 6000)
		r.Sleep(reclaimTime)
		r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, donorSlide+"/", time.Time{})))
		r.deleteTilesAtStride(tiles, 2)
		r.Sleep(2 * reclaimTime)
		r.requireAmplificationLimit(before)
		deadBytes = r.GetStatus().DeadBytes
	})
	return deadBytes
}

func TestWaveIsReclaimedWithTheSurplusOfAnotherShard(t *testing.T) {
	t.Parallel()
	if deadBytes := runWaveBesideDeletedSlide(t, 2500); deadBytes > 0 {
		t.Errorf("%d bytes are dead after twice the reclaim time, expected none", deadBytes)
	}
}

func TestSurplusOfAShardIsSpentOnlyOnce(t *testing.T) {
	t.Parallel()
	if runWaveBesideDeletedSlide(t, 300) == 0 {
		t.Error("no byte is dead, although both shards together cannot pay for the compaction")
	}
}
