package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

var quickIndexSettings = clustermap.Settings{SlideIndexDelay: time.Second, ReclaimTime: 20 * time.Second}

// A listing table that deletes have emptied needs no checkpoint before its free, as a segment needs none.
func TestExpiryOfIndexedSlidesForcesNoCheckpoint(t *testing.T) {
	t.Parallel()
	const slideCount, tileCount, tileSize, nameLength = 10, 300, 1000, 1000
	indexedCount := int64(0)
	runTurnover := func(r *trial, first int) {
		for slide := first; slide < first+slideCount; slide++ {
			r.putRandomKeys(fmt.Sprint("slide-", slide), tileCount, tileSize, nameLength)
			if r.Sleep(3 * time.Second); slide >= slideCount {
				indexedCount = max(indexedCount, r.GetStatus().SlideIndexTileCount)
				r.deleteSlideDirectory(fmt.Sprint("slide-", slide-slideCount))
			}
		}
	}
	checkAmplification(t, simcluster.Options{NodeCount: 5, Settings: quickIndexSettings}, func(r *trial) { runTurnover(r, 0) }, func(r *trial) {
		runTurnover(r, slideCount)
		if runTurnover(r, 2*slideCount); indexedCount < tileCount {
			r.Fatalf("only %d tiles were in slide indexes", indexedCount)
		}
	})
}

// The chain has few records, but each block is large.
func TestCheckpointOfDeletedBlocksIsReplaced(t *testing.T) {
	t.Parallel()
	const slideCount, tileCount = 2, 300
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: quickIndexSettings}, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, 100, 6000, func(index int) string { return fmt.Sprint("kept-", index, "/tile") })
		r.Sleep(time.Minute)
		for slide := range slideCount {
			r.putRandomKeys(fmt.Sprint("slide-", slide), tileCount, 6000, 400)
			r.Sleep(3 * time.Second)
		}
		r.Sleep(time.Minute)
		size := r.GetStatus().CheckpointBytes
		for slide := range slideCount {
			r.deleteSlideDirectory(fmt.Sprint("slide-", slide))
		}
		r.WaitForStatus("a smaller checkpoint", time.Minute, func(current *status.Status) bool { return current.CheckpointBytes < size/3 })
	})
}

// The tables would cost more than the seals and their checkpoints leave of the budget.
func TestListingTablesLeaveTheAllowanceOfAFirstWave(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{SlideIndexDelay: 3 * time.Minute}}
	runTrial(t, options, func(r *trial) {
		for slide := range 12 {
			r.putMixSlide(steadyMix{tileCount: 100, tileSize: 6000, metadataSize: 450}, slide)
		}
		r.Sleep(5 * time.Minute)
		if current := r.GetStatus(); current.CapacityAmplification > 1.93 {
			r.Fatalf("amplification is %.2fx, expected at most 1.93x: %v", current.CapacityAmplification, current.CapacityBytesWritten)
		}
	})
}
