package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

// listRacks returns the rack of each address. Consecutive machines share a rack.
func listRacks(sizes ...int) map[string]string {
	racks := map[string]string{}
	for rack, size := range sizes {
		for range size {
			racks[fmt.Sprintf("node-%d:1", len(racks)+1)] = fmt.Sprint("rack-", rack)
		}
	}
	return racks
}

func (r *trial) waitForRackRedundancy() {
	r.WaitForStatus("data that survives the loss of any rack", time.Minute, func(current *status.Status) bool { return current.SurvivesRackLoss })
}

func TestCorrectedRackLabelsSeparateTheReplicas(t *testing.T) {
	t.Parallel()
	racks := map[string]int{}
	setRack := func(config *node.Config) { config.Location.Rack = fmt.Sprint("rack-", racks[config.Location.Address]) }
	runTrial(t, simcluster.Options{NodeCount: 10, ShardCount: 10, Configure: setRack}, func(r *trial) {
		for index, rack := range []int{0, 0, 0, 1, 1, 1, 2, 2, 3, 3} {
			machine := r.Machines[index]
			machine.KillProcess()
			racks[machine.Address] = rack
			machine.Start()
			r.Sleep(2 * time.Second)
			r.WaitUntilHealthy()
		}
		r.startRebalance(false)
		r.waitForRebalance()
		r.waitForRackRedundancy()
	})
}

func TestRebalanceGivesCheckpointsTheParityOfNewStripes(t *testing.T) {
	t.Parallel()
	racks := listRacks(3, 3, 3, 3, 3, 3, 3)
	setRack := func(config *node.Config) { config.Location.Rack = racks[config.Location.Address] }
	runTrial(t, simcluster.Options{NodeCount: 20, ShardCount: 1, Configure: setRack}, func(r *trial) {
		r.uploadSlides(40)
		r.Sleep(10 * time.Second)
		r.addMachines(1)
		r.startRebalance(false)
		r.waitForRebalance()
		r.waitForRackRedundancy()
	})
}
