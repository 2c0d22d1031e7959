package control

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func TestRestrictedCredentialIsNotSentToLevel1Cluster(t *testing.T) {
	// This node answers as the first release does: it accepts a credential whose restrictions it does not know.
	node, err := rpc.NewEndpoint(rpc.Config{ListenAddress: "127.0.0.1:0", NodeSecret: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	var createdCount atomic.Int64
	rpc.HandleJSON(node, rpc.MethodGetMap, func(string, protocol.GetMapRequest) (protocol.MapResponse, error) {
		return protocol.MapResponse{Map: &clustermap.Map{Version: 1}}, nil
	})
	rpc.HandleJSON(node, rpc.MethodAdminister, func(string, AdminRequest) (AdminResponse, error) {
		createdCount.Add(1)
		return AdminResponse{}, nil
	})
	createCredential := func(credential clustermap.Credential) error {
		_, err := Administer(t.Context(), sched.Real{}, node, []string{node.GetAddress()}, AdminRequest{Action: CreateCredential, Credential: credential})
		return err
	}
	for _, credential := range []clustermap.Credential{
		{ExpiresAt: time.Now().Add(time.Hour)}, {ReadRate: 1}, {ReadClass: clustermap.ReadClassBulk}, {MaxTokenLifetime: time.Minute}, {Owner: "contractor"},
	} {
		if err := createCredential(credential); err == nil || !strings.Contains(err.Error(), "feature level 2") {
			t.Errorf("creating %+v returned %v, expected an error that names the feature level", credential, err)
		}
	}
	if err := createCredential(clustermap.Credential{}); err != nil || createdCount.Load() != 1 {
		t.Errorf("created %d credentials with error %v, expected only the unrestricted one", createdCount.Load(), err)
	}
}

func TestFirstReleaseNodeLosesCredentialsAfterFinalization(t *testing.T) {
	const nodeID = 7
	cached := newTestState(t, 8, 1, 4)
	cached.Settings.Level = clustermap.Level1
	finalized := mustApply(t, cached)(planLevelChange(cached, cached, clustermap.Level2))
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
