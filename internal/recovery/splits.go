package recovery

import (
	"slices"

	"stripeseal/internal/clustermap"
)

// The replicas of a split's child are founded empty. Only one whose log has the activation has the tiles of its range.

// isHandedOff reports whether the parent of a pending child continues without the child's range. plan has the
// parent's group, if that has no quorum.
func isHandedOff(child clustermap.Shard, parentCopies []Copy, plan *Plan) bool {
	isRestored := slices.ContainsFunc(plan.Groups, func(group Group) bool { return group.Shard == child.Parent && group.Checkpoint != nil })
	return !isRestored && len(parentCopies) > 0 && parentCopies[0].Range != nil && !parentCopies[0].Range.Keys.Contains(child.Range.Start)
}

// markUnfilledCopies clears HasState in each copy of a published child that is not known to have the whole import.
func (s *survey) markUnfilledCopies(record clustermap.Shard, copies []Copy) {
	// A split at feature level 1 sets only Founders.
	if record.Parent != 0 || isControl(record.ID) || record.SplitFrom == 0 && len(record.Founders) == 0 {
		return
	}
	for index := range copies {
		// An earlier release sends no Range. Its copy is used only if it is not behind a checkpoint, which follows the activation.
		isActivated := s.searches[record.ID].own != nil
		if summary := copies[index].Range; summary != nil {
			isActivated = summary.IsActivated
		}
		copies[index].HasState = copies[index].HasState && isActivated
	}
}
