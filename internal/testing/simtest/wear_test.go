package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// checkAmplification fails if a load costs five nodes over 2.0x. prepare, unless nil, is not measured.
func checkAmplification(t *testing.T, options simcluster.Options, prepare, runLoad func(r *trial)) {
	options.NodeCount, options.ShardCount = 5, 1
	runTrial(t, options, func(r *trial) {
		if prepare != nil {
			prepare(r)
		}
		r.Sleep(10 * time.Second)
		before := r.GetStatus()
		runLoad(r)
		r.Sleep(10 * time.Second)
		r.requireAmplificationLimit(before)
	})
}

// Each tile just exceeds a smallest stripe, whose chunks are then rounded up from 16 KiB to 20 KiB.
func TestPaddingOfSingleTileSlidesStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkAmplification(t, simcluster.Options{}, nil, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, 300, 49_200, func(index int) string { return fmt.Sprint("slide-", index, "/label") })
	})
}

func TestFileSystemJournalStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkSmallSlidesOnExt4(t, 2<<20)
}

// The simulation has no file system, so checkSmallSlidesOnExt4 adds the journal commit that ext4 writes for a sync after an allocation.
func checkSmallSlidesOnExt4(t *testing.T, chunkSize int) {
	const journalCommitSize = 20 << 10
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: chunkSize}}, func(r *trial) {
		var syncCount int64
		r.onStep = func(step simcluster.Step) {
			if step.Kind == simcluster.StepCapacitySync {
				syncCount++
			}
		}
		for index := range 100 {
			r.putNumberedTiles(fmt.Sprint("slide-", index), 40, 6000)
		}
		r.Sleep(10 * time.Second)
		current := r.GetStatus()
		if ratio := float64(current.CapacityBytesWritten.GetTotal()+syncCount*journalCommitSize) / float64(current.LogicalBytesSealed); ratio > 2 {
			r.Fatalf("with the journal commits of ext4, amplification is %.2fx", ratio)
		}
	})
}

// The keys outweigh the tiles, so neither shard can pay for its first checkpoint after the split.
func TestOverwriteAfterASplitStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkAmplification(t, splitOfTinyTilesOptions, nil, (*trial).overwriteAfterSplitOfTinyTiles)
}

func TestDeadSegmentsAfterASplitStayWithinTheSpaceBound(t *testing.T) {
	t.Parallel()
	runTrial(t, splitOfTinyTilesOptions, func(r *trial) {
		r.overwriteAfterSplitOfTinyTiles()
		for index := range 80 {
			r.putNumberedTiles(fmt.Sprint("slide-", index%8), 20, 6000)
		}
		r.Sleep(splitOfTinyTilesOptions.Settings.ReclaimTime)
		if current := r.GetStatus(); current.DeadBytes > current.LiveBytes {
			r.Fatalf("%d bytes are dead, expected at most the %d live bytes", current.DeadBytes, current.LiveBytes)
		}
	})
}

var splitOfTinyTilesOptions = simcluster.Options{
	NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: 20 * time.Second},
	Configure: func(config *node.Config) { config.SplitTileCount = 5000 },
}

func (r *trial) overwriteAfterSplitOfTinyTiles() {
	putSlides := func() {
		for index := range 8 {
			r.putNumberedTiles(fmt.Sprint("slide-", index), 20, 6000)
		}
	}
	putSlides()
	r.Sleep(10 * time.Second)
	r.putRandomKeys("flat", 6000, 300, 500)
	r.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
	r.Sleep(10 * time.Second)
	putSlides()
	r.Sleep(2 * splitOfTinyTilesOptions.Settings.ReclaimTime)
}

// At 3+2, the budget pays for the compaction of only a part of segments that are half dead.
func TestStatusWarnsOfDeadBytesBeyondTheReclaimTime(t *testing.T) {
	t.Parallel()
	const reclaimTime = 20 * time.Second
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		requireWarning := func(isExpected bool) {
			r.T.Helper()
			if warnings := r.GetStatus().Warnings; containsText(warnings, "reclaim time") != isExpected {
				r.Fatalf("the warnings are %q, expected one about the reclaim time: %v", warnings, isExpected)
			}
		}
		tiles := r.putNumberedTiles("slide", 1000, 6000)
		r.Sleep(2 * reclaimTime)
		r.deleteTilesAtStride(tiles, 2)
		r.Sleep(reclaimTime * 3 / 4)
		requireWarning(false)
		r.Sleep(reclaimTime / 2)
		requireWarning(true)
		r.deleteSlideDirectory("slide")
		r.Sleep(reclaimTime / 2)
		requireWarning(false)
	})
}

// At 3+2, the drain of one of six nodes writes more than the budget of a turnover.
func TestSelfPayingSegmentsAreReclaimedUnderLoadAfterADrain(t *testing.T) {
	t.Parallel()
	const reclaimTime = 20 * time.Second
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		tiles := r.putNumberedTiles("old", 4000, 6000)
		r.Sleep(5 * time.Second)
		r.Require(getError(r.Administer(control.AdminRequest{Action: control.DrainNode, Node: 6})))
		r.Sleep(reclaimTime)
		var deleted []client.Tile
		for index, stored := range tiles[:2000] {
			if index%20 != 0 {
				deleted = append(deleted, stored)
			}
		}
		r.deleteTilesAtStride(deleted, 1)
		for index := range 10 {
			r.putNumberedTiles(fmt.Sprint("new-", index), 80, 6000)
			r.Sleep(reclaimTime / 10)
		}
		if deadBytes, limit := r.GetStatus().DeadBytes, int64(len(deleted))*6000/10; deadBytes > limit {
			r.Fatalf("%d bytes are dead after the reclaim time, expected at most %d", deadBytes, limit)
		}
	})
}

func (r *trial) deleteTilesAtStride(tiles []client.Tile, stride int) {
	var keys []string
	for index := 0; index < len(tiles); index += stride {
		keys = append(keys, tiles[index].Key)
	}
	for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, keys) {
		r.Require(result.Err)
	}
}

func (r *trial) putNumberedTiles(slide string, tileCount, tileSize int) []client.Tile {
	return putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, func(index int) string { return fmt.Sprint(slide, "/", index) })
}
