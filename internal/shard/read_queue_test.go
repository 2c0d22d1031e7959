package shard_test

import (
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

func TestReadThatHasQueuedForTooLongIsRefused(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		m.put(m.newSlide("slide", 100)...) // So many keys need a task.
		request := protocol.ReadRequest{Bucket: simcluster.Bucket, Keys: m.listKeys("")}
		id := m.getMap().FindShard(tile.NewRoutingKey(request.Bucket, request.Keys[0])).ID
		for index, expected := range []protocol.Status{protocol.StatusOK, protocol.StatusOverloaded} {
			leader, queueTime, isDone := m.waitForShardLeader(id), time.Duration(1+2*index)*time.Second, false
			var status protocol.Status
			leader.Process.Go(func() { status, isDone = leader.Node.Shards.ReadAfterQueueing(id, request, queueTime), true })
			m.Sleep(queueTime)
			if m.pollUntil(func() bool { return isDone }); status != expected {
				m.Fatalf("a read that has queued for %v has status %v, expected %v", queueTime, status, expected)
			}
		}
	})
}
