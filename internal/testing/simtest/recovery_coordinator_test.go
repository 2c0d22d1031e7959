package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/node"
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

// rangeRemover gives each survey the form of version 2, which lacks the range of a replica, while isActive is set.
type rangeRemover struct {
	rpc.Transport
	isActive *bool
}

func (r rangeRemover) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := r.Transport.Call(ctx, address, method, timeout, body...)
	if *r.isActive && method == rpc.MethodSurveyReplicas {
		response = bytes.ReplaceAll(response, []byte(`"range":`), []byte(`"unknown":`))
	}
	return response, err
}

// The survivors have the whole child, which has no checkpoint yet. The parent's checkpoint would undo a delete.
func TestRecoveryKeepsAChildWhoseSurvivorsRunAnEarlierRelease(t *testing.T) {
	isEarlier, options := false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = rangeRemover{partRejector{config.Transport, &isEarlier}, &isEarlier}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isEarlier = true
		s.splitShard()
		for number := range 6 {
			s.deleteTile(fmt.Sprintf("old-%d/002", number))
		}
		s.Sleep(time.Second)
		loseSSDs(s.Machines[1:4])
		if output, err := s.recoverAsNode(true, simcluster.NodeSecret); !strings.Contains(fmt.Sprint(err), "with this release") {
			s.Fatalf("recover returned %v, expected a request to upgrade a survivor:\n%s", err, output)
		}
		isEarlier = false
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}

// earlierReleaseProbe gives the probe of each of addresses the form of version 2.
type earlierReleaseProbe struct {
	rpc.Transport
	addresses *[]string
}

func (p earlierReleaseProbe) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := p.Transport.Call(ctx, address, method, timeout, body...)
	if method == rpc.MethodGetMembership && slices.Contains(*p.addresses, address) {
		response = bytes.ReplaceAll(response, []byte(`"continues_stale_logs":`), []byte(`"unknown":`))
	}
	return response, err
}

// Node 2 has a copy, and node 5 is empty.
func TestShardContinuesFromNoCopyWhileNodesRunAnEarlierRelease(t *testing.T) {
	var earlierAddresses []string
	options := simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport = earlierReleaseProbe{config.Transport, &earlierAddresses}
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		const expectedText = "restart the nodes [2 5] with this release"
		stagedBytes := s.waitForCheckpoints().StagedBytes
		earlierAddresses = []string{s.Machines[1].Address, s.Machines[4].Address}
		loseSSDs(s.Machines[2:])
		s.requireRecovery(false, expectedText)
		s.requireRefusal(expectedText)
		if generation := s.findNewestMap().GetShard(1).Recovery.Generation; generation != 0 {
			s.Fatalf("shard 1 has generation %d after the refusal, expected 0", generation)
		}
		earlierAddresses = nil
		s.requireRecovery(true, "it continues from node")
		s.verifyAfterUndo(stagedBytes)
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
