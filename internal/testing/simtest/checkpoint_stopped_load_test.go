package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// The first wave spends the turnover's budget, which nothing refills. The frees of the second need checkpoints.
func TestCheckpointAllowanceDoesNotStopCompactionAfterTheLoadStops(t *testing.T) {
	t.Parallel()
	const reclaimTime = 20 * time.Second
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		var keys []string
		putTilesNamed(r.Cluster, r.observer.client, 24_000, 1500, func(index int) string {
			keys = append(keys, fmt.Sprintf("slide-%d/%s", index/4000, getRandomName(index, 100)))
			return keys[index]
		})
		r.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		r.Sleep(reclaimTime / 2)
		for _, deletedPercent := range []int{40, 90} {
			deletedCount := len(keys) * deletedPercent / 100
			for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, keys[:deletedCount]) {
				r.Require(result.Err)
			}
			keys = keys[deletedCount:]
			r.Sleep(reclaimTime)
		}
		if current := r.GetStatus(); current.DeadBytes > 0 {
			r.Fatalf("%d bytes are dead one reclaim time after a wave of 90%%, expected 0; the writes are %v", current.DeadBytes, current.CapacityBytesWritten)
		}
	})
}
