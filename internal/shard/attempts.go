package shard

import (
	"cmp"
	"errors"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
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
	attemptCount  int
}

// lockForGuard locks the mutex, unless it returns an error. If checked, which may be nil, has a fence
// of an earlier term, it first reads the result log. The apply needs the mutex meanwhile.
func (p *proposer) lockForGuard(checked *guard) error {
	for {
		p.mutex.Lock()
		if p.isStopped {
			p.mutex.Unlock()
			return replication.ErrNotLeader
		}
		if checked == nil || checked.fence.Term >= p.term || p.earlierResults != nil || !p.results.covers(checked.fence) {
			return nil
		}
		if p.resultsLoad == nil {
			p.resultsLoad = &pendingCall{}
			p.machine.service.Scheduler.Go(p.loadEarlierResults)
		}
		load := p.resultsLoad
		p.mutex.Unlock()
		if err := load.waitForResult(p.machine.service.Scheduler); err != nil {
			return protocol.NewError(protocol.StatusInterrupted, "read the result log: %v", err)
		}
	}
}

func (p *proposer) loadEarlierResults() {
	loaded, err := p.machine.readResults()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.earlierResults = loaded
	p.resultsLoad.finish(err)
	p.resultsLoad = nil
}

// waitForAttempt returns the result of an earlier attempt of the write, if one is accepted or applied.
// A retry then needs no staging window and writes no stripe.
func (p *proposer) waitForAttempt(checked *guard) (result writeResult, isKnown bool, err error) {
	for {
		if err := p.lockForGuard(checked); err != nil {
			return writeResult{}, false, err
		}
		earlier, err := p.findAttempt(checked)
		p.mutex.Unlock()
		if earlier == nil {
			return writeResult{}, false, err
		}
		earlier.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
		// Any other error means that the attempt had no effect.
		if earlier.err == nil || errors.Is(earlier.err, errInterrupted) {
			return earlier.result, true, earlier.err
		}
	}
}

// findAttempt returns the attempt of a write that is accepted or applied, if there is one. It
// requires lockForGuard.
func (p *proposer) findAttempt(checked *guard) (*submission, error) {
	if earlier := p.pending[checked.id]; earlier != nil {
		return earlier, nil
	}
	result, isApplied := p.results.find(checked.id)
	isRemembered := p.results.covers(checked.fence)
	if !isApplied && checked.fence.Term < p.term {
		var err error
		if result, isApplied, isRemembered, err = p.findEarlierResult(checked); err != nil {
			return nil, protocol.NewError(protocol.StatusInterrupted, "read the result log: %v", err)
		}
	}
	switch {
	case isApplied:
		earlier := &submission{result: result}
		earlier.done.Set()
		return earlier, nil
	case p.getFence().IsBefore(checked.fence):
		return nil, replication.ErrNotLeader
	case !isRemembered:
		return nil, errFenceExpired
	}
	return nil, nil
}

// findEarlierResult looks for a write of an earlier term in the result log. It requires lockForGuard.
func (p *proposer) findEarlierResult(checked *guard) (result writeResult, isApplied, isRemembered bool, err error) {
	if p.results.covers(checked.fence) {
		result, isApplied = p.earlierResults.results[hashRequestID(checked.id)]
		isRemembered = isApplied || !checked.fence.IsBefore(p.earlierResults.floor)
	}
	if !isRemembered {
		isRemembered, err = p.machine.isAfterTermEnd(checked.fence)
	}
	return result, isApplied, isRemembered, err
}

// rememberResult requires the mutex.
func (p *proposer) rememberResult(id protocol.RequestID, result writeResult, position protocol.Fence, now time.Duration) {
	p.results.add(id, result, position, now)
	if p.results.floor.Term == p.term {
		p.earlierResults = nil
	}
}

// isRefused reports whether the write may have had a final refusal with its fence. It requires the mutex.
func (p *proposer) isRefused(checked *guard) bool {
	refused, _ := p.refusals.find(checked.id)
	return checked.fence.Index < refused.minSequence || !p.refusals.covers(checked.fence)
}

// refuse ends an attempt that has failed with cause. It returns the result of another attempt, or
// cause once no attempt with the fence can be accepted any more, or an error that decides nothing.
func (p *proposer) refuse(checked *guard, cause error) (writeResult, error) {
	for !errors.Is(cause, errInterrupted) && !errors.Is(cause, replication.ErrNotLeader) {
		earlier, err := p.recordRefusal(checked)
		if err != nil {
			return writeResult{}, err
		} else if earlier == nil {
			break
		}
		if earlier.done.Wait(background, p.machine.service.Scheduler, sched.Forever); earlier.err == nil {
			return earlier.result, nil
		}
		cause = earlier.err
	}
	return writeResult{}, cause
}

// recordRefusal has no effect if it returns another attempt or an error.
func (p *proposer) recordRefusal(checked *guard) (*submission, error) {
	if err := p.lockForGuard(checked); err != nil {
		return nil, err
	}
	defer p.mutex.Unlock()
	earlier, err := p.findAttempt(checked)
	if earlier != nil || err != nil {
		return earlier, err
	}
	refused, _ := p.refusals.find(checked.id)
	if checked.fence.Term == p.term {
		refused.minSequence = max(refused.minSequence, checked.fence.Index+1)
	}
	// The response then has a fence that the next attempt can use.
	refused.firstSequence = cmp.Or(refused.firstSequence, p.advanceFence())
	refused.attemptCount++
	p.refusals.add(checked.id, refused, p.getFence(), p.machine.service.Scheduler.Now())
	return nil, nil
}
