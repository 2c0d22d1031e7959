package recovery

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// The replicas of a split's child are bootstrapped empty. Only one whose log has the activation has the tiles of its range.

// isRangeKnown is false for a copy that has taken part in a split which the map has lost. The shard must continue
// from before that split, because no other has the rest of its range.
func (s *survey) isRangeKnown(summary *replication.ReplicaSummary) bool {
	record := s.clusterMap.GetShard(summary.Shard)
	if summary.Range == nil || record == nil {
		return true
	}
	keys := summary.Range.Keys
	isNext := func(other clustermap.Shard) bool { return other.Range.Start == keys.End }
	return keys.Start == record.Range.Start && (isNext(*s.clusterMap.FindShard(keys.End)) || slices.ContainsFunc(s.clusterMap.PendingShards, isNext))
}

// isHandedOff reports whether the parent of a pending child continues without the child's range. plan has the
// parent's group, if that has no quorum.
func isHandedOff(child clustermap.Shard, parentCopies []Copy, plan *Plan) bool {
	isRestored := slices.ContainsFunc(plan.Groups, func(group Group) bool { return group.Shard == child.Parent && group.Checkpoint != nil })
	return !isRestored && len(parentCopies) > 0 && parentCopies[0].Range != nil && !parentCopies[0].Range.Keys.Contains(child.Range.Start)
}

func isActivated(surviving Copy) bool { return surviving.Range != nil && surviving.Range.IsActivated }

// undoesHandoff reports whether a pending child is activated, and this plan or an interrupted one takes its parent back
// to before the handoff. The child must then restart empty even with a quorum, since it would refuse every further import.
func (p *Plan) undoesHandoff(child clustermap.Shard, copies map[clustermap.ShardID][]Copy) bool {
	own, parentCopies := copies[child.ID], copies[child.Parent]
	if child.Parent == 0 || len(own) == 0 || !isActivated(own[0]) {
		return false
	}
	isParentKnown := len(parentCopies) > 0 && parentCopies[0].Range != nil
	if index := slices.Index(p.listShards(), child.Parent); index >= 0 {
		return !hasProblem(p.Groups[index]) && (p.Groups[index].Checkpoint != nil || isParentKnown)
	}
	return isParentKnown && own[0].GetGeneration() < child.Recovery.Generation
}

// markUnfilledCopies clears HasState in each copy of a published child that lacks the whole import, and in all copies
// of a pending one whose handoff isUndone.
func markUnfilledCopies(record clustermap.Shard, copies []Copy, isUndone bool) {
	// A split at feature level 1 sets only BootstrapNodes.
	if !isUndone && (record.Parent != 0 || isControl(record.ID) || record.SplitFrom == 0 && len(record.BootstrapNodes) == 0) {
		return
	}
	for index, surviving := range copies {
		copies[index].HasState = surviving.HasState && !isUndone && isActivated(surviving)
	}
}

// listAncestors returns the shards that id was split from, the nearest first.
func listAncestors(current *clustermap.Map, id clustermap.ShardID) (ancestors []clustermap.ShardID) {
	for parent := current.GetShard(id).SplitFrom; parent != 0; parent = current.GetShard(parent).SplitFrom {
		ancestors = append(ancestors, parent)
	}
	return ancestors
}
