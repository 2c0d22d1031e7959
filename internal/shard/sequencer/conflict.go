package sequencer

import (
	"context"
	"slices"

	"stripeseal/internal/base/sched"
)

// supersedes reports whether refused may count as applied just before other, where nothing can observe it.
// It requires the mutex.
//
// The other write's fence must be from after the refused write's first arrival, or from a term that it precedes.
// Its caller was then still waiting after the refused call began, whatever any clock shows. The write history must
// also date the other write after that beginning, because it will have no other trace of it.
func (p *Sequencer) supersedes(other, refused *WritePrecondition) bool {
	if other == nil || refused.Call.NeedsLogEntry || !other.canSupersede() || !slices.Contains(other.Keys, refused.Keys[0]) {
		return false
	}
	// The call of a repetition may have had its effect before refused began.
	if other.IsRepetition && !hasEqualEffect(other, refused) {
		return false
	}
	record, isRecorded := p.refusals.find(refused.ID)
	return isRecorded && (refused.Timing.PrecedesTerm || other.Fence.Index >= record.firstSequence) &&
		other.loggedStartedAt >= refused.GetStartedAt()
}

// hasEqualEffect reports whether two writes are equal requests for one key, with equal contents.
func hasEqualEffect(a, b *WritePrecondition) bool {
	return a.Call.Digest.IsSet() && a.Call.Digest.Hash == b.Call.Digest.Hash && !a.Call.ReadsSource &&
		len(a.Keys) == 1 && len(b.Keys) == 1 && a.ContentMD5 == b.ContentMD5
}

// WaitUntilSuperseded reports whether a concurrent write that supersedes a refused write is committed.
func (p *Sequencer) WaitUntilSuperseded(refused *WritePrecondition) bool {
	unfinished := p.listUnfinished()
	p.mutex.Lock()
	supersedes := func(other *WritePrecondition) bool { return p.supersedes(other, refused) }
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
