package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// Every stripe has a chunk on each of the five nodes. The splits make shards share segments.
func TestRepairBacklogCountsEachSegmentOnce(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configureRacks(1)}, func(r *trial) {
		for index := range 4 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 200)...))
		}
		r.Sleep(time.Minute)
		r.Machines[4].Kill()
		current := r.WaitForStatus("a node that is down", time.Minute, func(current *status.Status) bool {
			return current.HasTileTotals && current.Nodes[4].State == clustermap.NodeDown
		})
		if current.ShardCount < 2 || current.DegradedSegmentCount != current.SegmentCount || current.DegradedCheckpointStripeCount == 0 {
			r.Fatalf("in %d shards, %d of %d segments and %d checkpoint stripes are degraded",
				current.ShardCount, current.DegradedSegmentCount, current.SegmentCount, current.DegradedCheckpointStripeCount)
		}
	})
}
