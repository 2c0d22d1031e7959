package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/status"
)

func buildTiles(prefix string, count int) (tiles []client.Tile) {
	for index := range count {
		tiles = append(tiles, client.Tile{Key: fmt.Sprintf("%s-%d/%d", prefix, index%4, index), Data: bytes.Repeat([]byte{byte(index)}, 6000)})
	}
	return tiles
}

func (c *simulatedCluster) putTiles(connected *client.Client, tiles []client.Tile) {
	c.t.Helper()
	for _, result := range connected.PutBatch(context.Background(), "slides", tiles) {
		c.require(result.Err)
	}
}

func (c *simulatedCluster) verifyTiles(connected *client.Client, tiles []client.Tile) {
	c.t.Helper()
	for _, expected := range tiles {
		data, _, err := connected.Get(context.Background(), "slides", expected.Key)
		if c.require(err); !bytes.Equal(data, expected.Data) {
			c.t.Fatalf("tile %s has the wrong content", expected.Key)
		}
	}
}

func (c *simulatedCluster) requireCountersAtLeast(current, previous *status.Status) {
	c.t.Helper()
	for cause := range device.CauseCount {
		name := cause.String()
		if current.CapacityBytesWritten[name] < previous.CapacityBytesWritten[name] || current.SSDBytesWritten[name] < previous.SSDBytesWritten[name] {
			c.t.Errorf("counters fell from %v and %v to %v and %v", previous.CapacityBytesWritten, previous.SSDBytesWritten, current.CapacityBytesWritten, current.SSDBytesWritten)
		}
	}
}

func TestEmptyNodesWaitForAnIdempotentBootstrap(t *testing.T) {
	for seed := range uint64(12) {
		runSimulation(t, seed, 6, func(c *simulatedCluster) {
			sched.Sleep(c.main, 10*time.Second)
			if current := c.getStatus(); current.Health != status.HealthUnavailable || len(current.Nodes) != 0 {
				t.Fatalf("empty nodes have status %+v", current)
			}
			interrupted := c.world.NewProcess()
			interrupted.Go(func() { _, _ = c.bootstrap(interrupted, "first") })
			sched.Sleep(c.main, time.Duration(seed)*400*time.Microsecond)
			interrupted.Kill()
			restarted := c.machines[seed%6]
			c.kill(restarted)
			c.start(restarted)
			sched.Sleep(c.main, 10*time.Millisecond)
			second, err := c.bootstrap(c.main, "second")
			c.require(err)
			third, err := c.bootstrap(c.main, "third")
			c.require(err)
			if current := c.waitUntilHealthy(); third.ClusterID != second.ClusterID || current.ClusterID != second.ClusterID {
				t.Errorf("cluster IDs are %s, %s and %s", second.ClusterID, third.ClusterID, current.ClusterID)
			}
		})
	}
}

func runControlLeaderLoss(t *testing.T, seed uint64) uint64 {
	return runSimulation(t, seed, 8, func(c *simulatedCluster) {
		connected, tiles := c.initialize(), buildTiles("slide", 600)
		c.putTiles(connected, tiles)
		before := c.waitForStatus("a sealed segment", func(current *status.Status) bool { return current.SegmentCount > 0 })
		index := before.ControlLeader - 1
		c.kill(c.machines[index])
		killed := c.getStatus()
		if killed.Health != status.HealthDegraded || killed.LogicalBytesWritten != before.LogicalBytesWritten {
			t.Errorf("after the kill, health is %s with %d logical bytes, expected degraded with %d", killed.Health, killed.LogicalBytesWritten, before.LogicalBytesWritten)
		}
		c.requireCountersAtLeast(killed, before)
		repaired := c.waitUntilHealthy()
		if lost := repaired.Nodes[index]; lost.State != clustermap.NodeLost || lost.ReplicaCount != 0 {
			t.Errorf("health is ok, but the killed node is %+v", lost)
		}
		c.machines[index].wipeSSD()
		c.machines[index].capacityDisk = device.NewMemoryDisk()
		c.start(c.machines[index])
		returned := c.waitForStatus("the earlier placement", func(current *status.Status) bool {
			return current.Health == status.HealthOK && current.Nodes[index].ReplicaCount == before.Nodes[index].ReplicaCount && current.Nodes[index].LeaderCount == 1
		})
		c.requireCountersAtLeast(returned, repaired)
		if len(returned.Nodes) != 8 {
			t.Errorf("the cluster has %d node IDs, expected 8", len(returned.Nodes))
		}
		c.verifyTiles(connected, tiles)
	})
}

