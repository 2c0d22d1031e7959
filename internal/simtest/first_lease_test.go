package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/sched"
	"stripeseal/internal/simcluster"
)

// The gateway answers 503 unless one refresh yields a lease. After a restart, the control leader has no heartbeats yet.
func TestRefreshUnderANewControlLeaderYieldsALease(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		simcluster.Run(t, simcluster.Options{Seed: seed, NodeCount: 9}, func(c *simcluster.Cluster) {
			c.Initialize()
			for _, machine := range c.Machines {
				machine.Kill()
			}
			startIfStopped(c.Machines...)
			sched.RunParallel(c.Main, len(c.Machines), func(index int) {
				machine := c.Machines[index]
				for machine.Node == nil || getError(machine.Node.Agent.RefreshMap(background)) != nil {
					c.Sleep(time.Millisecond)
				}
				if !machine.Node.Agent.HasCurrentCredentials() {
					t.Errorf("seed %d: %s has no lease after its first refresh", seed, machine.Address)
				}
			})
		})
	}
}
