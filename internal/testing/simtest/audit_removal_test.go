package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
)

func TestRemovalOfRunningNodeLeavesAuditGap(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		removed := r.Machines[r.findControlLeader().Node.Identity.NodeID%6]
		id := removed.Node.Identity.NodeID
		// The node ends before it stores its records, and before it counts as down.
		removed.Kill()
		r.Require(getError(r.Administer(control.AdminRequest{Action: control.RemoveNode, Node: id})))
		r.Sleep(5 * time.Second)
		if _, gapCount := r.countAudited(auditlog.Filter{}); gapCount != 1 {
			r.Fatalf("the audit log has %d gaps, expected 1", gapCount)
		}
	})
}
