package sequencer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// A sender whose attempt was interrupted repeats it with the same ID and fence, at the same shard.
// The leader answers with the result of the earlier attempt, or with a refusal that is final for
// all attempts with that fence (protocol.Header.IsFinalRefusal). A shard that has split still
// answers for the keys that it has handed off, so its child needs no history.

// refusal is the refused attempts of one write in one term.
type refusal struct {
	// minSequence is the least fence index with which the write may still be accepted.
	minSequence uint64
	// firstSequence is the first fence index that was given out after an attempt had arrived.
	firstSequence uint64
	// firstReceivedAt is the ReceivedAt of that attempt.
	firstReceivedAt time.Duration
	attemptCount    int
}

// lockForPrecondition locks the mutex, unless it returns an error. If checked, which may be nil, has a fence
// of an earlier term, it first reads the result log. The apply needs the mutex meanwhile.
func (p *Sequencer) lockForPrecondition(precondition *WritePrecondition) error {
	for {
		p.mutex.Lock()
		if p.isStopped {
			p.mutex.Unlock()
			return replication.ErrNotLeader
		}
		if precondition == nil || precondition.Fence.Term >= p.Term || p.earlierResults != nil || !p.results.covers(precondition.Fence) {
			return nil
		}
		if p.resultsLoad == nil {
			p.resultsLoad = &PendingCall{}
			p.Scheduler.Go(p.loadEarlierResults)
		}
		load := p.resultsLoad
		p.mutex.Unlock()
		if err := load.WaitForResult(p.Scheduler); err != nil {
			return protocol.NewError(protocol.StatusInterrupted, "read the result log: %v", err)
		}
	}
}

func (p *Sequencer) loadEarlierResults() {
	loaded, err := p.State.ReadResults()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.earlierResults = loaded
	p.resultsLoad.Finish(err)
	p.resultsLoad = nil
}

// WaitForAttempt returns the result of an earlier attempt of the write, if one is accepted or applied.
// A retry then needs no staging window and writes no stripe.
func (p *Sequencer) WaitForAttempt(precondition *WritePrecondition) (result state.WriteResult, isKnown bool, err error) {
	for {
		if err := p.lockForPrecondition(precondition); err != nil {
			return state.WriteResult{}, false, err
		}
		earlier, err := p.findAttempt(precondition)
		p.noteFenceTime(precondition)
		p.mutex.Unlock()
		if earlier == nil {
			return state.WriteResult{}, false, err
		}
		earlier.done.Wait(context.Background(), p.Scheduler, sched.Forever)
		// Any other error means that the attempt had no effect.
		if earlier.err == nil || errors.Is(earlier.err, ErrInterrupted) {
			return earlier.result, true, earlier.err
		}
	}
}

// findAttempt returns the attempt of a write that is accepted or applied, if there is one. It
// requires lockForPrecondition.
func (p *Sequencer) findAttempt(precondition *WritePrecondition) (*Submission, error) {
	if earlier := p.pending[precondition.ID]; earlier != nil {
		return earlier, nil
	}
	result, isApplied := p.results.find(precondition.ID)
	isRemembered := p.results.covers(precondition.Fence)
	if !isApplied && precondition.Fence.Term < p.Term {
		var err error
		result, isApplied, isRemembered, err = p.findEarlierResult(precondition)
		if err != nil {
			return nil, protocol.NewError(protocol.StatusInterrupted, "read the result log: %v", err)
		}
	}
	switch {
	case isApplied:
		earlier := &Submission{result: result}
		earlier.done.Set()
		return earlier, nil
	case p.GetFence().IsBefore(precondition.Fence):
		return nil, replication.ErrNotLeader
	case !isRemembered:
		return nil, errFenceExpired
	}
	return nil, nil
}

// findEarlierResult looks for a write of an earlier term in the result log. It requires lockForPrecondition.
func (p *Sequencer) findEarlierResult(precondition *WritePrecondition) (result state.WriteResult, isApplied, isRemembered bool, err error) {
	if p.results.covers(precondition.Fence) {
		result, isApplied = p.earlierResults.Results[state.HashRequestID(precondition.ID)]
		isRemembered = isApplied || !precondition.Fence.IsBefore(p.earlierResults.Floor)
	}
	if !isRemembered {
		isRemembered, err = p.State.IsAfterTermEnd(precondition.Fence)
	}
	return result, isApplied, isRemembered, err
}

// rememberResult requires the mutex.
func (p *Sequencer) rememberResult(id protocol.RequestID, result state.WriteResult, position protocol.Fence, now time.Duration) {
	p.results.add(id, result, position, now)
	if p.results.floor.Term == p.Term {
		p.earlierResults = nil
	}
}

// isRefused reports whether the write may have had a final refusal with its fence. It requires the mutex.
func (p *Sequencer) isRefused(precondition *WritePrecondition) bool {
	if fence := precondition.TicketFence; fence != (protocol.Fence{}) {
		if minSequence, _ := p.probes.find(precondition.ID); fence.Term != p.Term || fence.Index < minSequence || !p.probes.covers(fence) {
			return true
		}
	}
	refused, _ := p.refusals.find(precondition.ID)
	return precondition.Fence.Index < refused.minSequence || !p.refusals.covers(precondition.Fence)
}

// Refuse ends an attempt that has failed with cause. It returns the result of another attempt, or
// cause once no attempt with the fence can be accepted any more, or an error that decides nothing.
func (p *Sequencer) Refuse(precondition *WritePrecondition, cause error) (state.WriteResult, error) {
	for !errors.Is(cause, ErrInterrupted) && !errors.Is(cause, replication.ErrNotLeader) {
		earlier, err := p.recordRefusal(precondition)
		if err != nil {
			return state.WriteResult{}, err
		} else if earlier == nil {
			break
		}
		earlier.done.Wait(context.Background(), p.Scheduler, sched.Forever)
		if earlier.err == nil {
			return earlier.result, nil
		}
		cause = earlier.err
	}
	return state.WriteResult{}, cause
}

// recordRefusal has no effect if it returns another attempt or an error.
func (p *Sequencer) recordRefusal(precondition *WritePrecondition) (*Submission, error) {
	if err := p.lockForPrecondition(precondition); err != nil {
		return nil, err
	}
	defer p.mutex.Unlock()
	earlier, err := p.findAttempt(precondition)
	if earlier != nil || err != nil {
		return earlier, err
	}
	refused, _ := p.refusals.find(precondition.ID)
	if precondition.Fence.Term == p.Term {
		refused.minSequence = max(refused.minSequence, precondition.Fence.Index+1)
	}
	// The response then has a fence that the next attempt can use.
	p.AdvanceFence()
	refused.firstSequence = cmp.Or(refused.firstSequence, precondition.arrivalSequence+1)
	refused.firstReceivedAt = cmp.Or(refused.firstReceivedAt, precondition.ReceivedAt)
	refused.attemptCount++
	p.refusals.add(precondition.ID, refused, p.GetFence(), p.Scheduler.Now())
	if precondition.Purpose == protocol.PurposeResolve {
		minSequence, _ := p.probes.find(precondition.ID)
		p.probes.add(precondition.ID, max(minSequence, refused.minSequence), p.GetFence(), p.Scheduler.Now())
	}
	return nil, nil
}
