package control

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

func TestFirstReleaseWitnessRenewsLeaseUnlessItsMapIsNewer(t *testing.T) {
	current := newLevel1State(t)
	for witnessVersion, expected := range map[uint64]bool{current.Version: true, current.Version + 1: false} {
		// As in the first release, this node has no handler for methodQueryMap.
		witness, err := rpc.NewEndpoint(rpc.Config{ListenAddress: "127.0.0.1:0", NodeSecret: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { witness.Close() })
		rpc.HandleJSON(witness, methodPushDelta, func(string, *delta) (uint64, error) { return witnessVersion, nil })
		for index := range current.Nodes {
			current.Nodes[index].Address = witness.GetAddress()
		}
		agent := &Agent{config: AgentConfig{Scheduler: sched.Real{}, Transport: witness}}
		agent.state.Store(current)
		if agent.pollWitnesses(); agent.HasCurrentCredentials() != expected {
			t.Errorf("with map version %d and witnesses at %d, HasCurrentCredentials is not %v", current.Version, witnessVersion, expected)
		}
	}
}
