package control

import (
	"slices"

	"stripeseal/internal/clustermap"
)

// planRebalanceStart replaces a request that is still running.
func planRebalanceStart(current *state, goal clustermap.RebalanceGoal, plannedBytes int64) (*delta, error) {
	if err := checkLevel2(current, "a rebalance"); err != nil {
		return nil, err
	}
	last := current.Settings.Rebalance
	return changeRebalance(current, clustermap.Rebalance{Number: last.Number + 1, IsRequested: true, Goal: goal, PlannedBytes: plannedBytes, IsLeveling: last.IsLeveling}), nil
}

func planRebalanceCancel(current *state) (*delta, error) {
	next := current.Settings.Rebalance
	if !next.IsRequested {
		return nil, newInvalidError("no rebalance is running")
	}
	next.IsRequested, next.IsCanceled = false, true
	return changeRebalance(current, next), nil
}

// planRebalanceProgress ends a request that all shards have completed, and starts or ends leveling. The
// child of an unfinished split may still get old stripes.
func planRebalanceProgress(current *state, reports map[clustermap.ShardID]GroupReport) *delta {
	next := current.Settings.Rebalance
	hasWork := func(group clustermap.Shard) bool { return reports[group.ID].CompletedRebalance != next.Number }
	next.IsRequested = next.IsRequested && (len(current.PendingShards) > 0 || slices.ContainsFunc(current.Shards, hasWork))
	next.IsLeveling = current.HasLevel(clustermap.Level2) && clustermap.NeedsLeveling(current.Nodes, next.IsLeveling)
	return changeRebalance(current, next)
}

func changeRebalance(current *state, next clustermap.Rebalance) *delta {
	changes := current.newDelta()
	changes.Settings.Rebalance, changes.changesSettings = next, next != current.Settings.Rebalance
	return changes
}
