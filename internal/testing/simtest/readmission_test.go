package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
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

// The node returns on an old copy of its SSD, which has no slot table of its second disk.
func TestReadmittedNodeTakesBackADiskThatIsNewerThanItsSSD(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6}, func(r *trial) {
		moved, added := r.Machines[5], r.AddMachine()
		oldSSD, oldStore := moved.SSD.Clone(), moved.Store.Clone()
		moved.CapacityDisks = append(moved.CapacityDisks, device.NewMemoryDisk())
		moved.StartReload()
		r.uploadSlides(3)
		moved.Kill()
		moved.Address, added.Address = added.Address, moved.Address
		added.Start()
		r.Sleep(5 * time.Second)
		r.getState(moved).mayWipeSSD, moved.SSD, moved.Store = true, oldSSD, oldStore
		moved.Start()
		r.WaitForStatus("seven nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 7 })
		r.Sleep(5 * time.Second)
		r.WaitUntilHealthy()
		if disk := moved.Node.Chunks.GetStatus().Disks[1]; disk.State != chunkstore.DiskOK {
			r.Fatalf("the newer disk has the status %+v", disk)
		}
	})
}

// The configuration of the former owner of the ID also lists a disk that its successor has in service.
func TestReadmittedNodeRefusesADiskOfItsSuccessor(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{Seed: 1, NodeCount: 6}, func(c *simcluster.Cluster) {
		c.Initialize()
		moved, added := c.Machines[5], c.AddMachine()
		moved.Kill()
		moved.Address, added.Address = added.Address, moved.Address
		added.Start()
		c.Sleep(20 * time.Second)
		moved.CapacityDisks = append(moved.CapacityDisks, added.CapacityDisks[0].Clone())
		moved.Start()
		c.Sleep(time.Minute)
		if !errors.Is(moved.Failure, chunkstore.ErrIncompatible) {
			c.Fatalf("the failure of the former owner of the ID is %v, expected ErrIncompatible", moved.Failure)
		}
	})
}
