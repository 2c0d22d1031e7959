package router

import (
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// delayedTransport calls onCall before each call that is no ping, and returns its error.
type delayedTransport struct {
	rpc.Transport
	onCall func() error
}

func (d delayedTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method != rpc.MethodPing {
		if err := d.onCall(); err != nil {
			return nil, err
		}
	}
	return d.Transport.Call(ctx, address, method, timeout, body...)
}

func TestInterruptedTransferIsRepeated(t *testing.T) {
	const transferTime = 2 * DefaultTimeout
	for name, send := range map[string]func(*testCluster) error{
		"Write": func(c *testCluster) error { return c.sendWrite(t.Context(), 1) },
		"Call": func(c *testCluster) error {
			_, err := c.router.Call(t.Context(), 1, rpc.MethodWrite, DefaultTimeout, encodeDelete(protocol.RequestID{}, c.fence)...)
			return err
		},
	} {
		runCluster(t, 1, func(c *testCluster) {
			c.router.AdaptToLink()
			if err := send(c); err != nil {
				t.Error(err)
			}
			c.router.transport = delayedTransport{c.router.transport, func() error {
				if c.leader == 2 {
					return nil
				}
				sched.Sleep(c.process, transferTime)
				c.leader = 2
				return &rpc.TransferError{Err: rpc.ErrConnectionLost, Duration: transferTime}
			}}
			if err := send(c); err != nil || c.leader != 2 {
				t.Errorf("%s returned %v with the leader %d, expected a success after the failover", name, err, c.leader)
			}
		})
	}
}

func TestSmallWriteOutlastsItsWaitBehindBatches(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.router.AdaptToLink()
		c.leader, c.router.transport = 2, delayedTransport{c.router.transport, func() error {
			sched.Sleep(c.process, 2*DefaultTimeout)
			return nil
		}}
		if err := c.sendWrite(t.Context(), 1); err != nil {
			t.Error(err)
		}
	})
}

func TestSmallRequestsAndWaitingBatchesDoNotRefuseEachOther(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.router.AdaptToLink()
		c.onWrite = func() {
			if len(c.writes) == 1 {
				sched.Sleep(c.process, uploadWaitTimeout+5*time.Second)
			}
		}
		// The upload fills the link, and the batch waits for it.
		writes := []Write{
			{Shard: 1, Method: rpc.MethodWriteDirect, Timeout: time.Minute, Size: protocol.MaxWriteBytes, Encode: encodeDelete},
			{Shard: 1, Method: rpc.MethodWrite, Timeout: DefaultTimeout, Size: minStagedWindowSize, MutationCount: 2, Encode: encodeDelete},
			{Shard: 1, Method: rpc.MethodWrite, Timeout: DefaultTimeout, Size: 1, MutationCount: 1, Encode: encodeDelete},
			{Shard: 2, Method: rpc.MethodWrite, Timeout: DefaultTimeout, Size: 1, MutationCount: 1, Encode: encodeDelete},
		}
		outcomes := make([]string, len(writes))
		sched.RunParallel(c.process, len(writes), func(index int) {
			sched.Sleep(c.process, time.Duration(index)*time.Second)
			_, err := c.router.Write(t.Context(), writes[index])
			outcomes[index] = describeOutcome(err)
		})
		if expected := []string{"", "", "", describeStatus(protocol.StatusUnavailable)}; !slices.Equal(outcomes, expected) {
			t.Errorf("the outcomes are %q, expected %q, because only shard 2 has no leader", outcomes, expected)
		}
	})
}
