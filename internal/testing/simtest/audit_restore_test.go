package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
)

func TestRestoreIsRecordedBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Configure: enableAudit}, func(r *trial) {
		owner, selection := r.observer.client, client.Selection{Prefix: "case-1"}
		requireCount := func(action audit.Action, expected int64) {
			r.T.Helper()
			if count, _ := r.countAudited(auditlog.Filter{Slide: "case-1", Actions: []audit.Action{action}}); count != expected {
				r.Fatalf("the audit log counts %d events of the action %s, expected %d", count, action, expected)
			}
		}
		r.Require(owner.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
		r.Sleep(time.Second)
		asOf := r.Main.WallTime()
		r.Sleep(time.Second)
		r.putAuditedSlide("case-1", 3)
		r.Require(getError(owner.PlanRestore(background, simcluster.Bucket, selection, asOf, func(client.RestoreChange) {})))
		requireCount(audit.ActionList, 1)
		r.Require(getError(owner.Restore(background, simcluster.Bucket, selection, asOf)))
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		requireCount(audit.ActionRestore, 3)
	})
}
