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

// resolveOrReserve answers a write of one key whose fence is stale, or else prepares its next attempt.
func (l *leader) resolveOrReserve(sender caller, mutation *protocol.Mutation, refused *guard) (writeResult, error) {
	outcome, isResolved := l.resolveConflict(sender, mutation, refused)
	if !isResolved {
		l.proposer.reservations.reserve(l.service.Scheduler, refused, l.proposer.countRefusals(refused))
		return writeResult{}, errStaleFence
	}
	l.proposer.reservations.release(refused)
	return l.newResolvedResult(outcome), nil
}

// newResolvedResult returns the result of a write of one key that has no effect.
func (l *leader) newResolvedResult(outcome protocol.Outcome) writeResult {
	// This time is not stored, so any estimate will do.
	now, _ := l.service.Clock.Read()
	return writeResult{modifiedAt: now.Timestamp.UnixMilli(), outcomes: []protocol.Outcome{outcome}}
}

// resolveConflict answers a write of one key that has had a final refusal for its stale fence, if
// the write can be ordered where it has no effect. Many writers of one key then finish in a few
// rounds, instead of one for each round.
func (l *leader) resolveConflict(sender caller, mutation *protocol.Mutation, refused *guard) (outcome protocol.Outcome, isResolved bool) {
	if refused.isOverwrite {
		return protocol.OutcomeOK, l.proposer.waitUntilSuperseded(refused)
	}
	for _, other := range l.proposer.listUnfinished() {
		if other.guard != nil && slices.Contains(other.guard.keys, refused.keys[0]) {
			other.done.Wait(background, l.service.Scheduler, sched.Forever)
		}
	}
	var current cell
	err := l.readForCaller(sender, func() error {
		return l.readIndex(allKeys, func(reader *indexReader) { current.entry, current.exists = reader.findEntry(refused.keys[0]) })
	})
	outcome = checkCondition(mutation, &current)
	return outcome, err == nil && outcome != protocol.OutcomeOK
}

// waitUntilSuperseded reports whether a concurrent write has overwritten the key of a refused write.
// The refused write then counts as applied just before it, where nothing can observe it.
//
// The other write's fence must be from after the refused write's first refusal. Its caller was then
// still waiting after the refused call began; an abandoned write must not come after that call.
func (p *proposer) waitUntilSuperseded(refused *guard) bool {
	unfinished := p.listUnfinished()
	p.mutex.Lock()
	record, isRecorded := p.refusals.find(refused.id)
	supersedes := func(other *guard) bool {
		return isRecorded && other != nil && !other.timing.MayBeAbandoned() &&
			other.fence.Index >= record.firstSequence && other.isOverwrite && slices.Contains(other.keys, refused.keys[0])
	}
	isSuperseded := slices.ContainsFunc(p.recentWrites.guards[:], supersedes)
	p.mutex.Unlock()
	if isSuperseded {
		return true
	}
	for _, other := range unfinished {
		if supersedes(other.guard) {
			other.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
			return other.err == nil
		}
	}
	return false
}

// countRefusals returns the number of attempts of a write that this leader has refused.
func (p *proposer) countRefusals(refused *guard) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, _ := p.refusals.find(refused.id)
	return record.attemptCount
}

// recentWrites is a ring of the latest applied writes of one key. A contended key is frequent in it.
type recentWrites struct {
	guards [128]*guard
	next   int
}

func (r *recentWrites) add(applied *guard) {
	if len(applied.keys) == 1 {
		r.guards[r.next], r.next = applied, (r.next+1)%len(r.guards)
	}
}
