package stripe

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

func TestRefusedCheckpointDoesNotPostponeRetryOfSeal(t *testing.T) {
	runSimulation(t, 1, 5, func(c *fakeCluster, _ Store) {
		observed, node := &health{scheduler: c.scheduler, nodes: map[clustermap.NodeID]nodeHealth{}}, &c.GetMap().Nodes[0]
		observed.recordFull(node, device.CauseSeal)
		sched.Sleep(c.scheduler, avoidanceTime/2)
		observed.recordFull(node, device.CauseCheckpoint)
		sched.Sleep(c.scheduler, avoidanceTime/2)
		for cause, expected := range map[device.Cause]writeRank{device.CauseSeal: rankHealthy, device.CauseCheckpoint: rankIneligible} {
			if rank := observed.getWriteRank(node, cause); rank != expected {
				t.Errorf("the write rank for cause %v is %d, expected %d", cause, rank, expected)
			}
		}
	})
}

func TestFullNodeIsRetriedOnceItHasMoreSpace(t *testing.T) {
	for name, freeSpace := range map[string]func(s *store, node *clustermap.Node){
		"abandoned chunk":  func(s *store, node *clustermap.Node) { s.freeChunk(node, chunkstore.ChunkID{}) },
		"lower fill level": func(_ *store, node *clustermap.Node) { node.FillPercent-- },
	} {
		runSimulation(t, 1, 5, func(c *fakeCluster, stripes Store) {
			s, node := stripes.(*store), c.GetMap().Nodes[0]
			node.FillPercent = 88
			s.health.recordFull(&node, device.CauseSeal)
			freeSpace(s, &node)
			if rank := s.health.getWriteRank(&node, device.CauseSeal); rank != rankHealthy {
				t.Errorf("%s: the write rank is %d, expected %d", name, rank, rankHealthy)
			}
		})
	}
}
