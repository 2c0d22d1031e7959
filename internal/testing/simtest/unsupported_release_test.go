package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// probeEdit replaces text in the probes of the node at address, so that it appears to run another release.
type probeEdit struct{ address, text, replacement string }

type probeEditor struct {
	rpc.Transport
	*probeEdit
}

func (p probeEditor) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := p.Transport.Call(ctx, address, method, timeout, body...)
	if method == rpc.MethodGetMembership && address == p.address {
		response = bytes.ReplaceAll(response, []byte(p.text), []byte(p.replacement))
	}
	return response, err
}

func (e *probeEdit) buildOptions() simcluster.Options {
	return simcluster.Options{
		Seed: 1, NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{Level: clustermap.Level2},
		Configure: func(config *node.Config) { config.Transport = probeEditor{config.Transport, e} },
	}
}

func (s *recoveryScenario) requireLevel(expected clustermap.Level) {
	s.T.Helper()
	if level := s.findNewestMap().Settings.Level; level != expected {
		s.Fatalf("the feature level is %d, expected %d", level, expected)
	}
}

// Node 2 has a copy, and node 5 is empty.
func TestRecoveryRefusesANodeOfAnUnsupportedRelease(t *testing.T) {
	var edit probeEdit
	runRecoveryScenario(t, edit.buildOptions(), func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines[2:])
		for _, id := range []int{2, 5} {
			edit = probeEdit{s.Machines[id-1].Address, `"continues_stale_logs":`, `"unknown":`}
			s.requireRefusal(fmt.Sprintf("node %d (%s): %v", id, edit.address, rpc.ErrUnsupportedRelease))
		}
		if generation := s.findNewestMap().GetShard(1).Recovery.Generation; generation != 0 {
			s.Fatalf("shard 1 has generation %d after the refusals, expected 0", generation)
		}
		edit = probeEdit{}
		s.requireRecovery(true, "it continues from node")
		s.verifyAfterUndo(stagedBytes)
	})
}

func TestRecoveryKeepsTheLevelThatASurvivingSSDConfirms(t *testing.T) {
	runRecoveryScenario(t, new(probeEdit).buildOptions(), func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines[1:])
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
		s.requireLevel(clustermap.Level2)
	})
}

func TestRecoveryKeepsTheLevelWhileANodeRunsThePreviousRelease(t *testing.T) {
	var edit probeEdit
	runRecoveryScenario(t, edit.buildOptions(), func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		edit = probeEdit{s.Machines[3].Address, fmt.Sprint(`"max_level":`, clustermap.LatestLevel), `"max_level":2`}
		loseSSDs(s.Machines)
		command := s.newCommand(&strings.Builder{})
		command.Transport = probeEditor{s.Network.Attach(s.Main, "operator:1", ""), &edit}
		command.NodeSecrets = []string{simcluster.NodeSecret}
		s.Require(command.Recover(background, true))
		s.verifyAfterUndo(stagedBytes)
		s.requireLevel(clustermap.Level2)
	})
}

// The last checkpoint of the map precedes the finalization.
func TestRecoveryRepeatsALostFinalization(t *testing.T) {
	isFailing, options := false, new(probeEdit).buildOptions()
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isFailing = true
		s.Require((&trial{Cluster: s.Cluster}).finalizeUpgrade())
		loseSSDs(s.Machines)
		isFailing = false
		output, err := s.recoverAsNode(true, simcluster.NodeSecret)
		if s.Require(err); !strings.Contains(output, "The feature level rises") {
			s.Fatalf("the plan does not mention the feature level:\n%s", output)
		}
		s.verifyAfterUndo(stagedBytes)
		s.requireLevel(clustermap.LatestLevel)
	})
}

// A node of version 3 rules out level 4, but not the finalization of level 3.
func TestRecoveryRepeatsALostFinalizationOfThePreviousRelease(t *testing.T) {
	var edit probeEdit
	isFailing, options := false, edit.buildOptions()
	options.Configure = func(config *node.Config) {
		config.Transport = probeEditor{partRejector{config.Transport, &isFailing}, &edit}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isFailing = true
		s.Require(getError(s.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.Level3})))
		edit = probeEdit{s.Machines[3].Address, fmt.Sprint(`"max_level":`, clustermap.LatestLevel), `"max_level":3`}
		loseSSDs(s.Machines)
		isFailing = false
		command := s.newCommand(&strings.Builder{})
		command.Transport = probeEditor{s.Network.Attach(s.Main, "operator:1", ""), &edit}
		command.NodeSecrets = []string{simcluster.NodeSecret}
		s.Require(command.Recover(background, true))
		s.verifyAfterUndo(stagedBytes)
		s.requireLevel(clustermap.Level3)
	})
}

func TestNodeDoesNotStartBesideAnUnsupportedRelease(t *testing.T) {
	var edit probeEdit
	runRecoveryScenario(t, edit.buildOptions(), func(s *recoveryScenario) {
		restarted := s.Machines[0]
		restarted.Kill()
		edit = probeEdit{s.Machines[4].Address, `"continues_stale_logs":`, `"unknown":`}
		restarted.Start()
		if s.Sleep(time.Second); !errors.Is(restarted.Failure, rpc.ErrUnsupportedRelease) {
			s.Fatalf("the node's failure is %v, expected ErrUnsupportedRelease", restarted.Failure)
		}
		edit = probeEdit{}
		startIfStopped(restarted)
		s.WaitUntilHealthy()
	})
}

// The refused node runs this release, as if it had been upgraded since the probe, so it must ignore the refusal.
func TestUnsupportedReleaseThatStartsLaterIsSentTheLatestLevel(t *testing.T) {
	var edit probeEdit
	var interceptor callInterceptor
	options := edit.buildOptions()
	editProbes := options.Configure
	options.Configure = func(config *node.Config) {
		editProbes(config)
		interceptor.configureNode(config)
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		refused, isRefused := s.Machines[4], map[string]bool{}
		interceptor.intercept = func(call interceptedCall) error {
			latestFormat := fmt.Append(nil, `"format":`, clustermap.LatestLevel)
			if call.method == rpc.MethodPushDelta && bytes.Contains(call.body[0], latestFormat) {
				isRefused[call.target] = true
			}
			return nil
		}
		edit = probeEdit{refused.Address, `"continues_stale_logs":`, `"unknown":`}
		if s.Sleep(time.Minute); len(isRefused) != 1 || !isRefused[refused.Address] {
			s.Fatalf("the refused nodes are %v, expected only %s", isRefused, refused.Address)
		}
		edit = probeEdit{}
		refused.Kill()
		refused.Start()
		if s.WaitUntilHealthy(); refused.Node.Identity.Format != clustermap.Level2 {
			s.Fatalf("the refusal has pinned level %d", refused.Node.Identity.Format)
		}
	})
}
