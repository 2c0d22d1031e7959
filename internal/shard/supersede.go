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
// many writers of one key finish in a few rounds.
//
// The other write's fence must be from after the rejected write's first refusal. Its caller was then
// still waiting after the rejected call began; an abandoned write must not come after that call.
func (p *proposer) waitUntilSuperseded(rejected *guard) bool {
	p.mutex.Lock()
	refused, isRefused := p.refusals.find(rejected.id)
	p.mutex.Unlock()
	if !isRefused || !rejected.isOverwrite || len(rejected.keys) != 1 {
		return false
	}
	for _, other := range p.listUnfinished() {
		if other.guard != nil && other.guard.fence.Index >= refused.firstSequence && other.guard.isOverwrite && slices.Contains(other.guard.keys, rejected.keys[0]) {
			other.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
			return other.err == nil
		}
	}
	return false
}
