package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// putRandomKeys stores a slide whose keys do not compress.
func (r *trial) putRandomKeys(slide string, tileCount, tileSize, keyLength int) {
	putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, func(int) string { return slide + "/" + getRandomName(r.random.Int(), keyLength) })
}

func (r *trial) deleteSlideDirectory(slide string) {
	_, err := r.observer.client.DeletePrefix(background, simcluster.Bucket, slide+"/", time.Time{})
	r.Require(err)
}

// requireAmplificationLimit requires at most 2.0x, repair excluded, for the bytes that clients have written since before.
func (r *trial) requireAmplificationLimit(before *status.Status) {
	r.T.Helper()
	r.requireAmplification(before, 2)
}

func (r *trial) requireAmplification(before *status.Status, maxRatio float64) {
	r.T.Helper()
	after := r.GetStatus()
	sumWrites := func(sample *status.Status) int64 {
		return sample.CapacityBytesWritten.GetTotal() - sample.CapacityBytesWritten["repair"]
	}
	ratio := float64(sumWrites(after)-sumWrites(before)) / float64(after.LogicalBytesWritten-before.LogicalBytesWritten)
	if r.T.Logf("%.2fx", ratio); ratio > maxRatio {
		r.Fatalf("amplification is %.2fx, expected at most %.1fx; the writes went from %v to %v", ratio, maxRatio, before.CapacityBytesWritten, after.CapacityBytesWritten)
	}
}

func TestCheckpointsSpendNoCreditOfEarlierTurnovers(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const slidesPerTurnover = 8
		for range 40 {
			r.putRandomKeys("ordinary", 200, 10_000, 8)
			r.deleteSlideDirectory("ordinary")
		}
		for turnover := range 3 {
			before := r.GetStatus()
			for index := range slidesPerTurnover {
				r.putRandomKeys(fmt.Sprintf("slide-%d-%d", turnover, index), 250, 1000, 900)
				r.deleteSlideDirectory(fmt.Sprintf("slide-%d-%d", turnover-1, index))
				r.Sleep(3 * time.Second)
			}
			if turnover > 0 {
				r.requireAmplificationLimit(before)
			}
		}
	})
}

// A checkpoint of these keys has many parts, and exceeds the allowance.
func TestNewLeaderWritesNoCheckpointThatItCannotFinish(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		before := r.GetStatus()
		r.putRandomKeys("slide", 5000, 3000, 900)
		for range 5 {
			r.Sleep(10 * time.Second)
			leader := r.findShard()[0]
			leader.KillProcess()
			leader.Start()
			r.Sleep(2 * failoverTime)
			r.WaitUntilHealthy()
		}
		r.requireAmplificationLimit(before)
	})
}

func TestCheckpointOfDeletedTilesIsReplaced(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Hour}}, func(r *trial) {
		r.putRandomKeys("slide", 4000, 6000, 400)
		r.Sleep(10 * time.Second)
		r.putRandomKeys("slide", 4000, 200, 900)
		r.Sleep(20 * time.Second)
		if current := r.GetStatus(); current.CheckpointLagSeconds < 10 || current.CapacityBytesWritten["checkpoint"] < 1<<20 {
			r.Fatalf("the lag is %.0f s after the writes %v, expected a large checkpoint that lags", current.CheckpointLagSeconds, current.CapacityBytesWritten)
		}
		r.deleteSlideDirectory("slide")
		r.Sleep(30 * time.Second)
		var storedBytes int64
		for _, machine := range r.Machines {
			storedBytes += machine.Node.Chunks.GetStatus().Disks[0].StoredBytes
		}
		if storedBytes > 256<<10 {
			r.Fatalf("the capacity disks of an empty cluster hold %d bytes", storedBytes)
		}
	})
}

// The first checkpoint of a child exceeds its allowance, and the purge in its parent waits for it.
func TestPurgeEndsAfterASplitOfTinyTiles(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Hour}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = 3000 }
	runTrial(t, options, func(r *trial) {
		for index := range 8 {
			r.putRandomKeys(fmt.Sprint("study/", index), 40, 6000, 8)
		}
		r.Sleep(10 * time.Second)
		r.putRandomKeys("flat", 5000, 200, 500)
		r.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
		r.Sleep(10 * time.Second)
		r.deleteSlideDirectory("study")
		startedAt := r.World.Now()
		_, err := r.observer.client.Purge(background, simcluster.Bucket, "study/")
		if duration := r.World.Now() - startedAt; err != nil || duration > 30*time.Second {
			r.Fatalf("the purge returned %v after %v", err, duration)
		}
	})
}
