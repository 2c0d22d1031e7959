package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestHoldOfARackStartsNoRepair(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 21, Configure: func(config *node.Config) { assignRack(config, 3) }}
	runTrial(t, options, func(r *trial) {
		r.uploadSlides(5)
		ids, err := r.GetStatus().SelectNodes(nil, []string{"rack-2"})
		r.Require(err)
		_, err = r.Administer(control.AdminRequest{Action: control.HoldNodes, Nodes: ids, HoldTime: time.Hour})
		r.Require(err)
		for _, machine := range r.Machines[6:9] {
			machine.Kill()
		}
		r.Sleep(time.Minute)
		r.putSlide("during", 200)
		r.readAll()
		current := r.GetStatus()
		for _, member := range current.Nodes[6:9] {
			if member.State != clustermap.NodeDown || current.CapacityBytesWritten["repair"] > 0 {
				r.Fatalf("node %d is %s, and %v were written", member.ID, member.State, current.CapacityBytesWritten)
			}
		}
		startIfStopped(r.Machines...)
		if size := r.WaitUntilHealthy().CapacityBytesWritten["repair"]; size > 0 {
			r.Fatalf("%d bytes were repaired after the rack's return", size)
		}
		r.verifyCluster()
	})
}
