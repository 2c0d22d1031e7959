package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/protocol"
)

func TestScatteredBatchSurvivesLossDamageAndShardChanges(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, network *simnet.Network) {
		cluster.setShardCount(2 * maxSmallReadCount)
		// The large tiles need several responses.
		tiles := slices.Concat(makeTiles("large/%d", 12, 1<<20), makeTiles("s%d/t", 1000, 4))
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
		network.SetFaults(simnet.Faults{LossProbability: 0.1})
		expectContents(t, client, tiles)
		cluster.setShardCount(2*maxSmallReadCount + 99)
		expectContents(t, client, tiles)
		cluster.editRead = func(result *protocol.ReadResult) { result.Data = []byte("junk") }
		cluster.world.After(2*time.Second, func() { cluster.editRead = func(*protocol.ReadResult) {} })
		expectContents(t, client, tiles[12:])
	})
}

func TestScatteredBatchesWaitForAFullWindow(t *testing.T) {
	runSimulation(t, 1, func(_ *fakeCluster, client *Client, _ *simnet.Network) {
		tiles := makeTiles("s%d/t", 100, 4)
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
		sched.RunParallel(client.scheduler, 500, func(int) { expectContents(t, client, tiles) })
	})
}

func TestScatteredBatchEndsWithItsContext(t *testing.T) {
	cluster, client := dialFakeCluster(t)
	tiles := makeTiles("s%d/t", 20, 4)
	expectSuccess(t, client.PutBatch(t.Context(), testBucket, tiles))
	var buffer Buffer
	ctx, cancel := context.WithTimeout(WithBuffer(t.Context(), &buffer), 50*time.Millisecond)
	defer cancel()
	cluster.mutex.Lock()
	for _, result := range client.GetBatch(ctx, testBucket, listKeys(tiles)) {
		expectError(t, result.Err, context.DeadlineExceeded)
	}
	cluster.mutex.Unlock()
	buffer.Release()
	expectContents(t, client, tiles)
}
