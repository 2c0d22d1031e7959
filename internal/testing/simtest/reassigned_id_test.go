package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// Four nodes cannot have full redundancy. Three have no spare chunk, so the former owner of the ID must wait then.
func TestNodeWithAReassignedIDRejoinsAsTheFifth(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.uploadSlides(3)
		r.Sleep(5 * time.Second)
		formerOwner, stopped, replaced := r.Machines[0], r.Machines[1], r.Machines[4]
		formerOwner.Kill()
		replaced.Destroy()
		formerOwner.Address, replaced.Address = replaced.Address, formerOwner.Address
		r.getState(formerOwner).mayWipeSSD = true // Its replicas belong to the ID that it has lost.
		replaced.Start()
		r.WaitForStatus("the repair of the empty machine", time.Minute, func(current *status.Status) bool {
			return replaced.Node != nil && current.SurvivableFailures == 1
		})
		stopped.Kill()
		formerOwner.Start()
		r.Sleep(15 * time.Second)
		if count := len(r.GetStatus().Nodes); count != 5 {
			r.Fatalf("the cluster has %d nodes, expected no join without a spare chunk", count)
		}
		stopped.Start()
		r.WaitForStatus("health ok with the former owner of the ID", time.Minute, func(current *status.Status) bool { return current.Health == status.HealthOK })
		stopped.Kill()
		r.Machines[2].Kill()
		r.readAll()
		r.checkHistory()
	})
}

// Without its SSD, the former owner cannot show that its disks are not those of the running node.
func TestDisksWithAReassignedIDAndAnEmptySSDAreKeptUntilErased(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 7}, func(r *trial) {
		r.uploadSlides(3)
		r.Sleep(5 * time.Second)
		formerOwner, replaced, id := r.Machines[0], r.Machines[6], r.Machines[0].FindDiskOwner()
		formerOwner.Kill()
		formerOwner.WipeSSD()
		replaced.Destroy()
		formerOwner.Address, replaced.Address = replaced.Address, formerOwner.Address
		r.getState(formerOwner).hasNewAddress = true
		replaced.Start()
		r.WaitForStatus("the join of the empty machine", time.Minute, func(*status.Status) bool { return replaced.Node != nil })
		formerOwner.Start()
		r.Sleep(15 * time.Second)
		if formerOwner.Node != nil || formerOwner.FindDiskOwner() != id || replaced.FindDiskOwner() != id {
			r.Fatalf("expected the former owner to wait with disks of node %d", id)
		}
		r.eraseRefusedDisks(r.GetStatus())
		r.WaitForStatus("health ok with the erased machine", time.Minute, func(current *status.Status) bool {
			return formerOwner.Node != nil && current.Health == status.HealthOK
		})
		r.readAll()
		r.checkHistory()
	})
}
