package stripe

import (
	"errors"
	"testing"

	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

func TestRebuildingNodeDoesNotMakeTheClusterFull(t *testing.T) {
	runSimulation(t, 1, 5, func(cluster *fakeCluster, store Store) {
		cluster.clusterMap.Nodes[0].CapacityBytes = 1 << 30
		for _, isRebuilding := range []bool{false, true} {
			cluster.clusterMap.Nodes[0].FillPercent, cluster.clusterMap.Nodes[0].IsRebuilding = 100, isRebuilding
			if _, err := store.ChooseGeometry(device.CauseSeal); !errors.Is(err, ErrTooFewNodes) || errors.Is(err, chunkstore.ErrFull) == isRebuilding {
				t.Errorf("with IsRebuilding %v, the error is %v", isRebuilding, err)
			}
		}
	})
}

func TestReturnedDiskIsNotConsideredFull(t *testing.T) {
	runSimulation(t, 1, 5, func(cluster *fakeCluster, tested Store) {
		node := &cluster.clusterMap.Nodes[0]
		tested.(*store).health.recordFull(node, device.CauseSeal)
		if _, err := tested.ChooseGeometry(device.CauseSeal); !errors.Is(err, chunkstore.ErrFull) {
			t.Errorf("error is %v, expected ErrFull", err)
		}
		node.StorageEpoch++
		if _, err := tested.ChooseGeometry(device.CauseSeal); err != nil {
			t.Errorf("error is %v after a new storage epoch", err)
		}
	})
}
