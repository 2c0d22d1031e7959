package router

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

// pingCounter counts the pings of a transport.
type pingCounter struct {
	rpc.Transport
	count int
}

func (p *pingCounter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodPing {
		p.count++
	}
	return p.Transport.Call(ctx, address, method, timeout, body...)
}

func TestWatchPingsOnlyALeaderThatAnswersNoWrites(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		pings := &pingCounter{Transport: c.router.transport}
		c.router.transport = pings
		defer c.router.watchLeader(1).endWrite()
		for range 20 {
			if err := c.sendWrite(context.Background(), 1); err != nil {
				t.Fatal(err)
			}
			sched.Sleep(c.process, answerValidity/2)
		}
		if pings.count > 0 {
			t.Errorf("a leader that answers got %d pings", pings.count)
		}
		if sched.Sleep(c.process, answerValidity); pings.count == 0 {
			t.Error("a silent leader got no ping")
		}
	})
}
