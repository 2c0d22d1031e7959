package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func TestFirstReadersOfTheFeedShareItsOpening(t *testing.T) {
	const shardCount, readerCount = 10, 100
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: shardCount}, func(r *trial) {
		r.Sleep(5 * time.Second)
		flushCount := 0
		r.onStep = func(step simcluster.Step) {
			if step.Method == rpc.MethodFlushChanges {
				flushCount++
			}
		}
		sched.RunParallel(r.Main, readerCount, func(int) {
			r.Require(getError(r.observer.client.ReadChanges(background, simcluster.Bucket, client.ChangeOptions{Cursor: client.CursorNow})))
		})
		if flushCount == 0 || flushCount > 3*shardCount {
			r.Fatalf("%d readers have caused %d calls to %d shards, expected about one to each", readerCount, flushCount, shardCount)
		}
	})
}
