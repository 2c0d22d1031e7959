package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

const (
	// lazySyncDelay is the MaxDelay of a record that no commit waits for.
	lazySyncDelay = 100 * time.Millisecond
	// noWindowDelay is the MaxDelay of a record that is late already. It ends the commit window.
	noWindowDelay = time.Nanosecond
	// maxBacklogSize bounds a follower's journal queue, and its committed and unapplied entries.
	maxBacklogSize = 128 << 20
)

// pendingWrite is a journal record that is not durable yet.
type pendingWrite struct {
	sequence journal.Sequence
	commit   uint64
	// previousLast is the last entry of the log in the records before this one.
	previousLast entryID
	generation   int
	isLazy       bool
	hasVote      bool
	startTime    time.Duration
	responses    []*raftpb.Message
}

// handleAppend drops a message that the node has no space for. The leader then hedges, and sends the
// entries again once they are committed.
func (r *replica) handleAppend(m *message) {
	r.noteLeaderContact(m)
	if r.checkDivergence(m) {
		return
	}
	usage := r.host.refreshUsage()
	if usage.Queued > maxBacklogSize || r.getApplyBacklog() > maxBacklogSize {
		return
	}
	if slices.ContainsFunc(m.entries, isProposal) && r.host.isLogFull(usage, sumDataSizes(m.entries)) {
		return
	}
	if len(m.payloads) > 0 && !r.refusal.admitPayloads(usage, wire.SumLengths(m.payloads), max(m.commit, r.commit), r.host.tick.Load()) {
		// The committed entries need no payload, and may be the seals that make space.
		if m.commit <= m.index {
			return
		}
		m.entries, m.payloads = m.entries[:min(uint64(len(m.entries)), m.commit-m.index)], nil
	}
	for _, entry := range m.entries {
		if parsed := parseEntry(entry); parsed.Payload.Index > m.commit {
			index := len(r.offered)
			part := offeredPart{reference: parsed.Payload, tag: wholePart, checksum: parsed.Payload.Checksum, content: m.payloads[index : index+1]}
			if parsed.dataCount > 1 {
				part = newOfferedPart(parsed.Payload, m.payloads[index])
			}
			part.entryIndex, part.isCopy = parsed.Index, parsed.isCopy
			r.offered = append(r.offered, part)
		}
	}
	r.isOfferAligned, m.flag = m.flag, false
	_ = r.node.Step(m.convertToRaft(raftpb.MsgApp))
	r.processOffered()
	if m.term == r.term && r.commit >= m.commit {
		r.upToDateTime = r.host.scheduler.Now()
	}
}

func hasData(entry *raftpb.Entry) bool { return len(entry.GetData()) > 0 }

func sumDataSizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

func (r *replica) processOffered() {
	r.processReady()
	clear(r.offered)
	r.offered, r.isOfferAligned = r.offered[:0], false
}

func (r *replica) getApplyBacklog() int64 {
	return r.log.getSizeAfter(r.applied.index) - r.log.getSizeAfter(r.commit)
}

// persistAppend writes entries, their payloads and the hard state as one record. A change of the
// commit index alone is not written.
func (r *replica) persistAppend(m *raftpb.Message) {
	entries := m.GetEntries()
	hasVoteChanged := r.term != r.written.term || r.vote != r.written.vote
	if len(entries) > 0 {
		now := r.host.scheduler.Now()
		r.receipts.noteAppend(entries, now)
		r.host.reportReceipt()
		if r.leader != nil {
			r.upToDateTime = now
		}
		for _, removed := range r.log.appendEntries(entries) {
			r.payloads.discardEntry(r.key.shard, removed)
		}
		r.host.logSizeSinceLogTruncation.Add(r.log.getSizeAfter(entries[0].GetIndex() - 1))
		var maxDelay time.Duration
		switch {
		case !hasVoteChanged && r.log.getLastIndex() <= r.commit:
			maxDelay = lazySyncDelay
		case slices.ContainsFunc(r.offered, func(part offeredPart) bool { return part.isCopy }):
			maxDelay = noWindowDelay
		case r.isOfferAligned:
			maxDelay = gatherDelay
		}
		r.writeRecord(entries[0].GetIndex()-1, entries, r.takeOfferedPayloads(entries[0].GetIndex()), maxDelay)
	} else if hasVoteChanged {
		r.writeHardState(false)
	}
	if hasVoteChanged && r.vote != 0 {
		r.writes[len(r.writes)-1].hasVote = true
	}
	responses := r.allowEarlyApply(r.sendPreVotes(m.GetResponses()))
	if len(r.writes) == 0 {
		r.deliverResponses(responses)
	} else if last := &r.writes[len(r.writes)-1]; last.responses == nil {
		last.responses = responses
	} else {
		last.responses = append(last.responses, responses...)
	}
}

