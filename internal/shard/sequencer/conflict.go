package sequencer

import (
	"context"
	"slices"

	"stripeseal/internal/sched"
)

// WaitUntilSuperseded reports whether a concurrent write has overwritten the key of a refused write.
// The refused write then counts as applied just before it, where nothing can observe it.
//
// The other write's fence must be from after the refused write's first refusal. Its caller was then
// still waiting after the refused call began; an abandoned write must not come after that call.
func (p *Sequencer) WaitUntilSuperseded(refused *WritePrecondition) bool {
	unfinished := p.listUnfinished()
	p.mutex.Lock()
	record, isRecorded := p.refusals.find(refused.ID)
	supersedes := func(other *WritePrecondition) bool {
		return isRecorded && other != nil && !other.Timing.MayBeAbandoned() &&
			other.Fence.Index >= record.firstSequence && other.IsOverwrite && slices.Contains(other.Keys, refused.Keys[0])
	}
	isSuperseded := slices.ContainsFunc(p.recentWrites.preconditions[:], supersedes)
	p.mutex.Unlock()
	if isSuperseded {
		return true
	}
	for _, other := range unfinished {
		if supersedes(other.Precondition) {
			other.done.Wait(context.Background(), p.Scheduler, sched.Forever)
			return other.err == nil
		}
	}
	return false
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
