package router

import (
	"testing"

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
