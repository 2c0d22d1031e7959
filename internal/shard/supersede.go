package shard

import (
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
)

// isOverwrite reports whether mutations are only unconditional puts and deletes.
func isOverwrite(mutations []protocol.Mutation) bool {
	return !slices.ContainsFunc(mutations, func(mutation protocol.Mutation) bool {
		return mutation.Condition != protocol.ConditionNone || mutation.Kind == protocol.MutationSetAttributes
	})
}

// waitUntilSuperseded reports whether a concurrent write has overwritten the only key of a rejected
// write. The rejected write then counts as applied just before it, where nothing can observe it, so
// many writers of one key finish in one round. The fence must be from after the write's call began.
func (p *proposer) waitUntilSuperseded(rejected *guard) bool {
	if !rejected.isOverwrite || len(rejected.keys) != 1 || rejected.fence.Term != p.term {
		return false
	}
	for _, other := range p.listUnfinished() {
		if other.sequence > rejected.fence.Index && other.guard.isOverwrite && slices.Contains(other.guard.keys, rejected.keys[0]) {
			other.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
			return other.err == nil
		}
	}
	return false
}
