package simtest

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

func TestLostStagedTileMakesHealthUnavailable(t *testing.T) {
	t.Parallel()
	disableCache := func(config *node.Config) { config.PayloadCacheSize = -1 }
	runTrial(t, simcluster.Options{NodeCount: 5, Configure: disableCache}, func(r *trial) {
		staged := client.Tile{Key: "slide/staged", Data: bytes.Repeat([]byte("<staged>"), 10)}
		r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, staged)))
		r.Sleep(5 * time.Second)
		for _, machine := range r.Machines {
			for _, found := range machine.SSD.FindBytes([]byte("<staged>")) {
				machine.SSD.CorruptBytes(found.Name, found.Offset, 1)
			}
		}
		_, _, err := r.observer.client.Get(background, simcluster.Bucket, staged.Key)
		r.Sleep(10 * time.Second)
		if health := r.GetStatus().Health; err == nil || health != status.HealthUnavailable {
			r.Fatalf("health is %s while a read fails with %v", health, err)
		}
		r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, staged)))
		r.uploadSlides(2)
		r.WaitUntilHealthy()
	})
}

func TestIdleDiskWithReadErrorsIsDetectedAsSoonAsAHungOne(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.uploadSlides(2)
		r.Sleep(10 * time.Second)
		r.Machines[0].CapacityDisks[0].InjectError(device.OperationRead, errInjected)
		r.Sleep(device.MaxHangDetectionTime)
		if r.GetStatus().Health == status.HealthOK {
			r.Fatalf("health is ok although every read of a disk fails")
		}
	})
}

func TestRepairedStripesSurviveARackLossAgainWithoutARebalance(t *testing.T) {
	t.Parallel()
	racks := listRacks(3, 3, 2, 2)
	runTrial(t, simcluster.Options{NodeCount: 10, Configure: func(config *node.Config) { config.Location.Rack = racks[config.Location.Address] }}, func(r *trial) {
		r.uploadSlides(4)
		r.waitForRackRedundancy()
		for id := clustermap.NodeID(9); id <= 10; id++ {
			r.loseNode(id)
		}
		startIfStopped(r.Machines...)
		r.WaitForStatus("rack redundancy after the repair", time.Minute, func(current *status.Status) bool { return current.SurvivesRackLoss })
		r.WaitForStatus("the end of the rebalance", time.Minute, func(current *status.Status) bool { return !current.Settings.Rebalance.IsRequested })
		for _, machine := range r.Machines[:3] {
			machine.Kill()
		}
		r.readAll()
	})
}

func TestHealthIsNotUnavailableIfOnlyStatusMissesALeader(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.putSlide("slide", 1)
		r.Network.BlockLink(simcluster.OperatorAddress, r.findShard()[0].Address)
		health := r.GetStatus().Health
		r.Require(getError(r.observer.client.Head(background, simcluster.Bucket, r.keys[0])))
		if health == status.HealthUnavailable {
			r.Fatalf("health is unavailable while every tile is readable")
		}
	})
}

// putLargeTiles puts tiles of 128 KiB with the numbers from first to end.
func (r *trial) putLargeTiles(first, end int) {
	for index := first; index < end; index++ {
		if _, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide/", index), Data: make([]byte, 128<<10)}); err != nil {
			r.Fatalf("a put failed with one node stopped: %v", err)
		}
	}
}

func TestPutsSucceedWhileOneOfFiveNodesIsStopped(t *testing.T) {
	t.Parallel()
	defer debug.SetGCPercent(debug.SetGCPercent(25)) // The disks take 1.5 GiB.
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.JournalCapacity = 2 << 30 }}, func(r *trial) {
		r.Machines[0].Kill()
		r.Sleep(5 * time.Second)
		r.putLargeTiles(0, 3200)
		// The node takes its leadership back, with the backlog.
		r.Machines[0].Start()
		for index := 3200; index < 3300; index++ {
			r.putLargeTiles(index, index+1)
			r.Sleep(100 * time.Millisecond)
		}
	})
}

func TestPutsSucceedWithFullJournalsWhileOneOfFiveNodesIsStopped(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a put failed with one node stopped: request refused", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			r.Machines[4].Kill()
			r.Sleep(5 * time.Second)
			r.putLargeTiles(0, 4000)
		})
	})
}

func TestNodeWithAReassignedIDReturnsUnderANewID(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 6}, func(r *trial) {
		r.uploadSlides(3)
		moved, added := r.Machines[5], r.AddMachine()
		moved.Kill()
		moved.Address, added.Address = added.Address, moved.Address
		added.Start()
		r.Sleep(5 * time.Second)
		r.getState(moved).mayWipeSSD = true // Its replicas belong to the ID that it has lost.
		moved.Start()
		r.WaitForStatus("seven nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 7 && current.Health == status.HealthOK })
		r.uploadSlides(6)
		r.Sleep(30 * time.Second)
		moved.Kill()
		moved.Start()
		r.WaitUntilHealthy()
		r.Machines[0].Kill()
		added.Kill()
		r.readAll()
		r.checkHistory()
	})
}
