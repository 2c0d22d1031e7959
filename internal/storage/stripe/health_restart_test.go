package stripe

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// fixedTimeScheduler has a clock that never advances, so no avoidance expires.
type fixedTimeScheduler struct{ sched.Real }

func (fixedTimeScheduler) Now() time.Duration { return time.Second }

func TestRestartEndsTheAvoidanceOfAFailingNode(t *testing.T) {
	observer := &health{scheduler: fixedTimeScheduler{}, nodes: map[clustermap.NodeID]nodeHealth{}}
	node := &clustermap.Node{ID: 1, State: clustermap.NodeUp}
	for range 3 {
		node.StorageEpoch++
		if rank := observer.getWriteRank(node, device.CauseSeal); rank != rankHealthy {
			t.Errorf("the rank at the start of epoch %d is %d, expected %d", node.StorageEpoch, rank, rankHealthy)
		}
		observer.recordResult(node.ID, rpc.ErrNotSent)
		if rank := observer.getWriteRank(node, device.CauseSeal); rank != rankFailing {
			t.Errorf("the rank after a failure in epoch %d is %d, expected %d", node.StorageEpoch, rank, rankFailing)
		}
	}
}
