package simtest

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// The gateway answers 503 unless one refresh yields a lease. After a restart, the control leader has no heartbeats yet.
// With six lost nodes, the lease voters give no lease either.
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

// Only a gateway refreshes its map for a request. A shard's leader refuses Go clients until it has a lease.
func TestHealthyClusterHasLeasesAfterARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simcluster.Run(t, simcluster.Options{Seed: seed, NodeCount: 9}, func(c *simcluster.Cluster) {
			c.Initialize()
			c.Sleep(time.Second + time.Duration(seed)*100*time.Millisecond)
			restarted := c.Machines[c.WaitUntilHealthy().ControlLeader-1]
			restarted.Kill()
			restarted.Start()
			c.WaitUntilHealthy()
			if c.Sleep(100 * time.Millisecond); !restarted.Node.Agent.HasCurrentCredentials() {
				t.Errorf("seed %d: the health is ok, but %s has no lease", seed, restarted.Address)
			}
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

// Five of eleven nodes, with a quorum of the control group, are cut off.
func TestMinorityCannotRenewItsLeaseByDrainingOrRemovingNodes(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 11
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		minority := s.GetAddresses()[:5]
		s.Network.Partition(minority, s.GetAddresses()[5:])
		s.Sleep(control.LeaseExpiryTime)
		changeNode := func(transport rpc.Transport, action control.AdminAction) error {
			return getError(control.Administer(background, s.Main, transport, minority, control.AdminRequest{Action: action, Node: 11}))
		}
		for _, err := range []error{changeNode(s.Admin, control.DrainNode), changeNode(s.Admin, control.RemoveNode), changeNode(s.Operator, control.DrainNode)} {
			if s.Sleep(2 * time.Second); s.Machines[0].Node.Agent.HasCurrentCredentials() {
				s.Fatalf("the minority has renewed its lease")
			}
			if err == nil || !strings.Contains(err.Error(), "node remove --force") || strings.Contains(err.Error(), "unknown") {
				s.Fatalf("a change returned %v, expected a refusal with the remedy", err)
			}
		}
		s.Require(changeNode(s.Operator, control.RemoveNode))
		if s.Sleep(2 * time.Second); !s.Machines[0].Node.Agent.HasCurrentCredentials() {
			s.Fatalf("half of the remaining nodes have no lease after a forced removal")
		}
	})
}