// sendPreVotes sends the responses to other replicas' pre-votes, and returns the rest. They need no durable state.
// Behind a slow sync, those for several candidates would leave together, and split the vote.
func (r *replica) sendPreVotes(responses []*raftpb.Message) []*raftpb.Message {
	rest := responses[:0]
	for _, response := range responses {
		if response.GetType() == raftpb.MsgPreVoteResp && replicaID(response.GetTo()) != r.key.id {
			r.sendMessage(convertFromRaft(response))
		} else {
			rest = append(rest, response)
		}
	}
	return rest
}

func (r *replica) takeOfferedPayloads(firstIndex uint64) (payloads []journal.Payload) {
	for index := range r.offered {
		part := &r.offered[index]
		if part.entryIndex < firstIndex {
			continue
		}
		payload, isNeeded := r.convertToJournal(part)
		if isNeeded {
			payloads = append(payloads, payload)
		}
		if part.isCopy { // The replica may have applied the coded entry, and released its payload.
			r.payloads.candidates = append(r.payloads.candidates, payload.ID)
		}
		if part.tag == wholePart && part.reference.Index > r.commit && !r.payloads.hasTail(part.reference) {
			r.payloads.tail[part.reference.Index] = tailPayload{term: part.reference.Term, parts: part.content}
		}
	}
	return payloads
}

func (r *replica) writeHardState(isLazy bool) journal.Sequence {
	r.host.logSizeSinceLogTruncation.Add(entryOverhead)
	if isLazy {
		return r.writeRecord(r.log.getLastIndex(), nil, nil, lazySyncDelay)
	}
	return r.writeRecord(r.log.getLastIndex(), nil, nil, 0)
}

func (r *replica) writeRecord(previousIndex uint64, entries []*raftpb.Entry, payloads []journal.Payload, maxDelay time.Duration) journal.Sequence {
	record := journal.Record{
		Log:      encodeLogRecord(r.key, r.hardState, entryID{r.log.getTerm(previousIndex), previousIndex}, entries),
		Payloads: payloads, Cause: device.CauseJournal, OnDurable: r.onDurable, MaxDelay: maxDelay,
		NeedsConfirmation: maxDelay != lazySyncDelay && slices.ContainsFunc(entries, hasData),
	}
	sequence := r.host.journal.Append(record)
	if len(payloads) > 0 {
		raiseTo(&r.host.payloadSequence, uint64(sequence))
		r.host.payloadRate.addRecord()
	}
	r.written = r.hardState
	r.writes = append(r.writes, pendingWrite{
		sequence: sequence, commit: r.commit, generation: r.generation, isLazy: maxDelay == lazySyncDelay, startTime: r.host.scheduler.Now(),
		previousLast: r.writtenLast,
	})
	r.writtenLast = r.log.getLastID()
	return sequence
}

func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if replicaID(response.GetTo()) == r.key.id {
			_ = r.node.Step(response)
			if l := r.leader; l != nil && response.GetType() == raftpb.MsgAppResp && response.GetTerm() == l.term {
				l.coded.durableIndex = max(l.coded.durableIndex, response.GetIndex())
				r.forwardAcknowledgements()
			}
		} else {
			r.sendMessage(convertFromRaft(response))
		}
	}
}

// completeWrites handles the first count records of writes, which are durable.
func (r *replica) completeWrites(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, write := range r.writes[:count] {
		raiseTo(&r.host.positionSequence, uint64(write.sequence))
		r.durableCommit = max(r.durableCommit, write.commit)
		if write.hasVote {
			now := r.host.scheduler.Now()
			r.election.voteExpiry = now + min(voteSyncFactor*(now-write.startTime), maxVoteWait)
		}
		if write.generation == r.generation && r.state != stateRemoved {
			r.deliverResponses(write.responses)
		}
	}
	r.writes = slices.Delete(r.writes, 0, count)
	if r.state != stateRemoved {
		r.processReady()
		r.releaseRecoverable()
	}
}

// getSyncLag returns how long the oldest record that a commit waits for has been pending.
func (r *replica) getSyncLag() time.Duration {
	if index := slices.IndexFunc(r.writes, func(w pendingWrite) bool { return !w.isLazy }); index >= 0 {
		return r.host.scheduler.Now() - r.writes[index].startTime
	}
	return 0
}
