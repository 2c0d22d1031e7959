package sequencer

import (
	"context"
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
)

// WaitUntilSuperseded reports whether a concurrent write has overwritten the key of a refused write.
// The refused write then counts as applied just before it, where nothing can observe it.
//
// The other write's fence must be from after the refused write's first refusal. Its caller was then
// still waiting after the refused call began; an abandoned write must not come after that call. The
// ChangeLog must also date the other write after that beginning, because it will have no other trace of it.
func (p *Sequencer) WaitUntilSuperseded(refused *WritePrecondition) bool {
	unfinished := p.listUnfinished()
	p.mutex.Lock()
	record, isRecorded := p.refusals.find(refused.ID)
	supersedes := func(other *WritePrecondition) bool {
		return isRecorded && other != nil && !other.Timing.MayBeAbandoned() &&
			other.Fence.Index >= record.firstSequence && other.IsOverwrite && slices.Contains(other.Keys, refused.Keys[0]) &&
			(other.Timing == protocol.Timing{} || other.describeLoggedOrigin(p.createdAt).StartedAt >= refused.GetStartedAt())
	}
	isSuperseded := slices.ContainsFunc(p.recentWrites.preconditions[:], supersedes)
	index := slices.IndexFunc(unfinished, func(other *Submission) bool { return supersedes(other.Precondition) })
	p.mutex.Unlock()
	if isSuperseded || index < 0 {
		return isSuperseded
	}
	unfinished[index].done.Wait(context.Background(), p.Scheduler, sched.Forever)
	return unfinished[index].err == nil
}

// CountRefusals returns the number of attempts of a write that this leader has refused.
func (p *Sequencer) CountRefusals(refused *WritePrecondition) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, _ := p.refusals.find(refused.ID)
	return record.attemptCount
}

// recentWrites is a ring of the latest applied writes of one key. A contended key is frequent in it.
type recentWrites struct {
	preconditions [128]*WritePrecondition
	next          int
}

func (r *recentWrites) add(applied *WritePrecondition) {
	if len(applied.Keys) == 1 {
		r.preconditions[r.next], r.next = applied, (r.next+1)%len(r.preconditions)
	}
}
