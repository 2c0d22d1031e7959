package control

import (
	"encoding/json"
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

func TestOnlyVersion21AtLevel2IsSupportedBesideThisRelease(t *testing.T) {
	for probe, isSupported := range map[string]bool{
		`{"format":1,"node_id":1}`:                                           false,
		`{"format":2,"node_id":1,"max_level":2}`:                             false,
		`{"format":1,"node_id":1,"max_level":2,"continues_stale_logs":true}`: false,
		`{"format":1,"node_id":0,"max_level":2,"continues_stale_logs":true}`: true,
		`{"format":2,"node_id":1,"max_level":2,"continues_stale_logs":true}`: true,
		`{"format":1,"node_id":1,"max_level":3,"continues_stale_logs":true}`: true,
	} {
		var response membershipResponse
		if err := json.Unmarshal([]byte(probe), &response); err != nil {
			t.Fatal(err)
		}
		if err := response.checkRelease(); (err == nil) != isSupported {
			t.Errorf("checkRelease of %s returned %v", probe, err)
		}
	}
}

func TestMapOfLevel1IsRaisedAtOnceAndCommittedByTheNextChange(t *testing.T) {
	stored := newTestState(t, 5, 1, 1).getDelta(0)
	stored.Format, stored.Settings.Level = clustermap.Level1, 0
	loaded := mustApply(t, &state{})(stored, nil)
	if loaded.Settings.Level != clustermap.Level2 || !loaded.isLevelUncommitted {
		t.Errorf("the loaded level is %d, and isLevelUncommitted is %t", loaded.Settings.Level, loaded.isLevelUncommitted)
	}
	changes := loaded.newDelta()
	if next := mustApply(t, loaded)(changes, nil); changes.Format != clustermap.Level2 || next.isLevelUncommitted {
		t.Errorf("the next change has format %d, and isLevelUncommitted is %t", changes.Format, next.isLevelUncommitted)
	}
}
