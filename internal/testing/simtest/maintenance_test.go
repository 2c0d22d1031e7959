package simtest

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

var maintenanceOptions = simcluster.Options{NodeCount: 9, Settings: clustermap.Settings{ChunkSize: 32 << 10, RepairDelay: 2 * time.Second}}

// stopHeldNode seals some tiles, holds the node with ID 9, and stops it.
func (r *trial) stopHeldNode(holdTime time.Duration) {
	r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 1200)...))
	_, err := r.Administer(control.AdminRequest{Action: control.HoldNodes, Nodes: []clustermap.NodeID{9}, HoldTime: holdTime})
	r.Require(err)
	r.Machines[8].KillProcess()
}

func (r *trial) checkNoRepairFor(duration time.Duration) {
	r.Sleep(duration)
	current := r.GetStatus()
	if state, size := current.Nodes[8].State, current.CapacityBytesWritten["repair"]; state != clustermap.NodeDown || size > 0 {
		r.Fatalf("the stopped node is %s, and %d bytes were repaired; expected down and 0", state, size)
	}
}

func (r *trial) waitForRepair(timeout time.Duration) {
	r.WaitForStatus("a repair of the stopped node", timeout, func(current *status.Status) bool {
		return current.Nodes[8].State == clustermap.NodeLost && current.CapacityBytesWritten["repair"] > 0
	})
}

func TestHoldDelaysRepairUntilItExpires(t *testing.T) {
	runScenario(t, maintenanceOptions, func(r *trial) {
		r.stopHeldNode(2 * time.Minute)
		r.checkNoRepairFor(time.Minute)
		leader := r.Machines[r.GetStatus().ControlLeader-1]
		leader.KillProcess()
		leader.Start()
		r.checkNoRepairFor(55 * time.Second)
		r.waitForRepair(30 * time.Second)
		r.Machines[8].Start()
	})
}

func TestReleaseOfAHoldStartsRepair(t *testing.T) {
	runScenario(t, maintenanceOptions, func(r *trial) {
		r.stopHeldNode(time.Hour)
		r.checkNoRepairFor(20 * time.Second)
		_, err := r.Administer(control.AdminRequest{Action: control.HoldNodes, Nodes: []clustermap.NodeID{9}})
		r.Require(err)
		r.waitForRepair(10 * time.Second)
		r.Machines[8].Start()
	})
}

func TestLossOfAnotherNodeEndsAHold(t *testing.T) {
	runScenario(t, maintenanceOptions, func(r *trial) {
		r.stopHeldNode(time.Hour)
		r.checkNoRepairFor(20 * time.Second)
		r.Machines[7].KillProcess()
		r.waitForRepair(20 * time.Second)
		r.Machines[7].Start()
		r.Machines[8].Start()
	})
}

func TestSettingsChangeWhileTheClusterRuns(t *testing.T) {
	runScenario(t, maintenanceOptions, func(r *trial) {
		changeSettings := func(changed clustermap.Settings) error {
			_, err := r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: changed})
			return err
		}
		sumScrubbedBytes := func() (total int64) {
			for _, machine := range r.Machines {
				for _, disk := range machine.GetDisks() {
					total += disk.GetCounters().Read[device.CauseScrub]
				}
			}
			return total
		}
		if err := changeSettings(clustermap.Settings{ScrubPeriod: time.Second}); err == nil || !strings.Contains(err.Error(), "--scrub-period") {
			r.Fatalf("a scrub period of 1 s gave %v, expected an error that names the flag", err)
		}
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 1200)...))
		r.Require(changeSettings(clustermap.Settings{RepairDelay: time.Hour}))
		r.Machines[8].KillProcess()
		r.checkNoRepairFor(time.Minute)
		r.Require(changeSettings(clustermap.Settings{RepairDelay: time.Second}))
		r.waitForRepair(10 * time.Second)
		r.Machines[8].Start()

		r.Require(changeSettings(clustermap.Settings{ScrubPeriod: 24 * time.Hour}))
		r.Sleep(3 * time.Minute)
		before := sumScrubbedBytes()
		r.Require(changeSettings(clustermap.Settings{ScrubPeriod: time.Minute}))
		r.Sleep(2 * time.Minute)
		if scrubbed, stored := sumScrubbedBytes()-before, r.GetStatus().CapacityBytesWritten["seal"]; scrubbed < stored {
			r.Fatalf("two periods have scrubbed %d bytes of %d", scrubbed, stored)
		}
	})
}
