package sequencer

import (
	"encoding/binary"
	"slices"
	"time"

	"stripeseal/internal/latency"
	"stripeseal/internal/replication"
	"stripeseal/internal/shard/state"
)

// This file merges the sequencer's accepted operations into log entries.

const (
	// Later operations share an entry once targetEntriesInFlight entries and targetSubmissionsInFlight
	// submissions are unapplied. A shard with few writers thus delays none, and a busy one makes large entries.
	targetEntriesInFlight     = 4
	targetSubmissionsInFlight = 16
	// While those are late, further entries follow at half the usual time of one, up to maxEntriesInFlight.
	// A write would otherwise wait for the end of one stall, and then for its own commit.
	maxEntriesInFlight = 32
	// entryTargetSize is the size from which an entry takes no more operations and does not wait.
	entryTargetSize = 512 << 10
)

type proposedEntry struct {
	index       uint64
	proposedAt  time.Duration
	submissions []*Submission
}

// proposeQueue turns queued submissions into log entries, as far as the window allows.
func (p *Sequencer) proposeQueue() {
	for len(p.queue) > 0 {
		count, isFull := countNextEntry(p.queue)
		if !isFull && !p.admitsSmallEntry() {
			return
		}
		submissions := slices.Clone(p.queue[:count])
		p.queue = slices.Delete(p.queue, 0, count)
		err := p.propose(submissions)
		if err == nil {
			continue
		}
		// Deletes and relocations must get through when there is no room for payloads.
		for _, refused := range submissions {
			if refused.payloadSize > 0 || count == 1 || p.propose([]*Submission{refused}) != nil {
				p.finish(refused, state.WriteResult{}, err)
			}
		}
	}
}

func (p *Sequencer) admitsSmallEntry() bool {
	count, submissionCount := len(p.inFlight), 0
	for _, entry := range p.inFlight {
		submissionCount += len(entry.submissions)
	}
	isBelowTarget := count < targetEntriesInFlight || submissionCount < targetSubmissionsInFlight
	return isBelowTarget || count < maxEntriesInFlight && p.Scheduler.Now()-p.inFlight[count-1].proposedAt > p.entryTime/2
}

// countNextEntry returns how many submissions share the next entry, and whether it is full.
func countNextEntry(queue []*Submission) (count int, isFull bool) {
	size := 0
	for index, next := range queue {
		size += len(next.encoded) + next.payloadSize
		if index > 0 && (size > entryTargetSize || next.UsesReserve != queue[0].UsesReserve) {
			return index, true
		}
	}
	return len(queue), size >= entryTargetSize
}

func (p *Sequencer) propose(submissions []*Submission) error {
	commandSize, partCount := 24, 0
	for _, included := range submissions {
		commandSize, partCount = commandSize+binary.MaxVarintLen32+len(included.encoded), partCount+len(included.Payload)
	}
	proposal := replication.Proposal{
		Command:     state.AppendCommandHeader(make([]byte, 0, commandSize), state.ChooseCommandVersion(p.Maps.GetMap()), p.GetFence()),
		Payload:     make([][]byte, 0, partCount),
		UsesReserve: submissions[0].UsesReserve,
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
	p.inFlight = append(p.inFlight, proposedEntry{index: index, proposedAt: now, submissions: submissions})
	for _, included := range submissions {
		if included.Precondition != nil && included.Precondition.ReceivedAt != 0 {
			latency.Admission.Record(now - included.Precondition.ReceivedAt)
		}
	}
	p.Cache.add(index, proposal.Payload)
	return nil
}

const (
	// AdmissionTimeout is how long a write waits for room before it is refused.
	AdmissionTimeout = time.Second
	// AdmissionRetryDelay is the pause before a write that replication has refused is proposed again.
	AdmissionRetryDelay = 5 * time.Millisecond
)
