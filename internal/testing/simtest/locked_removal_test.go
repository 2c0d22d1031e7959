package simtest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

func TestLockLetsNoCredentialRemoveANodeWithData(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 9, ShardCount: 2, Settings: clustermap.Settings{ChunkSize: 16 << 10}}, func(r *trial) {
		owner := r.observer.client
		removeNode := func(id clustermap.NodeID, checkedVersion uint64) error {
			request := control.AdminRequest{Action: control.RemoveNode, Node: id, CheckedVersion: checkedVersion}
			return getError(control.Administer(background, r.Main, r.Admin, r.GetAddresses(), request))
		}
		r.Require(errors.Join(owner.CreateBucket(background, heldBucket), findResultError(owner.Upload(background, heldBucket, r.newSlide("slide", 200)))))
		r.Machines[8].Kill()
		r.Require(removeNode(9, 0))
		r.Require(owner.SetBucketSettings(background, heldBucket, client.BucketSettings{Retention: new(day), IsLocked: true}))
		r.WaitUntilHealthy()
		// A sender can claim to have checked the node.
		for _, checkedVersion := range []uint64{0, r.GetStatus().MapVersion} {
			if err := removeNode(8, checkedVersion); err == nil || !strings.Contains(err.Error(), "node secret") {
				r.Fatalf("the removal with CheckedVersion=%d returned %v, expected a refusal that names the node secret", checkedVersion, err)
			}
		}
		changeNodes(r.Cluster, control.DrainNode, 8)
		r.WaitForStatus("the end of the drain", 5*time.Minute, func(current *status.Status) bool { return areDrained(current, 8) })
		r.Require(removeNode(8, 0))
		r.Machines[7].Kill()
		r.Machines[6].Kill()
		r.Require(getError(control.Administer(background, r.Main, r.Operator, r.GetAddresses(), control.AdminRequest{Action: control.RemoveNode, Node: 7})))
	})
}
