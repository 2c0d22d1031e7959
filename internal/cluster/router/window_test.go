package router

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func TestWritesBeyondTheWindowAreRefusedUnsent(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const windowWriteCount, size = 4, minStagedWindowSize / 4
		c.script = []protocol.Status{protocol.StatusOverloaded}
		sched.RunParallel(c.process, 3*windowWriteCount, func(int) {
			if err := c.sendWrite(t.Context(), size); describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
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
		if err := c.sendWrite(t.Context(), maxStagedWindowSize); err != nil {
			t.Errorf("a write of the whole window failed after the overload: %v", err)
		}
	})
}

func TestWriteThatWasRefusedForLongLearnsItsOutcome(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.script = []protocol.Status{protocol.StatusOverloaded}
		c.process.Go(func() {
			sched.Sleep(c.process, DefaultTimeout-time.Second)
			c.script = []protocol.Status{protocol.StatusInterrupted}
			sched.Sleep(c.process, DefaultTimeout-time.Second)
			c.script = []protocol.Status{protocol.StatusOK}
		})
		if err := c.sendWrite(t.Context(), 1); err != nil {
			t.Errorf("error is %v, although the shard was interrupted for less than the timeout", err)
		}
	})
}

// The leader serves one write at a time, and the sender offers three times as many.
func TestOverloadOfASlowLeaderHasNoUnknownOutcome(t *testing.T) {
	const serviceTime, size, writeCount = 200 * time.Millisecond, 200 << 10, 150
	for _, write := range []Write{{Size: size, MutationCount: 1}, {MutationCount: size / mutationWeight}} {
		runCluster(t, 1, func(c *testCluster) {
			c.serveInTurn(serviceTime)
			write.Shard, write.Method, write.Timeout, write.Encode = 1, rpc.MethodWrite, DefaultTimeout, encodeDelete
			servedCount := 0
			sched.RunParallel(c.process, writeCount, func(index int) {
				sched.Sleep(c.process, time.Duration(index)*serviceTime/3)
				if _, err := c.router.Write(t.Context(), write); err == nil {
					servedCount++
				} else if describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
					t.Errorf("write %d of %d bytes: error is %v, expected a refusal for overload", index, write.Size, err)
				}
			})
			if servedCount < writeCount/3 || servedCount != len(c.writes) {
				t.Errorf("%d writes succeeded of %d that the leader got, expected all and at least %d", servedCount, len(c.writes), writeCount/3)
			}
		})
	}
}

func TestReadWindowLimitsOneShardAndNoWrite(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		enter := func(shard clustermap.ShardID) (func(), error) {
			read := &Read{Shard: shard, KeyCount: 8 * maxReadWeight, state: c.router.newRequest(t.Context(), shard, time.Second)}
			err := read.enterWindow(time.Second)
			return func() { read.share.Leave() }, err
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
