package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/device"
	"stripeseal/internal/journal"
	"stripeseal/internal/wire"
)

const (
	// lazySyncDelay is the MaxDelay of a record that no commit waits for.
	lazySyncDelay = 100 * time.Millisecond
	// maxBacklogSize bounds a follower's journal queue, and its committed and unapplied entries.
	maxBacklogSize = 128 << 20
)

// pendingWrite is a journal record that is not durable yet.
type pendingWrite struct {
	sequence   journal.Sequence
	commit     uint64
	generation int
	isLazy     bool
	hasVote    bool
	startTime  time.Duration
	responses  []*raftpb.Message
}

// handleAppend drops a message that the node has no room for. The leader then hedges, and sends the
// entries again once they are committed.
func (r *replica) handleAppend(m *message) {
	r.noteLeaderContact(m)
	usage := r.host.refreshUsage()
	if usage.Queued > maxBacklogSize || r.getApplyBacklog() > maxBacklogSize {
		return
	}
	if len(m.payloads) > 0 && !packSpace(usage).hasRoom(wire.SumLengths(m.payloads), hardLimit) {
		// The committed entries need no payload, and may be the seals that make room.
		if m.commit <= m.index {
			return
		}
		m.entries, m.payloads = m.entries[:min(uint64(len(m.entries)), m.commit-m.index)], nil
	}
	for _, entry := range m.entries {
		if entry.GetIndex() > m.commit && parseEntry(entry).Payload.Size > 0 {
			index := len(r.offered)
			r.offered = append(r.offered, tailPayload{entryID{entry.GetTerm(), entry.GetIndex()}, m.payloads[index : index+1]})
		}
	}
	_ = r.node.Step(m.convertToRaft(raftpb.MsgApp))
	r.processOffered()
}

func (r *replica) processOffered() {
	r.processReady()
	clear(r.offered)
	r.offered = r.offered[:0]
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
		r.receipts.noteAppend(entries, r.host.scheduler.Now())
		for _, removed := range r.log.appendEntries(entries) {
			r.payloads.discardEntry(r.key.shard, removed)
		}
		r.host.logSizeSinceCheckpoint.Add(r.log.getSizeAfter(entries[0].GetIndex() - 1))
		isLazy := !hasVoteChanged && r.log.getLastIndex() <= r.commit
		r.writeRecord(entries[0].GetIndex()-1, entries, r.takeOfferedPayloads(entries), isLazy)
	} else if hasVoteChanged {
		r.writeHardState(false)
	}
	if hasVoteChanged && r.vote != 0 {
		r.writes[len(r.writes)-1].hasVote = true
	}
	if len(r.writes) == 0 {
		r.deliverResponses(m.GetResponses())
	} else if last := &r.writes[len(r.writes)-1]; last.responses == nil {
		last.responses = m.GetResponses()
	} else {
		last.responses = append(last.responses, m.GetResponses()...)
	}
}

func (r *replica) takeOfferedPayloads(entries []*raftpb.Entry) (payloads []journal.Payload) {
	firstIndex := entries[0].GetIndex()
	for _, offered := range r.offered {
		if offered.index < firstIndex {
			continue
		}
		reference := parseEntry(entries[offered.index-firstIndex]).Payload
		payloads = append(payloads, journal.Payload{ID: r.getPayloadID(reference), Parts: offered.parts, Checksum: reference.Checksum})
		if offered.index > r.commit {
			r.payloads.tail[offered.index] = offered
		}
	}
	return payloads
}

func (r *replica) writeHardState(isLazy bool) journal.Sequence {
	r.host.logSizeSinceCheckpoint.Add(entryOverhead)
	return r.writeRecord(r.log.getLastIndex(), nil, nil, isLazy)
}

func (r *replica) writeRecord(previousIndex uint64, entries []*raftpb.Entry, payloads []journal.Payload, isLazy bool) journal.Sequence {
	record := journal.Record{
		Log:      encodeLogRecord(r.key, r.hardState, entryID{r.log.getTerm(previousIndex), previousIndex}, entries),
		Payloads: payloads, Cause: device.CauseJournal, OnDurable: r.onDurable,
	}
	if isLazy {
		record.MaxDelay = lazySyncDelay
	}
	sequence := r.host.journal.Append(record)
	if len(payloads) > 0 {
		raiseTo(&r.host.payloadSequence, uint64(sequence))
	}
	r.written = r.hardState
	r.writes = append(r.writes, pendingWrite{
		sequence: sequence, commit: r.commit, generation: r.generation, isLazy: isLazy, startTime: r.host.scheduler.Now(),
	})
	return sequence
}

func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if replicaID(response.GetTo()) == r.key.id {
			_ = r.node.Step(response)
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
		raiseTo(&r.host.markSequence, uint64(write.sequence))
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
