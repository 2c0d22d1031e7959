package router

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
)

func TestWritesBeyondTheWindowAreRefusedUnsent(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const windowWriteCount = stagedWindowSize / protocol.MaxWriteBytes
		c.script = []protocol.Status{protocol.StatusOverloaded}
		sched.RunParallel(c.process, 3*windowWriteCount, func(int) {
			if err := c.sendWrite(t.Context(), protocol.MaxWriteBytes); describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
				t.Errorf("error is %v, expected a refusal for overload", err)
			}
		})
		sentIDs := map[protocol.RequestID]bool{}
		for _, write := range c.writes {
			sentIDs[write.ID] = true
		}
		if len(sentIDs) != windowWriteCount {
			t.Errorf("%d writes reached the leader, expected %d", len(sentIDs), windowWriteCount)
		}
		c.script = []protocol.Status{protocol.StatusOK}
		if err := c.sendWrite(t.Context(), stagedWindowSize); err != nil {
			t.Errorf("a write of the whole window failed after the overload: %v", err)
		}
	})
}

func TestReadWindowLimitsOneShardAndNoWrite(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		enter := func(shard clustermap.ShardID) (func(), error) {
			return c.router.EnterReadWindow(t.Context(), shard, 8*maxReadWeight, time.Second)
		}
		var leave func()
		for range readWindowSize / maxReadWeight {
			var err error
			if leave, err = enter(1); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := enter(1); describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
			t.Errorf("error is %v, expected a refusal for overload", err)
		}
		c.script = []protocol.Status{protocol.StatusOK}
		if _, err := enter(2); errors.Join(err, c.sendWrite(t.Context(), 1)) != nil {
			t.Error("a full read window stopped another shard's read, or a write")
		}
		leave()
		if _, err := enter(1); err != nil {
			t.Errorf("a read failed after another had left: %v", err)
		}
	})
}
