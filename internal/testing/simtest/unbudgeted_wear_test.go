package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// Credit from earlier traffic must not pay for a checkpoint run every checkpoint.BusyDelay. The overwritten tiles
// leave no segment due for compaction, and the earlier tiles leave none staged.
func TestSlowOverwritesSpendNoSavedCheckpointCredit(t *testing.T) {
	t.Parallel()
	const tileCount, tileSize, stride = 300, 1000, 10
	getKey := func(index int) string { return fmt.Sprint("overwritten/", index) }
	checkAmplification(t, simcluster.Options{Settings: clustermap.Settings{ReclaimTime: time.Hour}}, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, tileCount*stride, tileSize, getKey)
		r.putRandomKeys("earlier", 1600, 10_000, 8)
		r.deleteSlideDirectory("earlier")
	}, func(r *trial) {
		for index := range tileCount {
			putTilesNamed(r.Cluster, r.observer.client, 1, tileSize, func(int) string { return getKey(index * stride) })
			r.Sleep(time.Second)
		}
	})
}

// One run and its early seal take 96 KiB for these 40 KB.
func TestKnownBugFewOverwritesExceedTheAmplificationLimit(t *testing.T) {
	const tileCount, tileSize = 40, 1000
	getKey := func(index int) string { return fmt.Sprint("overwritten/", index) }
	expectExcessAmplification(t, simcluster.Options{}, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, getKey)
		r.putRandomKeys("earlier", 1600, 10_000, 8)
		r.Sleep(10 * time.Second)
	}, func(r *trial) {
		for index := range tileCount {
			putTilesNamed(r.Cluster, r.observer.client, 1, tileSize, func(int) string { return getKey(index) })
			r.Sleep(time.Second)
		}
	})
}

// A stripe needs five nodes, so each one that uses the two new nodes needs three moves.
func TestKnownBugLevelingOfAFullClusterExceedsTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{CapacitySize: 10 << 20}, func(r *trial) {
		r.fillTo(85)
		r.addMachines(2)
	}, func(r *trial) { r.fillWithRetries(86) })
}
