package sequencer

import (
	"encoding/binary"
	"slices"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
)

// This file merges the sequencer's accepted operations into log entries.

// entryTargetSize is the size from which an entry takes no more operations.
const entryTargetSize = 512 << 10

type proposedEntry struct {
	index       uint64
	proposedAt  time.Duration
	round       *round
	submissions []*Submission
}

// proposeQueue turns the queued submissions into log entries of current. It holds the mutex only
// between proposals, whose checksums, coding and copies would hold up new writes and the apply.
func (p *Sequencer) proposeQueue(current *round) {
	p.proposalMutex.Lock()
	defer p.proposalMutex.Unlock()
	p.mutex.Lock()
	queue := slices.Clone(p.queue)
	p.isScheduled = false
	p.mutex.Unlock()
	for len(queue) > 0 {
		submissions := queue[:countNextEntry(queue)]
		queue = queue[len(submissions):]
		err := p.propose(submissions, current)
		if err == nil {
			continue
		}
		// Deletes and relocations must get through when there is no space for payloads.
		for _, refused := range submissions {
			if refused.payloadSize > 0 || len(submissions) == 1 || p.propose([]*Submission{refused}, current) != nil {
				p.refuseFirstQueued(err)
			}
		}
	}
}

func (p *Sequencer) refuseFirstQueued(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finish(p.queue[0], state.WriteResult{}, err)
	p.queue = slices.Delete(p.queue, 0, 1)
}

// WaitForProposal returns once inFlight and the cache have the entry at index, whose apply can overtake its proposal.
func (p *Sequencer) WaitForProposal(index uint64) {
	if p.proposedIndex.Load() < index {
		p.proposalMutex.Lock()
		p.proposalMutex.Unlock() //nolint:staticcheck // The lock only waits for the proposal.
	}
}

// countNextEntry returns how many submissions share the next entry.
func countNextEntry(queue []*Submission) int {
	size := 0
	for index, next := range queue {
		size += len(next.encoded) + next.payloadSize
		if index > 0 && (size > entryTargetSize || next.UsesReserve != queue[0].UsesReserve) {
			return index
		}
	}
	return len(queue)
}

// propose moves submissions, which begin the queue, into one entry. It requires proposalMutex.
func (p *Sequencer) propose(submissions []*Submission, current *round) error {
	commandSize, partCount := 24, 0
	for _, included := range submissions {
		commandSize, partCount = commandSize+binary.MaxVarintLen32+len(included.encoded), partCount+len(included.Payload)
	}
	proposal := replication.Proposal{
		Command:        state.AppendCommandHeader(make([]byte, 0, commandSize), state.ChooseCommandVersion(p.Maps.GetMap()), p.GetFence()),
		Payload:        make([][]byte, 0, partCount),
		UsesReserve:    submissions[0].UsesReserve,
		IsSendDeferred: true,
		IsAligned:      current.isAligned,
	}
	for _, included := range submissions {
		proposal.Command = state.AppendOperation(proposal.Command, included.encoded)
		proposal.Payload = append(proposal.Payload, included.Payload...)
	}
	index, err := p.Replica.Propose(p.Term, proposal)
	if err != nil {
		return err
	}
	now := p.Scheduler.Now()
	for _, included := range submissions {
		if included.Precondition != nil && included.Precondition.ReceivedAt != 0 {
			latency.Admission.Record(now - included.Precondition.ReceivedAt)
		}
	}
	p.Cache.add(index, proposal.Payload)
	current.entryCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = slices.Delete(p.queue, 0, len(submissions))
	p.inFlight = append(p.inFlight, proposedEntry{index: index, proposedAt: now, round: current, submissions: submissions})
	p.proposedIndex.Store(index)
	return nil
}

const (
	// AdmissionTimeout is how long a write waits for space before it is refused.
	AdmissionTimeout = time.Second
	// AdmissionRetryDelay is the pause before a write that replication has refused is proposed again.
	AdmissionRetryDelay = 5 * time.Millisecond
)
