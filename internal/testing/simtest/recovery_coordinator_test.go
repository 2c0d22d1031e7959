package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// handlerFilter fails the calls for which hasHandler is false, as a node without that handler does.
type handlerFilter struct {
	rpc.Transport
	hasHandler func(address string, method rpc.Method) bool
}

func (f handlerFilter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if !f.hasHandler(address, method) {
		return nil, fmt.Errorf("%w: peer has no handler for the method", rpc.ErrNotSent)
	}
	return f.Transport.Call(ctx, address, method, timeout, body...)
}

func (s *recoveryScenario) recoverWithHandlers(hasHandler func(address string, method rpc.Method) bool) {
	s.T.Helper()
	command := s.newCommand(&strings.Builder{})
	command.Transport, command.NodeSecrets = handlerFilter{s.Network.Attach(s.Main, "operator:1", ""), hasHandler}, []string{simcluster.NodeSecret}
	s.Require(command.Recover(background, true))
	s.WaitUntilHealthy()
}

func TestNodeOfAnEarlierReleaseCoordinatesNoRecovery(t *testing.T) {
	for _, lostCount := range []int{3, 5} {
		t.Run(fmt.Sprint(lostCount, " of 5 SSDs"), func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
				s.waitForCheckpoints()
				loseSSDs(s.Machines[len(s.Machines)-lostCount:])
				s.recoverWithHandlers(func(address string, method rpc.Method) bool {
					isEarlier := address == s.Machines[0].Address
					if isEarlier && (method == rpc.MethodPlanRecovery || method == rpc.MethodExecuteRecovery) {
						s.Fatalf("the node of the earlier release got method %d", method&^rpc.Public)
					}
					return !isEarlier || method != rpc.MethodProbeCoordinator
				})
			})
		})
	}
}

// A node serves other nodes before it has confirmed its map, and clients only afterwards.
func TestRecoveryWaitsUntilAnAdmittedNodeServesClients(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		loseSSDs(s.Machines)
		confirmedAt := s.World.Now() + 20*time.Second
		s.recoverWithHandlers(func(_ string, method rpc.Method) bool { return method&rpc.Public == 0 || s.World.Now() >= confirmedAt })
	})
}

func TestRecoveryWithOnlyEarlierSurvivorsAdvisesAnUpgrade(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, Seed: 1}, func(s *recoveryScenario) {
		loseSSDs(s.Machines[2:])
		command := s.newCommand(&strings.Builder{})
		command.NodeSecrets = []string{simcluster.NodeSecret}
		command.Transport = handlerFilter{s.Network.Attach(s.Main, "operator:1", ""), func(_ string, method rpc.Method) bool { return method != rpc.MethodProbeCoordinator }}
		if err := command.Recover(background, true); err == nil || !strings.Contains(err.Error(), "restart the nodes") || strings.Contains(err.Error(), "--config") {
			s.Fatalf("recover returned %v, expected the advice to restart the nodes", err)
		}
	})
}
