package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// runSimulation runs a cluster with one shard for each node.
func runSimulation(t *testing.T, seed uint64, nodeCount int, scenario func(c *simcluster.Cluster)) uint64 {
	t.Helper()
	return simcluster.Run(t, simcluster.Options{Seed: seed, NodeCount: nodeCount, ShardCount: nodeCount}, scenario)
}

func buildTiles(prefix string, count int) (tiles []client.Tile) {
	for index := range count {
		tiles = append(tiles, client.Tile{Key: fmt.Sprintf("%s-%d/%d", prefix, index%4, index), Data: bytes.Repeat([]byte{byte(index)}, 6000)})
	}
	return tiles
}

func putTiles(c *simcluster.Cluster, connected *client.Client, tiles []client.Tile) {
	c.T.Helper()
	for _, result := range connected.PutBatch(context.Background(), simcluster.Bucket, tiles) {
		c.Require(result.Err)
	}
}

func verifyTiles(c *simcluster.Cluster, connected *client.Client, tiles []client.Tile) {
	c.T.Helper()
	for _, expected := range tiles {
		data, _, err := connected.Get(context.Background(), simcluster.Bucket, expected.Key)
		if c.Require(err); !bytes.Equal(data, expected.Data) {
			c.T.Fatalf("tile %s has the wrong content", expected.Key)
		}
	}
}

func requireCountersAtLeast(c *simcluster.Cluster, current, previous *status.Status) {
	c.T.Helper()
	for cause := range device.CauseCount {
		name := cause.String()
		if current.CapacityBytesWritten[name] < previous.CapacityBytesWritten[name] || current.SSDBytesWritten[name] < previous.SSDBytesWritten[name] {
			c.T.Errorf("counters fell from %v and %v to %v and %v", previous.CapacityBytesWritten, previous.SSDBytesWritten, current.CapacityBytesWritten, current.SSDBytesWritten)
		}
	}
}

func TestEmptyNodesWaitForAnIdempotentBootstrap(t *testing.T) {
	for seed := range uint64(12) {
		runSimulation(t, seed, 6, func(c *simcluster.Cluster) {
			c.Sleep(10 * time.Second)
			if current := c.GetStatus(); current.Health != status.HealthUnavailable || len(current.Nodes) != 0 {
				t.Fatalf("empty nodes have status %+v", current)
			}
			interrupted := c.World.NewProcess()
			interrupted.Go(func() { _, _ = c.Bootstrap(interrupted, "first") })
			c.Sleep(time.Duration(seed) * 400 * time.Microsecond)
			interrupted.Kill()
			restarted := c.Machines[seed%6]
			restarted.Kill()
			restarted.Start()
			c.Sleep(10 * time.Millisecond)
			second, err := c.Bootstrap(c.Main, "second")
			c.Require(err)
			third, err := c.Bootstrap(c.Main, "third")
			c.Require(err)
			if current := c.WaitUntilHealthy(); third.ClusterID != second.ClusterID || current.ClusterID != second.ClusterID {
				t.Errorf("cluster IDs are %s, %s and %s", second.ClusterID, third.ClusterID, current.ClusterID)
			}
		})
	}
}

