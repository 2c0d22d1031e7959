package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

func TestReadmittedNodeTakesBackADiskThatWasOffline(t *testing.T) {
	t.Parallel()
	isOffline := false
	configure := func(config *node.Config) { config.CapacityDisks[1].IsOffline = isOffline }
	runTrial(t, simcluster.Options{NodeCount: 6, CapacityDiskCount: 2, Configure: configure}, func(r *trial) {
		r.uploadSlides(3)
		moved, added := r.Machines[5], r.AddMachine()
		moved.Kill()
		moved.Address, added.Address = added.Address, moved.Address
		added.Start()
		r.Sleep(5 * time.Second)
		r.getState(moved).mayWipeSSD, isOffline = true, true
		moved.Start()
		r.WaitForStatus("seven nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 7 })
		r.Sleep(30 * time.Second) // The set-aside state is removed.
		moved.Kill()
		isOffline = false
		moved.Start()
		r.Sleep(5 * time.Second)
		r.WaitUntilHealthy()
		if disk := moved.Node.Chunks.GetStatus().Disks[1]; disk.State != chunkstore.DiskOK {
			r.Fatalf("the returned disk has the status %+v", disk)
		}
	})
}
