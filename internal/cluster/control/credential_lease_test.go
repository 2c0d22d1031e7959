package control

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

func TestFirstReleaseLeaseVoterRenewsLeaseUnlessItsMapIsNewer(t *testing.T) {
	current := newLevel1State(t)
	for leaseVoterVersion, expected := range map[uint64]bool{current.Version: true, current.Version + 1: false} {
		// As in the first release, this node has no handler for rpc.MethodQueryMap.
		leaseVoter, err := rpc.NewEndpoint(rpc.Config{ListenAddress: "127.0.0.1:0", NodeSecret: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { leaseVoter.Close() })
		rpc.HandleJSON(leaseVoter, rpc.MethodPushDelta, func(string, *delta) (uint64, error) { return leaseVoterVersion, nil })
		for index := range current.Nodes {
			current.Nodes[index].Address = leaseVoter.GetAddress()
		}
		agent := &Agent{config: AgentConfig{Scheduler: sched.Real{}, Transport: leaseVoter}}
		agent.state.Store(current)
		if agent.pollLeaseVoters(); agent.HasCurrentCredentials() != expected {
			t.Errorf("with map version %d and witnesses at %d, HasCurrentCredentials is not %v", current.Version, leaseVoterVersion, expected)
		}
	}
}
