package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
)

// startRedundancyCheck compares every later status of the trial, and approvals of check-stop, with what the machines store.
func (w *workload) startRedundancyCheck() {
	w.WrapStatus = func(collect func() *status.Status) *status.Status {
		changeCount, initial := w.ChangeCount, w.findNewestMap()
		current := collect()
		// No report can reflect a crash, a reload or a split during its collection.
		if w.ChangeCount == changeCount {
			w.checkReportedStatus(current, initial.Shards)
		}
		return current
	}
	w.startLoop(w.observer, 4*time.Second, func(context.Context, *caller) {
		if current := w.GetStatus(); current.IsFullyRedundant {
			w.checkStopApproval(len(current.Nodes))
		}
	})
}

func (r *trial) checkReportedStatus(current *status.Status, shards []clustermap.Shard) {
	var drained []clustermap.NodeID
	for _, member := range current.Nodes {
		// The drain may have been cancelled during the collection.
		if member.IsDrained && r.findNewestMap().GetNode(member.ID).IsDraining {
			drained = append(drained, member.ID)
			r.coverage["checked a drained node"]++
		}
	}
	failureCount := current.SurvivableFailures
	if current.Health == status.HealthOK || current.IsFullyRedundant {
		failureCount = maxLostMachineCount
	}
	// 0 survivable failures is also the report for unknown redundancy.
	if failureCount > 0 || len(drained) > 0 {
		r.coverage[fmt.Sprint("checked survivable failures: ", failureCount)]++
		if err := r.findRedundancyProblem(shards, drained, failureCount); err != nil {
			r.Fatalf("the status has health %s, %d survivable failures and the drained nodes %v, but %v", current.Health, current.SurvivableFailures, drained, err)
		}
	}
}

// checkStopApproval asks check-stop about up to four of nodeCount nodes.
func (r *trial) checkStopApproval(nodeCount int) {
	var ids []clustermap.NodeID
	for _, index := range r.random.Perm(nodeCount)[:1+r.random.IntN(4)] {
		ids = append(ids, clustermap.NodeID(index+1))
	}
	changeCount, initial := r.ChangeCount, r.findNewestMap()
	verdict, err := status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), ids, nil)
	if err != nil && !errors.Is(err, status.ErrCannotSeal) || r.ChangeCount != changeCount {
		return
	}
	r.coverage["checked an approval of check-stop"]++
	if err := r.findRedundancyProblem(initial.Shards, verdict.Nodes, verdict.SurvivableFailures); err != nil {
		r.Fatalf("check-stop approves the nodes %v with %d survivable failures, but %v", verdict.Nodes, verdict.SurvivableFailures, err)
	}
}

// findRedundancyProblem returns an error if the loss of excluded and of failureCount other nodes makes an item unavailable.
func (r *trial) findRedundancyProblem(shards []clustermap.Shard, excluded []clustermap.NodeID, failureCount int) error {
	for _, item := range r.listStoredItems(shards) {
		remaining := slices.DeleteFunc(slices.Clone(item.parts), func(part storedPart) bool { return slices.Contains(excluded, part.node) })
		if !survivesFailures(remaining, failureCount) {
			return fmt.Errorf("%s has only the parts %+v", item.name, item.parts)
		}
	}
	return nil
}

// survivesFailures reports whether parts are decodable without those of any failureCount nodes.
func survivesFailures(parts []storedPart, failureCount int) bool {
	if failureCount > 0 && len(parts) > 0 {
		return !slices.ContainsFunc(parts, func(failed storedPart) bool {
			return !survivesFailures(slices.DeleteFunc(slices.Clone(parts), func(part storedPart) bool { return part.node == failed.node }), failureCount-1)
		})
	}
	var tags []uint8
	return slices.ContainsFunc(parts, func(part storedPart) bool {
		if !slices.Contains(tags, part.tag) {
			tags = append(tags, part.tag)
		}
		return len(tags) >= part.requiredCount
	})
}
