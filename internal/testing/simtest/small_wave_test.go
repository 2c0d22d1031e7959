package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// Each wave spends the whole budget, which must leave enough for the checkpoints that free its segments.
func TestFirstWaveOfASmallShardStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	const reclaimTime = 10 * time.Second
	for _, test := range []struct{ nodeCount, tileCount, deadPercent int }{{5, 150, 50}, {12, 200, 40}, {12, 300, 50}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			options := simcluster.Options{NodeCount: test.nodeCount, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 32 << 10}}
			runTrial(t, options, func(r *trial) {
				var keys []string
				for index, written := range r.putNumberedTiles("slide", test.tileCount, 6000) {
					if index*test.deadPercent%100 < test.deadPercent {
						keys = append(keys, written.Key)
					}
				}
				r.Sleep(5 * time.Second)
				r.deleteKeyBatch(keys)
				r.Sleep(3 * reclaimTime)
				if current := r.GetStatus(); current.CapacityAmplification > 2 || current.CapacityBytesWritten["compaction"] == 0 {
					r.Fatalf("amplification is %.3fx, expected compaction and at most 2.0x: %v", current.CapacityAmplification, current.CapacityBytesWritten)
				}
			})
		})
	}
}
