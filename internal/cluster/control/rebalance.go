package control

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/stripe"
)

// planRebalanceStart replaces a request that is still running.
func planRebalanceStart(current *state, goal clustermap.RebalanceGoal, plannedBytes int64) (*delta, error) {
	return changeRebalance(current, requestRebalance(current.Settings.Rebalance, goal, plannedBytes)), nil
}

func requestRebalance(mode clustermap.Rebalance, goal clustermap.RebalanceGoal, plannedBytes int64) clustermap.Rebalance {
	mode.Number++
	mode.IsRequested, mode.IsCanceled, mode.Goal, mode.PlannedBytes = true, false, goal, plannedBytes
	return mode
}

func planRebalanceCancel(current *state) (*delta, error) {
	next := current.Settings.Rebalance
	if !next.IsRequested {
		return nil, newInvalidError("no rebalance is running")
	}
	next.IsRequested, next.IsCanceled = false, true
	return changeRebalance(current, next), nil
}

// planRebalanceProgress ends a request that all shards have completed, starts or ends leveling, and requests a rack repair. The
// child of an unfinished split may still get old stripes.
func planRebalanceProgress(current *state, reports map[clustermap.ShardID]GroupReport) *delta {
	next := current.Settings.Rebalance
	hasWork := func(group clustermap.Shard) bool { return reports[group.ID].CompletedRebalance != next.Number }
	next.IsRequested = next.IsRequested && (len(current.PendingShards) > 0 || slices.ContainsFunc(current.Shards, hasWork))
	next.IsLeveling = clustermap.NeedsLeveling(current.Nodes, next.IsLeveling)
	switch hasLimit, isLiftedByLoss := stripe.CheckRackLimit(current.Nodes); {
	case isLiftedByLoss:
		next.NeedsRackRepair = true
	case next.NeedsRackRepair && hasLimit && !next.IsRequested:
		next = requestRebalance(next, clustermap.RebalanceGoal{KeepsGeometry: true, IsRackRepair: true}, 0)
		next.NeedsRackRepair = false
	}
	return changeRebalance(current, next)
}

func changeRebalance(current *state, next clustermap.Rebalance) *delta {
	changes := current.newDelta()
	changes.Settings.Rebalance, changes.changesSettings = next, next != current.Settings.Rebalance
	return changes
}
