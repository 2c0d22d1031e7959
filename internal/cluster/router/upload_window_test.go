package router

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func (c *testCluster) addShard(node clustermap.NodeID) clustermap.ShardID {
	shard := clustermap.ShardID(len(c.currentMap.Shards) + 1)
	c.currentMap = &clustermap.Map{Nodes: c.currentMap.Nodes, Shards: append(c.currentMap.Shards, clustermap.Shard{ID: shard, Nodes: []clustermap.NodeID{node}})}
	c.cachedMap = c.currentMap
	return shard
}

// sendUpload sends the largest direct write to a new shard on node.
func (c *testCluster) sendUpload(ctx context.Context, node clustermap.NodeID) error {
	_, err := c.router.Write(ctx, Write{Shard: c.addShard(node), Method: rpc.MethodWriteDirect, Timeout: 40 * time.Second, Size: protocol.MaxDirectWriteBytes, Encode: encodeDelete})
	return err
}

// serveInTurn makes the leader serve one write at a time. It returns the most writes that the leader has held.
func (c *testCluster) serveInTurn(serviceTime time.Duration) (maxHeldCount *int) {
	turn, heldCount, maxHeldCount := sched.NewSemaphore(c.process, 1), 0, new(0)
	c.onWrite = func() {
		heldCount++
		*maxHeldCount = max(*maxHeldCount, heldCount)
		turn.Acquire(context.Background(), 1, sched.Forever)
		defer turn.Release(1)
		sched.Sleep(c.process, serviceTime)
		heldCount--
	}
	return maxHeldCount
}

func TestExcessUploadsToManyShardsAreRefusedUnsent(t *testing.T) {
	const serviceTime, uploadCount = 100 * time.Millisecond, 300
	runCluster(t, 1, func(c *testCluster) {
		maxHeldCount, servedCount := c.serveInTurn(serviceTime), 0
		sched.RunParallel(c.process, uploadCount, func(index int) {
			sched.Sleep(c.process, time.Duration(index)*serviceTime/2)
			startedAt := c.process.Now()
			if err := c.sendUpload(t.Context(), c.leader); err == nil {
				servedCount++
			} else if describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
				t.Errorf("upload %d: error is %v, expected a refusal for overload", index, err)
			}
			if elapsed := c.process.Now() - startedAt; elapsed > DefaultTimeout {
				t.Errorf("upload %d took %v", index, elapsed)
			}
		})
		if servedCount < uploadCount/2 || servedCount != len(c.writes) {
			t.Errorf("%d uploads succeeded of %d that the leader got, expected all and at least %d", servedCount, len(c.writes), uploadCount/2)
		}
		if limit := int(2 * uploadWindowLimits.TargetTime / serviceTime); *maxHeldCount > limit {
			t.Errorf("the leader held %d uploads, expected at most %d", *maxHeldCount, limit)
		}
	})
}

func TestSmallUploadBacklogWaitsForASlowCluster(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.serveInTurn(time.Second)
		sched.RunParallel(c.process, int(uploadWindowLimits.MinSize+maxUploadBacklog)/protocol.MaxDirectWriteBytes, func(index int) {
			if err := c.sendUpload(t.Context(), c.leader); err != nil {
				t.Errorf("upload %d: %v", index, err)
			}
		})
	})
}

func TestShardsWithoutALeaderDoNotHoldTheUploadWindow(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.hasHints = false
		for range uploadWindowLimits.MinSize / protocol.MaxDirectWriteBytes {
			c.process.Go(func() { _ = c.sendUpload(t.Context(), c.leader+1) })
		}
		sched.Sleep(c.process, time.Millisecond)
		startedAt := c.process.Now()
		err := c.sendUpload(t.Context(), c.leader)
		if elapsed := c.process.Now() - startedAt; err != nil || elapsed > leaderlessTimeout+leaderCheckInterval {
			t.Errorf("an upload to a shard with a leader took %v, and its error is %v", elapsed, err)
		}
	})
}

// An import on a slow link has eight batches in flight, of which the last of a slide is small.
func TestSmallUploadWaitsBehindLargeOnes(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.onWrite = func() { sched.Sleep(c.process, max(10*time.Second-c.process.Now(), 0)) }
		for range 7 {
			c.process.Go(func() { _ = c.sendUpload(t.Context(), c.leader) })
		}
		sched.Sleep(c.process, time.Millisecond)
		if _, err := c.router.Write(t.Context(), Write{Shard: 1, Method: rpc.MethodWriteDirect, Timeout: DefaultTimeout, Size: 1 << 20, Encode: encodeDelete}); err != nil {
			t.Error(err)
		}
	})
}

func TestUploadsOfTinyTilesWaitInTheSender(t *testing.T) {
	const serviceTime, uploadCount, tileCount, tileSize = time.Second, 16, 32768, 200
	runCluster(t, 1, func(c *testCluster) {
		maxHeldCount := c.serveInTurn(serviceTime)
		sched.RunParallel(c.process, uploadCount, func(index int) {
			write := Write{Shard: c.addShard(c.leader), Method: rpc.MethodWriteDirect, Timeout: DefaultTimeout, Size: tileCount * tileSize, MutationCount: tileCount, Encode: encodeDelete}
			if _, err := c.router.Write(t.Context(), write); err != nil {
				t.Errorf("upload %d failed after the leader had held %d: %v", index, *maxHeldCount, err)
			}
		})
	})
}

// Each write takes longer than the window's target time, however few are in flight.
func TestClientsUploadWindowGrowsWithTheCluster(t *testing.T) {
	const writeTime, workerCount = 1500 * time.Millisecond, 16
	for nodeCount, expectedCount := range map[int]int{12: 4, 100: workerCount} {
		runCluster(t, 1, func(c *testCluster) {
			c.router.AdaptToLink()
			c.currentMap.Nodes = append(c.currentMap.Nodes, make([]clustermap.Node, nodeCount-len(c.currentMap.Nodes))...)
			heldCount, maxHeldCount := 0, 0
			c.onWrite = func() {
				heldCount++
				maxHeldCount = max(maxHeldCount, heldCount)
				sched.Sleep(c.process, writeTime)
				heldCount--
			}
			sched.RunLimited(c.process, 6*workerCount, workerCount, func(index int) {
				if err := c.sendUpload(t.Context(), c.leader); err != nil {
					t.Errorf("upload %d: %v", index, err)
				}
			})
			if maxHeldCount != expectedCount {
				t.Errorf("%d nodes held %d uploads, expected %d", nodeCount, maxHeldCount, expectedCount)
			}
		})
	}
}
