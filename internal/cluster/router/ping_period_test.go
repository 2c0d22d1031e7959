package router

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

// Two attempts wait for the same unresponsive node. The next step of the later one must not wait for a second unresponsive node.
func TestFailedAttemptAtASuspectNodeRenewsThePingPeriod(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for range 2 {
			sched.Sleep(c.process, 2*pingPeriod)
			failed := c.router.newRequest(t.Context(), 1, DefaultTimeout)
			if _, err := failed.classifyError(6, rpc.ErrConnectionLost); err != nil {
				t.Error(err)
			}
		}
		next := c.router.newRequest(t.Context(), 1, DefaultTimeout)
		if node := next.chooseNode(c.cachedMap); node != nil {
			t.Errorf("node %d gets the next request without a ping", node.ID)
		}
	})
}
