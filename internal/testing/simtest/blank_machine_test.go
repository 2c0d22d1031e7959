package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// With one shard, the last four of nine nodes have chunks, but no replica.
var blankMachineOptions = simcluster.Options{NodeCount: 9, ShardCount: 1, Configure: func(config *node.Config) { config.PayloadCacheSize, config.CacheSize = -1, 1 }}

// reassignAddresses stops the machines and gives them new addresses. It starts empty machines at the old ones.
func (r *trial) reassignAddresses(moved ...*simcluster.Machine) (added []*simcluster.Machine) {
	for _, machine := range moved {
		blank := r.AddMachine()
		machine.Kill()
		machine.Address, blank.Address = blank.Address, machine.Address
		added = append(added, blank)
	}
	startIfStopped(added...)
	return added
}

func TestBlankMachinesAtThreeFreedAddressesJoinAsNewNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, blankMachineOptions, func(r *trial) {
		r.uploadSlides(4)
		r.WaitUntilHealthy()
		moved := r.Machines[6:9]
		r.reassignAddresses(moved...)
		r.Sleep(10 * time.Second)
		startIfStopped(moved...)
		r.WaitForStatus("twelve nodes", time.Minute, func(current *status.Status) bool {
			return len(current.Nodes) == 12 && current.Health == status.HealthOK
		})
		r.readAll()
		r.checkHistory()
	})
}

func TestReplacementWaitsUntilTheDataIsReadableWithoutItsPredecessor(t *testing.T) {
	t.Parallel()
	runTrial(t, blankMachineOptions, func(r *trial) {
		r.uploadSlides(4)
		r.WaitUntilHealthy()
		replaced := r.Machines[8]
		r.Machines[6].Kill()
		r.Machines[7].Kill()
		replaced.Destroy()
		replaced.Start()
		r.Sleep(time.Minute)
		if replaced.Node != nil {
			r.Fatalf("the replacement has joined while two other nodes of its stripes are stopped")
		}
		startIfStopped(r.Machines...)
		r.WaitForStatus("nine nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 9 && current.Health == status.HealthOK })
		r.readAll()
		r.checkHistory()
	})
}

func TestKnownBugStoppedNodeLosesItsIDToABlankMachine(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "has the ID of the stopped node", func(t *testing.T) {
		runTrial(t, blankMachineOptions, func(r *trial) {
			r.uploadSlides(4)
			r.WaitUntilHealthy()
			id := r.Machines[8].Node.Identity.NodeID
			blank := r.reassignAddresses(r.Machines[8])[0]
			if r.Sleep(10 * time.Second); blank.Node != nil && blank.Node.Identity.NodeID == id {
				r.Fatalf("the blank machine has the ID of the stopped node, %d", id)
			}
		})
	})
}
