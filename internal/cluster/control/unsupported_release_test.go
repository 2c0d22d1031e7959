package control

import (
	"errors"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

func TestNodeOfVersion1LosesItsCredentials(t *testing.T) {
	const nodeID = 7
	cached := newTestState(t, 8, 1, 4)
	cached.Settings.Level = clustermap.Level1
	finalized := mustApply(t, cached)(cached.newDelta(), nil)
	for _, current := range []*state{finalized, mustApply(t, finalized)(planNodeChange(finalized, RemoveNode, nodeID))} {
		agent := &Agent{identity: Identity{ClusterID: current.ClusterID}}
		agent.state.Store(current)
		sent := &heartbeat{NodeCounters: NodeCounters{Node: nodeID, Incarnation: cached.GetNode(nodeID).Incarnation}}
		response, err := agent.handleLeaderRequest("", leaderRequest{Format: requestFormat, KnownVersion: cached.Version, Heartbeat: sent})
		if err != nil || response.Status != protocol.StatusOK || response.Delta == nil || response.Delta.Format != clustermap.Level1 {
			t.Fatalf("the heartbeat got %+v and error %v, expected a delta of level 1", response, err)
		}
		next := mustApply(t, cached)(response.Delta, nil)
		if node := next.GetNode(nodeID); len(next.Credentials) != 0 || !node.IsDraining || node.State != current.GetNode(nodeID).State {
			t.Errorf("the node has %d credentials and the record %+v, expected none, draining and the current state", len(next.Credentials), node)
		}
		// After its upgrade, the node must fetch the whole map.
		cache := mapCache{disk: device.NewMemoryDisk().Attach(sched.Real{})}
		response.Delta.Version += 1 << 32 // The version is from after a forced recovery.
		if err := errors.Join(cache.save(cached), cache.disk.WriteFile(changesFileName, mustEncode(t, response.Delta))); err != nil {
			t.Fatal(err)
		}
		if _, err := cache.load(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("loading the cache returned %v, expected ErrCorrupt", err)
		}
	}
}
