package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// findControlLeader returns nil during an election.
func (r *trial) findControlLeader() *simcluster.Machine {
	index := slices.IndexFunc(r.Machines, func(machine *simcluster.Machine) bool {
		return machine.IsRunning() && machine.Node != nil && machine.Node.Agent.GetControlReport() != nil
	})
	if index < 0 {
		return nil
	}
	return r.Machines[index]
}

func TestRepairDelayEndsWhileControlLeadersRestart(t *testing.T) {
	t.Parallel()
	const repairDelay = 30 * time.Second
	runTrial(t, simcluster.Options{Settings: clustermap.Settings{RepairDelay: repairDelay}}, func(r *trial) {
		r.Machines[6].Kill()
		killedAt := r.World.Now()
		for r.GetStatus().Nodes[6].State != clustermap.NodeLost {
			if r.World.Now()-killedAt > 3*repairDelay {
				r.Fatalf("node 7 is not lost after three times the repair delay of %v", repairDelay)
			}
			r.Sleep(repairDelay * 2 / 5)
			if leader := r.findControlLeader(); leader != nil {
				leader.Kill()
				leader.Start()
			}
		}
		if elapsed := r.World.Now() - killedAt; elapsed < repairDelay {
			r.Fatalf("node 7 is lost after %v, before the repair delay of %v", elapsed, repairDelay)
		}
	})
}
