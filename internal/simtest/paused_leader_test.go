package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/shard/codec"
	"stripeseal/internal/simcluster"
)

// The leader has only followed the later delete, so it asks the other replicas for its age. Its clock stops
// between the gateway's reading and that query.
func TestLeaderClockThatStopsBeforeAHistoryQueryDoesNotHideDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		gateway := r.newCaller("gateway:1")
		r.Require(r.observer.putTiles(background, r.newTile(key, 100), r.newTile("slide/1", 100)))
		abandoned := newRemoteCaller(gateway.process, time.Millisecond)
		r.Sleep(2 * minCallerTimeout)
		r.Require(r.observer.deleteTiles(background, key))
		// The two followers that remain cannot replace the paused leader.
		for _, voter := range r.findShard()[:2] {
			voter.Kill()
		}
		r.Sleep(5 * failoverTime)
		r.onStep = func(step simcluster.Step) {
			if step.Method == codec.MethodReadHistory {
				r.onStep = nil
				step.Machine.Process.PauseWithClock()
				r.World.After(400*time.Millisecond, step.Machine.Process.Resume)
				r.Sleep(time.Microsecond)
			}
		}
		if r.requireRefusedPut(gateway.client, abandoned, key); r.onStep != nil {
			r.Fatalf("the leader has sent no history query")
		}
	})
}
