package stripe

import (
	"errors"
	"testing"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
)

func TestRebuildingNodeDoesNotMakeTheClusterFull(t *testing.T) {
	runSimulation(t, 1, 5, func(cluster *fakeCluster, store Store) {
		for _, isRebuilding := range []bool{false, true} {
			cluster.clusterMap.Nodes[0].FillPercent, cluster.clusterMap.Nodes[0].IsRebuilding = 100, isRebuilding
			if _, err := store.ChooseGeometry(device.CauseSeal); !errors.Is(err, ErrTooFewNodes) || errors.Is(err, chunkstore.ErrFull) == isRebuilding {
				t.Errorf("with IsRebuilding %v, the error is %v", isRebuilding, err)
			}
		}
	})
}
