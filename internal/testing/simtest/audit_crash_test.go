package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// runAuditedCrash passes check what a query finds of a put just before a crash of all nodes.
func runAuditedCrash(t *testing.T, check func(r *trial, writeCount int64, gapCount int)) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		r.Sleep(time.Minute)
		filter := auditlog.Filter{Slide: "study", Actions: []audit.Action{audit.ActionWrite}, Since: r.Main.WallTime()}
		r.putAuditedSlide("study", 1)
		filter.Until = r.Main.WallTime().Add(time.Second)
		for _, machine := range r.Machines {
			machine.Kill()
		}
		r.Sleep(time.Minute)
		for _, machine := range r.Machines {
			machine.Start()
		}
		r.WaitUntilHealthy()
		writeCount, gapCount := r.countAudited(filter)
		check(r, writeCount, gapCount)
	})
}

func TestQueryOfALostAuditRecordShowsAGap(t *testing.T) {
	t.Parallel()
	runAuditedCrash(t, func(r *trial, writeCount int64, gapCount int) {
		if writeCount == 0 && gapCount == 0 {
			r.Fatalf("the query has neither the write nor a gap")
		}
	})
}

func TestKnownBugCrashLosesAuditRecords(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the audit log lacks an acknowledged write", func(t *testing.T) {
		runAuditedCrash(t, func(r *trial, writeCount int64, _ int) {
			if writeCount == 0 {
				r.Fatalf("the audit log lacks an acknowledged write")
			}
		})
	})
}