func TestLostControlLeaderIsRepairedAroundAndRejoinsEmpty(t *testing.T) {
	for seed := range uint64(3) {
		runControlLeaderLoss(t, seed)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	if first, second := runControlLeaderLoss(t, 9), runControlLeaderLoss(t, 9); first != second {
		t.Errorf("trace hashes are %x and %x", first, second)
	}
}

func TestOldAndCorruptSSDsAreWiped(t *testing.T) {
	runSimulation(t, 1, 6, func(c *simulatedCluster) {
		connected, tiles := c.initialize(), buildTiles("slide", 100)
		c.putTiles(connected, tiles)
		victim := c.machines[1]
		c.kill(victim)
		oldSSD, oldStore := victim.ssd.Clone(), victim.store.Clone()
		victim.ssd.CorruptBytes("identity", 10, 1)
		c.start(victim)
		if c.waitUntilHealthy(); !errors.Is(victim.failure, device.ErrChecksum) {
			t.Errorf("the failure of a corrupt SSD is %v", victim.failure)
		}
		c.kill(victim)
		victim.ssd, victim.store = oldSSD, oldStore
		c.start(victim)
		if c.waitUntilHealthy(); !errors.Is(victim.failure, replication.ErrRolledBack) || victim.node.Identity.NodeID != 2 {
			t.Errorf("the failure of an old SSD is %v, and its node has ID %d", victim.failure, victim.node.Identity.NodeID)
		}
		c.verifyTiles(connected, tiles)
	})
}

func TestShardsServeAfterARestartWithoutTheControlGroup(t *testing.T) {
	runSimulation(t, 2, 10, func(c *simulatedCluster) {
		connected := c.initialize()
		// The control group is on nodes 1 to 5, and shard 6 on nodes 6 to 10.
		c.putTiles(connected, buildTiles("slide", 40))
		sched.Sleep(c.main, 2*time.Second)
		before := c.getStatus()
		for _, member := range c.machines {
			c.kill(member)
		}
		for _, member := range c.machines[3:] {
			c.start(member)
		}
		current := c.waitForStatus("6 serving shards", func(current *status.Status) bool { return current.ServingShardCount >= 6 })
		if _, exists := c.machines[9].node.Agent.GetMap().Buckets["slides"]; !exists || current.ControlLeader != 0 {
			t.Errorf("bucket is cached: %v; control leader is %d", exists, current.ControlLeader)
		}
		if err := connected.CreateBucket(context.Background(), "other"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("CreateBucket without the control group gave %v", err)
		}
		c.start(c.machines[0])
		current = c.waitForStatus("a control leader", func(current *status.Status) bool { return current.ControlLeader != 0 })
		c.requireCountersAtLeast(current, before)
	})
}

func TestNodeIsAddedDrainedAndRemoved(t *testing.T) {
	runSimulation(t, 3, 5, func(c *simulatedCluster) {
		connected, tiles := c.initialize(), buildTiles("slide", 400)
		c.putTiles(connected, tiles)
		c.start(c.addMachine())
		c.waitForStatus("replicas on node 6", func(current *status.Status) bool { return len(current.Nodes) == 6 && current.Nodes[5].ReplicaCount > 0 })
		_, err := c.administer(control.AdminRequest{Action: control.DrainNode, Node: 1})
		c.require(err)
		c.waitForStatus("node 1 drained", func(current *status.Status) bool { return current.Nodes[0].IsDrained })
		_, err = c.administer(control.AdminRequest{Action: control.RemoveNode, Node: 1})
		c.require(err)
		sched.Sleep(c.main, 3*time.Second)
		if c.waitUntilHealthy(); !errors.Is(c.machines[0].failure, control.ErrRemoved) {
			t.Errorf("the failure of the removed node is %v", c.machines[0].failure)
		}
		c.kill(c.machines[1])
		c.kill(c.machines[2])
		c.verifyTiles(connected, tiles)
	})
}

func TestChangesReachEveryNodeBeforeTheyReturn(t *testing.T) {
	runSimulation(t, 4, 9, func(c *simulatedCluster) {
		c.initialize()
		ctx, reader := context.Background(), c.network.Attach(c.main, "reader:1", "READER")
		credential := clustermap.Credential{SecretKey: testSecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}}
		listed, err := c.administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: "READER", Credential: credential})
		if c.require(err); len(listed.Credentials) != 2 || listed.Credentials["READER"].SecretKey != "" {
			t.Errorf("listed credentials are %+v", listed.Credentials)
		}
		getMap := func(address string) protocol.MapResponse {
			response, err := rpc.CallJSON[protocol.MapResponse](ctx, reader, address, protocol.MethodGetMap, time.Second, protocol.GetMapRequest{})
			c.require(err)
			return response
		}
		for _, address := range c.getAddresses() {
			if response := getMap(address); response.Status != protocol.StatusOK || len(response.Map.Credentials) != 0 || len(response.Map.Buckets) != 1 {
				t.Errorf("%s answered %+v", address, response)
			}
		}
		if _, err := control.Administer(ctx, c.main, reader, c.getAddresses(), control.AdminRequest{Action: control.ListCredentials}); err == nil {
			t.Error("a read credential listed the credentials")
		}
		if !status.Collect(ctx, c.main, reader, c.getAddresses()).IsDenied {
			t.Error("a read credential got the status")
		}
		for _, test := range []struct {
			caller  rpc.Transport
			id      byte
			status  protocol.Status
			outcome protocol.Outcome
		}{
			{reader, 1, protocol.StatusDenied, protocol.OutcomeOK}, {c.admin, 1, protocol.StatusOK, protocol.OutcomeOK},
			{c.admin, 1, protocol.StatusOK, protocol.OutcomeOK}, {c.admin, 2, protocol.StatusOK, protocol.OutcomeConditionFailed},
		} {
			request := protocol.BucketRequest{ID: protocol.RequestID{test.id}, Action: protocol.BucketCreate, Name: "other"}
			response, err := rpc.CallJSON[protocol.MapResponse](ctx, test.caller, c.machines[8].address, protocol.MethodChangeBucket, time.Minute, request)
			if c.require(err); response.Status != test.status || response.Outcome != test.outcome {
				t.Errorf("request %d has status %d and outcome %d, expected %d and %d", test.id, response.Status, response.Outcome, test.status, test.outcome)
			}
		}
		_, err = c.administer(control.AdminRequest{Action: control.RevokeCredential, AccessKey: "READER"})
		c.require(err)
		for _, address := range c.getAddresses() {
			if response := getMap(address); response.Status != protocol.StatusDenied {
				t.Errorf("%s answered a revoked credential with status %d", address, response.Status)
			}
		}
	})
}

