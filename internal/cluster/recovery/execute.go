package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/transport/rpc"
)

// This file executes a plan on the coordinating node.

// executeRecovery returns the groups that it has recovered or could not. It plans again, first for the control
// group and then for the shards, since the nodes that only a control group admits may have set-aside state.
func (s *Service) executeRecovery(accessKey string, request executeRequest) (*Plan, error) {
	done := &Plan{}
	if request.WaitsForControl {
		if err := s.waitForLeaders(&Plan{Groups: []Group{{Shard: clustermap.ControlShard}}}); err != nil {
			return nil, err
		}
	}
	if len(request.Revoked) >= clustermap.QuorumSize {
		// They may be a quorum behind a partition, and must stop serving before the new generation starts. A plan takes settleTime.
		sched.Sleep(s.Scheduler, control.LeaseExpiryTime-settleTime)
	}
	for _, isControlStep := range []bool{true, false} {
		answers, plan, err := s.planRecovery(request.planRequest, func(id clustermap.ShardID) bool {
			return isControl(id) == isControlStep && (slices.Contains(request.Groups, id) || slices.Contains(request.RefusedShards, id))
		})
		if err == nil && isControlStep {
			// The survey has installed the newest map, which may have a revocation that this node had missed.
			err = s.Agent.AuthorizeAdmin(accessKey, "")
		}
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(plan.checkControlGroup(), request.checkPlan(plan)); err != nil {
			return nil, err
		}
		done.Groups, done.Revoked = append(done.Groups, plan.Groups...), append(done.Revoked, plan.Revoked...)
		done.Unlisted = clustermap.UniteNodes(slices.Concat(done.Unlisted, plan.Unlisted))
		plan.Groups = slices.DeleteFunc(plan.Groups, hasProblem)
		switch {
		case len(plan.Groups) == 0:
			continue
		case isControlStep:
			err = s.Agent.ForceMap(answers.buildChange(plan))
		default:
			err = s.recoverShards(answers, plan)
		}
		if err == nil {
			err = s.waitForLeaders(plan)
		}
		if err != nil {
			return nil, err
		}
	}
	done.Unreported = listUnreported(s.Agent.GetMap())
	if slices.ContainsFunc(done.Groups, hasProblem) {
		return done, nil
	}
	var err error
	done.CreatedBuckets, err = s.reconcileShards(done.Unreported)
	return done, err
}

func (s *Service) recoverShards(answers *survey, plan *Plan) error {
	if err := s.Agent.CommitRecovery(answers.buildChange(plan)); err != nil {
		return fmt.Errorf("record the recovery in the map: %w", err)
	}
	nodes := answers.clusterMap.Nodes
	salvaged := make([][]clustermap.ShardID, len(nodes))
	for _, group := range plan.Groups {
		for _, surviving := range group.Copies {
			if surviving.SetAside != "" && group.keepsPayloads() && slices.Contains(group.Members, surviving.Node) {
				salvaged[surviving.Node-1] = append(salvaged[surviving.Node-1], group.Shard)
			}
		}
	}
	err := s.callInParallel(len(nodes), func(index int) error {
		if len(salvaged[index]) == 0 {
			return nil
		}
		return s.callNode(&nodes[index], rpc.MethodSalvageReplicas, salvaged[index])
	})
	if err != nil {
		return err
	}
	return s.callInParallel(len(plan.Groups), func(index int) error {
		group := &plan.Groups[index]
		record := answers.clusterMap.GetShard(group.Shard)
		request := forceRequest{
			Group:      clustermap.Shard{ID: group.Shard, Range: record.Range, Parent: group.parent, BootstrapNodes: answers.listBootstrapNodes(group), Recovery: group.Recovery},
			Checkpoint: group.Checkpoint, Recipients: answers.listRecipients(group),
		}
		if group.Checkpoint != nil {
			request.Addresses = answers.searchedAddresses
		}
		if request.KeepsPayloads = group.keepsPayloads(); request.KeepsPayloads {
			request.SetAside = group.Copies[0].SetAside
		}
		return s.callNode(&nodes[group.Members[0]-1], rpc.MethodForceMembers, request)
	})
}

func (s *Service) callInParallel(count int, call func(index int) error) error {
	failures := make([]error, count)
	sched.RunLimited(s.Scheduler, count, callConcurrency, func(index int) { failures[index] = call(index) })
	return errors.Join(failures...)
}

func (s *Service) callNode(node *clustermap.Node, method rpc.Method, request any) error {
	if _, err := rpc.CallJSON[struct{}](context.Background(), s.Transport, node.Address, method, copyTimeout, request); err != nil {
		return fmt.Errorf("node %d (%s): %w", node.ID, node.Address, err)
	}
	return nil
}

func (s *Service) waitForLeaders(plan *Plan) error {
	pending := slices.Clone(plan.Groups)
	for deadline := s.Scheduler.Now() + electionTimeout; s.Scheduler.Now() < deadline; sched.Sleep(s.Scheduler, pollInterval) {
		answers, err := s.surveyNodes(surveyRequest{})
		if err != nil {
			return err
		}
		copies := answers.collectCopies()
		pending = slices.DeleteFunc(pending, func(group Group) bool {
			return slices.ContainsFunc(copies[group.Shard], func(replica Copy) bool {
				return replica.IsLeading && replica.GetGeneration() >= group.Recovery.Generation
			})
		})
		if len(pending) == 0 {
			return nil
		}
	}
	return fmt.Errorf("group %d has no leader after %v", pending[0].Shard, electionTimeout)
}

func (s *Service) markReported(_ string, groups []clustermap.Shard) (struct{}, error) {
	if len(groups) > 0 {
		auditlog.AddRecoveryGap(s.Audit, s.Agent.GetMap(), groups)
	}
	for index := range groups {
		groups[index].Recovery.IsReported, groups[index].Recovery.ReportedAt = true, s.GetTime().UTC()
	}
	return struct{}{}, s.Agent.CommitRecovery(control.RecoveryChange{Groups: groups})
}
