package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// The write budget would not pay for moving these audit records out of the segments of the tiles.
func TestAuditRecordsKeepNoReclaimBacklogAfterAllTilesAreDeleted(t *testing.T) {
	t.Parallel()
	checkBacklogAfterAllDeletes(t, false, enableAudit)
}

// While one of five nodes is stopped, nothing is sealed, and the journals fill by more than half.
func TestAuditRecordsSealedUnderJournalPressureKeepNoReclaimBacklog(t *testing.T) {
	t.Parallel()
	checkBacklogAfterAllDeletes(t, true, func(config *node.Config) {
		enableAudit(config)
		config.JournalCapacity, config.JournalExtentSize = 8<<20, 32<<10
	})
}

func checkBacklogAfterAllDeletes(t *testing.T, isNodeStopped bool, configure func(*node.Config)) {
	const reclaimTime = 20 * time.Second
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(r *trial) {
		if isNodeStopped {
			r.Machines[4].Kill()
			r.Sleep(failoverTime)
		}
		for range 100 {
			putTilesNamed(r.Cluster, r.observer.client, 40, 1500, func(int) string { return fmt.Sprint(getRandomName(r.random.Int(), 400), "/frame") })
			r.Require(getError(auditlog.FlushCluster(background, r.Main, r.Admin, r.GetAddresses())))
		}
		if isNodeStopped {
			r.Machines[4].Start()
			r.Sleep(reclaimTime)
		}
		r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, "", time.Time{})))
		r.Sleep(2 * reclaimTime)
		if current := r.GetStatus(); current.ReclaimBacklogBytes > 0 {
			r.Fatalf("the reclaim backlog of %d tiles is %d bytes, expected 0; the budget is %d bytes", current.TileCount, current.ReclaimBacklogBytes, current.CompactionBudgetBytes)
		}
	})
}

// The records fill no stripe, and the 2.4 MB of later tiles exceed eight largest stripes.
func TestFewAuditRecordsAreSealedAfterEightStripesOfTiles(t *testing.T) {
	options := singleShardOptions
	options.Configure = enableAudit
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		r := &trial{Cluster: s.Cluster, observer: &caller{client: s.client}}
		filter := auditlog.Filter{Slide: "study", Actions: []audit.Action{audit.ActionWrite}, Since: s.Main.WallTime()}
		s.putTiles(s.newTiles("study", 1))
		s.Require(getError(auditlog.FlushCluster(background, s.Main, s.Admin, s.GetAddresses())))
		for slide := range 40 {
			putTilesNamed(s.Cluster, s.client, 40, 1500, func(index int) string { return fmt.Sprint("later-", slide, "/", index) })
		}
		s.restoreFromCheckpoints()
		if writeCount, _ := r.countAudited(filter); writeCount != 1 {
			s.Fatalf("the audit log has %d writes after the loss of every SSD, expected 1", writeCount)
		}
	})
}
