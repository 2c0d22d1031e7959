package simtest

import (
	"math"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

func (r *trial) takeDisksOffline(machine *simcluster.Machine) {
	machine.Process.Go(func() {
		disks := machine.AttachCapacityDisks()
		for index := range disks {
			disks[index].IsOffline = true
		}
		r.Require(machine.Node.SetCapacityDisks(disks))
	})
	r.Sleep(5 * time.Second)
}

func (r *trial) loseNode(id clustermap.NodeID) {
	r.Machines[id-1].Destroy()
	r.WaitForStatus("a repaired loss", 2*time.Minute, func(current *status.Status) bool {
		return current.Health == status.HealthOK && current.Nodes[id-1].State == clustermap.NodeLost
	})
}

func TestStripesNarrowAroundANodeWithoutDisks(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 9}, func(r *trial) {
		r.uploadSlides(4)
		r.loseNode(9)
		r.loseNode(8)
		r.takeDisksOffline(r.Machines[6])
		r.WaitUntilHealthy()
		r.readAll()
		r.checkHistory()
	})
}

func TestNodeWithoutDisksDoesNotMakeTheClusterFull(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.takeDisksOffline(r.Machines[4])
		r.putSlide("slide", 300)
		r.Sleep(5 * time.Second)
		if count := r.GetStatus().FullShardCount; count != 0 {
			r.Fatalf("%d shards are full, expected 0", count)
		}
	})
}

func TestDrainDoesNotCountOnLostNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6}, func(r *trial) {
		r.loseNode(6)
		if _, err := r.Administer(control.AdminRequest{Action: control.DrainNode, Node: 5}); err == nil || !strings.Contains(err.Error(), "4 nodes") {
			r.Fatalf("a drain that leaves 4 nodes returned %v, expected a refusal", err)
		}
	})
}

func TestStopMustLeaveEnoughNodesToSeal(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6}, func(r *trial) {
		r.Require(getError(r.checkStop([]clustermap.NodeID{6})))
		if _, err := r.checkStop([]clustermap.NodeID{5, 6}); err == nil || !strings.Contains(err.Error(), "4 nodes") {
			r.Fatalf("check-stop returned %v for 2 of 6 nodes, expected a refusal", err)
		}
	})
}

// Stripes with two parity chunks keep that number when they move in a cluster whose new stripes have three.
func TestApprovedStopCoversMovedStripes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 17}, func(r *trial) {
		r.uploadSlides(4)
		r.addMachines(4)
		for first := clustermap.NodeID(1); first < 9; first++ {
			if verdict, err := r.checkStop([]clustermap.NodeID{first, first + 8, 21}); err == nil {
				r.Fatalf("the nodes %v are safe to stop, although a rebalance can put three chunks of a 13+2 stripe on them", verdict.Nodes)
			}
		}
	})
}

func TestLargestRepairDelayStartsNoRepair(t *testing.T) {
	t.Parallel()
	runTrial(t, maintenanceOptions, func(r *trial) {
		r.uploadSlides(2)
		r.Require(getError(r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{RepairDelay: math.MaxInt64}})))
		r.Machines[8].Kill()
		r.checkNoRepairFor(time.Minute)
	})
}