func runControlLeaderLoss(t *testing.T, seed uint64) uint64 {
	return runSimulation(t, seed, 8, func(c *simcluster.Cluster) {
		connected, tiles := c.Initialize(), buildTiles("slide", 600)
		putTiles(c, connected, tiles)
		before := c.WaitForStatus("a sealed segment", time.Minute, func(current *status.Status) bool { return current.SegmentCount > 0 })
		index := before.ControlLeader - 1
		c.Machines[index].Kill()
		killed := c.GetStatus()
		if killed.Health != status.HealthDegraded || killed.LogicalBytesWritten != before.LogicalBytesWritten {
			t.Errorf("after the kill, health is %s with %d logical bytes, expected degraded with %d", killed.Health, killed.LogicalBytesWritten, before.LogicalBytesWritten)
		}
		requireCountersAtLeast(c, killed, before)
		repaired := c.WaitUntilHealthy()
		if lost := repaired.Nodes[index]; lost.State != clustermap.NodeLost || lost.ReplicaCount != 0 {
			t.Errorf("health is ok, but the killed node is %+v", lost)
		}
		c.Machines[index].Destroy()
		c.Machines[index].Start()
		returned := c.WaitForStatus("the earlier placement", time.Minute, func(current *status.Status) bool {
			return current.Health == status.HealthOK && current.Nodes[index].ReplicaCount == before.Nodes[index].ReplicaCount && current.Nodes[index].LeaderCount == 1
		})
		requireCountersAtLeast(c, returned, repaired)
		if len(returned.Nodes) != 8 {
			t.Errorf("the cluster has %d node IDs, expected 8", len(returned.Nodes))
		}
		verifyTiles(c, connected, tiles)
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

func TestOldAndCorruptSSDsAreSetAside(t *testing.T) {
	runSimulation(t, 1, 6, func(c *simcluster.Cluster) {
		connected, tiles := c.Initialize(), buildTiles("slide", 100)
		putTiles(c, connected, tiles)
		target := c.Machines[1]
		target.Kill()
		oldSSD, oldStore := target.SSD.Clone(), target.Store.Clone()
		target.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
		target.Start()
		if c.WaitUntilHealthy(); !errors.Is(target.Failure, journal.ErrCorrupt) {
			t.Errorf("the failure of a corrupt SSD is %v", target.Failure)
		}
		target.Kill()
		target.SSD, target.Store = oldSSD, oldStore
		target.Start()
		if c.WaitUntilHealthy(); !errors.Is(target.Failure, replication.ErrRolledBack) || target.Node.Identity.NodeID != 2 {
			t.Errorf("the failure of an old SSD is %v, and its node has ID %d", target.Failure, target.Node.Identity.NodeID)
		}
		verifyTiles(c, connected, tiles)
	})
}

func TestShardsServeAfterARestartWithoutTheControlGroup(t *testing.T) {
	runSimulation(t, 2, 10, func(c *simcluster.Cluster) {
		connected := c.Initialize()
		// The control group is on nodes 1 to 5, and shard 6 on nodes 6 to 10.
		putTiles(c, connected, buildTiles("slide", 40))
		c.Sleep(2 * time.Second)
		before := c.GetStatus()
		for _, member := range c.Machines {
			member.Kill()
		}
		for _, member := range c.Machines[3:] {
			member.Start()
		}
		current := c.WaitForStatus("6 serving shards", time.Minute, func(current *status.Status) bool { return current.ServingShardCount >= 6 })
		if _, exists := c.Machines[9].Node.Agent.GetMap().Buckets[simcluster.Bucket]; !exists || current.ControlLeader != 0 {
			t.Errorf("bucket is cached: %v; control leader is %d", exists, current.ControlLeader)
		}
		if err := connected.CreateBucket(context.Background(), "other"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("CreateBucket without the control group gave %v", err)
		}
		c.Machines[0].Start()
		current = c.WaitForStatus("a control leader", time.Minute, func(current *status.Status) bool { return current.ControlLeader != 0 })
		requireCountersAtLeast(c, current, before)
	})
}

func TestNodeIsAddedDrainedAndRemoved(t *testing.T) {
	runSimulation(t, 3, 5, func(c *simcluster.Cluster) {
		connected, tiles := c.Initialize(), buildTiles("slide", 400)
		putTiles(c, connected, tiles)
		c.AddMachine().Start()
		c.WaitForStatus("replicas on node 6", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 6 && current.Nodes[5].ReplicaCount > 0 })
		_, err := c.Administer(control.AdminRequest{Action: control.DrainNode, Node: 1})
		c.Require(err)
		c.WaitForStatus("node 1 drained", time.Minute, func(current *status.Status) bool { return current.Nodes[0].IsDrained })
		_, err = c.Administer(control.AdminRequest{Action: control.RemoveNode, Node: 1})
		c.Require(err)
		c.Sleep(3 * time.Second)
		if c.WaitUntilHealthy(); !errors.Is(c.Machines[0].Failure, control.ErrRemoved) {
			t.Errorf("the failure of the removed node is %v", c.Machines[0].Failure)
		}
		c.Machines[1].Kill()
		c.Machines[2].Kill()
		verifyTiles(c, connected, tiles)
	})
}

func TestChangesReachEveryNodeBeforeTheyReturn(t *testing.T) {
	runSimulation(t, 4, 9, func(c *simcluster.Cluster) {
		c.Initialize()
		ctx, reader := context.Background(), c.Network.Attach(c.Main, "reader:1", "READER")
		credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}}
		listed, err := c.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: "READER", Credential: credential})
		if c.Require(err); len(listed.Credentials) != 2 || listed.Credentials["READER"].SecretKey != "" {
			t.Errorf("listed credentials are %+v", listed.Credentials)
		}
		getMap := func(address string) protocol.MapResponse {
			response, err := rpc.CallJSON[protocol.MapResponse](ctx, reader, address, rpc.MethodGetMap, time.Second, protocol.GetMapRequest{})
			c.Require(err)
			return response
		}
		for _, address := range c.GetAddresses() {
			if response := getMap(address); response.Status != protocol.StatusOK || len(response.Map.Credentials) != 0 || len(response.Map.Buckets) != 1 {
				t.Errorf("%s answered %+v", address, response)
			}
		}
		if _, err := control.Administer(ctx, c.Main, reader, c.GetAddresses(), control.AdminRequest{Action: control.ListCredentials}); err == nil {
			t.Error("a read credential listed the credentials")
		}
		if !status.Collect(ctx, c.Main, reader, c.GetAddresses()).IsDenied {
			t.Error("a read credential got the status")
		}
		for _, test := range []struct {
			caller  rpc.Transport
			id      byte
			status  protocol.Status
			outcome protocol.Outcome
		}{
			{reader, 1, protocol.StatusDenied, protocol.OutcomeOK}, {c.Admin, 1, protocol.StatusOK, protocol.OutcomeOK},
			{c.Admin, 1, protocol.StatusOK, protocol.OutcomeOK}, {c.Admin, 2, protocol.StatusOK, protocol.OutcomeConditionFailed},
		} {
			request := protocol.BucketRequest{ID: protocol.RequestID{test.id}, Action: protocol.BucketCreate, Name: "other"}
			response, err := rpc.CallJSON[protocol.MapResponse](ctx, test.caller, c.Machines[8].Address, rpc.MethodChangeBucket, time.Minute, request)
			if c.Require(err); response.Status != test.status || response.Outcome != test.outcome {
				t.Errorf("request %d has status %d and outcome %d, expected %d and %d", test.id, response.Status, response.Outcome, test.status, test.outcome)
			}
		}
		_, err = c.Administer(control.AdminRequest{Action: control.RevokeCredential, AccessKey: "READER"})
		c.Require(err)
		for _, address := range c.GetAddresses() {
			if response := getMap(address); response.Status != protocol.StatusDenied {
				t.Errorf("%s answered a revoked credential with status %d", address, response.Status)
			}
		}
	})
}

