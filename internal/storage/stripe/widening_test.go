package stripe

import (
	"testing"

	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

func TestWidenedStripesAvoidANearlyFullNode(t *testing.T) {
	runSimulation(t, 1, 10, func(cluster *fakeCluster, store Store) {
		for index := range cluster.clusterMap.Nodes {
			cluster.clusterMap.Nodes[index].FillPercent = 80
		}
		full := &cluster.clusterMap.Nodes[3]
		full.FillPercent = 93
		for sequence := range uint64(20) {
			id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: 1 + sequence}}
			written, err := store.Write(id, store.GetGroups().Geometry, newTiles(sequence, 10, 1000), device.CauseRebalance, Immediate)
			if err != nil || findPosition(written.Layout, full.ID) != anyPosition {
				t.Errorf("the write returned error %v, or used node %d, which is 93%% full", err, full.ID)
				return
			}
		}
	})
}
