package router

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

// Each write is sent to the paused leader, and then to its successor.
func TestWritesThatWaitForAnElectionReachNoFollower(t *testing.T) {
	const writeCount = 100
	for seed := range uint64(4) {
		runCluster(t, seed, func(c *testCluster) {
			c.hasHints = seed%2 == 0
			if err := c.sendWrite(t.Context(), 0); err != nil {
				t.Fatal(err)
			}
			c.processes[c.leader].Pause()
			c.world.After(2*time.Second, func() { c.leader, c.fence.Term = 4, 3 })
			sched.RunParallel(c.process, writeCount, func(index int) {
				sched.Sleep(c.process, time.Duration(index)*15*time.Millisecond)
				if err := c.sendWrite(t.Context(), 0); err != nil {
					t.Errorf("seed %d: write %d: %v", seed, index, err)
				}
			})
			if c.misroutedCount > 0 || len(c.writes) != 1+writeCount {
				t.Errorf("seed %d: followers got %d writes, and leaders %d", seed, c.misroutedCount, len(c.writes))
			}
		})
	}
}