func TestIsolatedControlLeaderNeverReturnsAnOldMap(t *testing.T) {
	runSimulation(t, 5, 6, func(c *simcluster.Cluster) {
		c.Initialize()
		deposed := c.Machines[c.GetStatus().ControlLeader-1]
		deposed.Process.Pause()
		c.Network.Isolate(deposed.Address)
		c.Require(c.Machines[5].Node.Client.CreateBucket(context.Background(), "other"))
		deposed.Process.Resume()
		if _, err := deposed.Node.Agent.RefreshMap(context.Background()); err == nil {
			t.Error("RefreshMap succeeded on an isolated node")
		}
		c.Network.Heal()
		current := c.WaitUntilHealthy()
		if slices.ContainsFunc(current.Nodes, func(member status.Node) bool { return member.State != clustermap.NodeUp }) || len(deposed.Node.Agent.GetMap().Buckets) != 2 {
			t.Errorf("after healing, nodes are %+v", current.Nodes)
		}
	})
}

// The test ends before the second save of the verified time, which TestIdleClusterSavesTheVerifiedTimeRarely measures.
func TestIdleClusterWritesNothing(t *testing.T) {
	runSimulation(t, 6, 6, func(c *simcluster.Cluster) {
		putTiles(c, c.Initialize(), buildTiles("slide", 10))
		sumWritten := func() (total int64) {
			for _, member := range c.Machines {
				for _, count := range member.SSD.GetCounters().Written {
					total += count
				}
			}
			return total
		}
		c.Sleep(5 * time.Minute)
		before := sumWritten()
		c.Sleep(5 * time.Minute)
		if written := sumWritten() - before; written != 0 {
			t.Errorf("idle nodes wrote %d bytes in 5 minutes", written)
		}
	})
}

func TestLifecycleRulesExpireOldTiles(t *testing.T) {
	runSimulation(t, 7, 5, func(c *simcluster.Cluster) {
		ctx, connected := context.Background(), c.Initialize()
		kept, recent := buildTiles("kept", 8), buildTiles("expired-recent", 8)
		putTiles(c, connected, slices.Concat(kept, buildTiles("expired", 8)))
		c.Require(connected.SetBucketLifecycle(ctx, simcluster.Bucket, []client.LifecycleRule{
			{IsEnabled: true, Prefix: "expired", Age: time.Minute},
			{IsEnabled: false, Prefix: "kept", Age: time.Second},
			{IsEnabled: true, Prefix: "kept", Date: c.Main.WallTime().Add(time.Hour)},
		}))
		c.Sleep(40 * time.Second)
		putTiles(c, connected, recent)
		c.Sleep(30 * time.Second)
		verifyTiles(c, connected, slices.Concat(kept, recent))
		if count := c.GetStatus().TileCount; count != 16 {
			t.Errorf("%d tiles are left, expected 16", count)
		}
	})
}
