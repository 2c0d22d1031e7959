package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/control"
	"stripeseal/internal/sched"
	"stripeseal/internal/simcluster"
)

// The gateway answers 503 unless one refresh yields a lease. After a restart, the control leader has no heartbeats yet.
// With six lost nodes, the witnesses give no lease either.
func TestRefreshUnderANewControlLeaderYieldsALease(t *testing.T) {
	t.Parallel()
	for seed, lostCount := range []int{0, 0, 6, 6} {
		simcluster.Run(t, simcluster.Options{Seed: uint64(seed), NodeCount: 11}, func(c *simcluster.Cluster) {
			c.Initialize()
			for _, machine := range c.Machines[:lostCount] {
				machine.Kill()
				c.Sleep(30 * time.Second)
				c.WaitUntilHealthy()
			}
			restarted := c.Machines[lostCount:]
			for _, machine := range restarted {
				machine.Kill()
			}
			startIfStopped(restarted...)
			sched.RunParallel(c.Main, len(restarted), func(index int) {
				machine := restarted[index]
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

func TestClusterServesWithoutADrainedMajority(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 11}, func(s *recoveryScenario) {
		drainNodes(s.Cluster, 6, 7, 8, 9, 10, 11)
		for _, machine := range s.Machines[5:] {
			machine.Kill()
		}
		s.Sleep(control.LeaseExpiryTime + time.Second)
		s.deleteTile("old-0/002")
	})
}
