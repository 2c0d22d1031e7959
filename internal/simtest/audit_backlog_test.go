package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/auditlog"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/simcluster"
)

// Audit records share the segments of the tiles, and the write budget does not pay for moving them.
func TestKnownBugAuditRecordsKeepAReclaimBacklogAfterAllTilesAreDeleted(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the reclaim backlog of 0 tiles is \d+ bytes`, func(t *testing.T) {
		const reclaimTime = 20 * time.Second
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
			for range 100 {
				putTilesNamed(r.Cluster, r.observer.client, 40, 1500, func(int) string { return fmt.Sprint(getRandomName(r.random.Int(), 400), "/frame") })
				r.Require(getError(auditlog.FlushCluster(background, r.Main, r.Admin, r.GetAddresses())))
			}
			r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, "", time.Time{})))
			r.Sleep(2 * reclaimTime)
			if current := r.GetStatus(); current.ReclaimBacklogBytes > 0 {
				r.Fatalf("the reclaim backlog of %d tiles is %d bytes, expected 0; the budget is %d bytes", current.TileCount, current.ReclaimBacklogBytes, current.CompactionBudgetBytes)
			}
		})
	})
}
