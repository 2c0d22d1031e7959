package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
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

// The removal of a lost node gives its shards new homes, so their replicas move while the health is ok.
func TestStatusClaimsRackRedundancyOnlyIfCheckStopAgrees(t *testing.T) {
	t.Parallel()
	const rackCount = 4
	racks := listRacks(3, 3, 2, 3)
	setRack := func(config *node.Config) { config.Location.Rack = racks[config.Location.Address] }
	runTrial(t, simcluster.Options{NodeCount: len(racks), ShardCount: 22, Configure: setRack}, func(r *trial) {
		r.Machines[len(racks)-1].Destroy()
		r.WaitUntilHealthy()
		changeNodes(r.Cluster, control.RemoveNode, clustermap.NodeID(len(racks)))
		for range 30 {
			isClaimed := r.WaitUntilHealthy().SurvivesRackLoss
			for rack := 0; isClaimed && rack < rackCount; rack++ {
				if _, err := r.checkStop(nil, fmt.Sprint("rack-", rack)); err != nil && !errors.Is(err, status.ErrNotHealthy) {
					r.Fatalf("SurvivesRackLoss was set, but check-stop refuses rack-%d: %v", rack, err)
				}
			}
			r.Sleep(100 * time.Millisecond)
		}
		r.waitForRackRedundancy()
	})
}