func TestIsolatedControlLeaderNeverReturnsAnOldMap(t *testing.T) {
	runSimulation(t, 5, 6, func(c *simulatedCluster) {
		c.initialize()
		deposed := c.machines[c.getStatus().ControlLeader-1]
		deposed.process.Pause()
		c.network.Isolate(deposed.address)
		c.require(c.machines[5].node.Client.CreateBucket(context.Background(), "other"))
		deposed.process.Resume()
		if _, err := deposed.node.Agent.RefreshMap(context.Background()); err == nil {
			t.Error("RefreshMap succeeded on an isolated node")
		}
		c.network.Heal()
		current := c.waitUntilHealthy()
		if slices.ContainsFunc(current.Nodes, func(member status.Node) bool { return member.State != clustermap.NodeUp }) || len(deposed.node.Agent.GetMap().Buckets) != 2 {
			t.Errorf("after healing, nodes are %+v", current.Nodes)
		}
	})
}

func TestIdleClusterWritesNothing(t *testing.T) {
	runSimulation(t, 6, 6, func(c *simulatedCluster) {
		c.putTiles(c.initialize(), buildTiles("slide", 10))
		sumWritten := func() (total int64) {
			for _, member := range c.machines {
				for _, count := range member.ssd.GetCounters().Written {
					total += count
				}
			}
			return total
		}
		sched.Sleep(c.main, 5*time.Minute)
		before := sumWritten()
		sched.Sleep(c.main, 5*time.Minute)
		if written := sumWritten() - before; written != 0 {
			t.Errorf("idle nodes wrote %d bytes in 5 minutes", written)
		}
	})
}

func TestLifecycleRulesExpireOldTiles(t *testing.T) {
	runSimulation(t, 7, 5, func(c *simulatedCluster) {
		ctx, connected := context.Background(), c.initialize()
		kept, recent := buildTiles("kept", 8), buildTiles("expired-recent", 8)
		c.putTiles(connected, slices.Concat(kept, buildTiles("expired", 8)))
		c.require(connected.SetBucketLifecycle(ctx, "slides", []client.LifecycleRule{
			{IsEnabled: true, Prefix: "expired", Age: time.Minute},
			{IsEnabled: false, Prefix: "kept", Age: time.Second},
			{IsEnabled: true, Prefix: "kept", Date: c.main.WallTime().Add(time.Hour)},
		}))
		sched.Sleep(c.main, 40*time.Second)
		c.putTiles(connected, recent)
		sched.Sleep(c.main, 30*time.Second)
		c.verifyTiles(connected, slices.Concat(kept, recent))
		if count := c.getStatus().TileCount; count != 16 {
			t.Errorf("%d tiles are left, expected 16", count)
		}
	})
}
