package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// maxRecoveryFailureCount is how many elections in a row a candidate may win and fail to recover
// its log, before it lets the other voters campaign.
const maxRecoveryFailureCount = 3

// tailRecovery is a candidate's decoding of the coded entries above its commit index. Raft gets the
// votes only afterwards, because a leader can no longer remove an entry that nobody can decode.
type tailRecovery struct {
	term      uint64
	votes     []message
	isRunning bool
	// countedVoteCount is the length of votes when the last attempt started.
	countedVoteCount int
}

// tailReport is a voter's answer to rpc.MethodQueryTail.
type tailReport struct {
	term, commit uint64
	// isInLog has one element for each entry of the query.
	isInLog []bool
	// hasVoted means that the voter has durably voted for the candidate, and so accepts no entry of an earlier term.
	hasVoted bool
}

// planTruncation decides about undecodable, the coded entries of a candidate that it cannot decode.
// It returns the highest reported commit index, and the index from which the log is removed, or 0.
// isSafe is false if such an entry may be committed: if the log has a copy entry for it, or if too
// few voters lack it to rule out that it had enough fragments.
func planTruncation(undecodable []codedEntry, reports []tailReport) (commit, removedIndex uint64, isSafe bool) {
	for _, report := range reports {
		commit = max(commit, report.commit)
	}
	position := slices.IndexFunc(undecodable, func(entry codedEntry) bool { return entry.reference.Index > commit })
	if position < 0 {
		return commit, 0, true
	}
	entry, possibleHolderCount := undecodable[position], clustermap.VoterCount
	for _, report := range reports {
		if report.hasVoted && !report.isInLog[position] {
			possibleHolderCount--
		}
	}
	return commit, entry.reference.Index, entry.copyIndex == 0 && possibleHolderCount < entry.dataCount+toleratedFailureCount
}

// listUndecodedEntries returns the coded entries above the commit index whose payloads are not in
// memory. Their copyIndex is that of any term.
func (r *replica) listUndecodedEntries() []codedEntry {
	entries := slices.DeleteFunc(r.listCodedEntries(), func(entry codedEntry) bool { return r.payloads.hasTail(entry.reference) })
	for _, logged := range r.log.getEntriesAfter(r.commit) {
		if parsed := parseEntry(logged); parsed.isCopy {
			if position := slices.IndexFunc(entries, func(entry codedEntry) bool { return entry.reference == parsed.Payload }); position >= 0 {
				entries[position].copyIndex = parsed.Index
			}
		}
	}
	return entries
}

func (r *replica) isCandidateIn(term uint64) bool {
	return r.state == stateActive && r.role == raft.StateCandidate && r.term == term
}

func (r *replica) handleVoteResponse(m *message) {
	if r.countAbandonmentVote(m) {
		return
	}
	var undecoded []codedEntry
	if !m.flag && r.isCandidateIn(m.term) {
		undecoded = r.listUndecodedEntries()
	}
	if len(undecoded) == 0 {
		r.stepRaft(m.convertToRaft(raftpb.MsgVoteResp))
		return
	}
	if r.election.recovery == nil || r.election.recovery.term != r.term {
		r.election.recovery = &tailRecovery{term: r.term}
	}
	r.election.recovery.addVote(m)
	r.startRecovery(r.election.recovery, undecoded)
}

// startRecovery makes one attempt at a time, with a quorum of votes. It makes another after a later
// vote, which can be the missing evidence that an entry is not committed.
func (r *replica) startRecovery(recovery *tailRecovery, undecoded []codedEntry) {
	if !recovery.isRunning && len(recovery.votes) > recovery.countedVoteCount && r.hasVoteQuorum(recovery) {
		recovery.countedVoteCount = len(recovery.votes)
		recovery.isRunning = true
		r.host.scheduler.Go(func() { r.recoverTail(recovery, undecoded) })
	}
}

func (r *replica) hasVoteQuorum(recovery *tailRecovery) bool {
	table := r.table.Load()
	return table.hasQuorum(table.self | table.selectMembers(func(voter member) bool { return recovery.hasVoteOf(voter.id) }))
}

func (t *tailRecovery) addVote(vote *message) {
	if !t.hasVoteOf(vote.from) {
		t.votes = append(t.votes, *vote)
	}
}

func (t *tailRecovery) hasVoteOf(id replicaID) bool {
	return slices.ContainsFunc(t.votes, func(vote message) bool { return vote.from == id })
}

// recoverTail prefers to keep every entry, so that one voter's undetected old disk removes none.
func (r *replica) recoverTail(recovery *tailRecovery, undecoded []codedEntry) {
	references := make([]PayloadRef, len(undecoded))
	for position, entry := range undecoded {
		references[position] = entry.reference
	}
	contents := r.ReadPayloads(references, device.CauseRepair)
	var undecodable []codedEntry
	r.runLocked(func() {
		for position, reference := range references {
			if contents[position] == nil {
				undecodable = append(undecodable, undecoded[position])
			} else if reference.Index > r.commit && r.log.getTerm(reference.Index) == reference.Term {
				r.payloads.tail[reference.Index] = tailPayload{term: reference.Term, parts: [][]byte{contents[position]}}
			}
		}
	})
	var reports []tailReport
	if len(undecodable) > 0 {
		reports = r.queryTail(recovery, undecodable)
	}
	r.runLocked(func() {
		recovery.isRunning = false
		if r.isCandidateIn(recovery.term) {
			r.finishRecovery(recovery, undecodable, reports)
		}
	})
}

func (r *replica) finishRecovery(recovery *tailRecovery, undecodable []codedEntry, reports []tailReport) {
	e := &r.election
	if len(undecodable) == 0 {
		e.recoveryFailureCount = 0
		for _, vote := range recovery.votes {
			r.stepRaft(vote.convertToRaft(raftpb.MsgVoteResp))
		}
		return
	}
	commit, removedIndex, isSafe := planTruncation(undecodable, reports)
	if isSafe {
		r.rewriteTail(commit, removedIndex)
		return
	}
	if len(recovery.votes) > recovery.countedVoteCount {
		r.startRecovery(recovery, undecodable)
		return
	}
	e.recoveryFailureCount++
	if e.recoveryFailureCount >= maxRecoveryFailureCount {
		r.logger.Warn("declining leadership: the payload of an entry that may be committed is unavailable", "term", r.term, "index", removedIndex)
		e.abstainTick = r.host.tick.Load() + campaignBackoffTicks
		r.withdrawReports(removedIndex - 1)
	}
}

// rewriteTail uses the term that the candidate has won for one append to itself. That raises its
// commit index, and replaces the entries from removedIndex by an empty one. It then campaigns again.
func (r *replica) rewriteTail(commit, removedIndex uint64) {
	rewrite := message{from: r.key.id, to: r.key.id, term: r.term, index: r.log.getLastIndex(), commit: commit}
	if removedIndex != 0 {
		r.logger.Info("removing uncommitted entries that cannot be decoded or stored", "term", r.term, "index", removedIndex)
		r.host.counters.truncationCount.Add(1)
		rewrite.index = removedIndex - 1
		rewrite.entries = []*raftpb.Entry{{Term: new(r.term), Index: new(removedIndex)}}
	}
	rewrite.logTerm = r.log.getTerm(rewrite.index)
	r.stepRaft(rewrite.convertToRaft(raftpb.MsgApp))
	r.campaignWithoutPreVote()
}

func (r *replica) campaignWithoutPreVote() {
	r.forgetLeader()
	if r.canCampaign() {
		r.stepRaft((&message{from: r.key.id, to: r.key.id, term: r.term}).convertToRaft(raftpb.MsgTimeoutNow))
		r.scheduleCampaign(r.getRetryDelay())
	}
}

// queryTail sends the term and index of each entry to the live voters. A response has the voter's
// term and commit index, and one flag for each entry.
func (r *replica) queryTail(recovery *tailRecovery, entries []codedEntry) (reports []tailReport) {
	body := wire.AppendUvarint(nil, len(entries))
	for _, entry := range entries {
		body = appendUvarints(body, entry.reference.Term, entry.reference.Index)
	}
	table := r.table.Load()
	// Only a vote from before the query shows that the voter cannot get the entry after its answer.
	var voted memberSet
	r.runLocked(func() { voted = table.selectMembers(func(voter member) bool { return recovery.hasVoteOf(voter.id) }) })
	responses := make([][]byte, len(table.members))
	sched.RunParallel(r.host.scheduler, len(table.members), func(index int) {
		if table.voters.contains(index) && !table.self.contains(index) && table.isLive(index) {
			responses[index], _ = r.host.callPeer(table.peers[index], rpc.MethodQueryTail, replicaKey{r.key.shard, table.members[index].id}, body)
		}
	})
	for index, response := range responses {
		reader := wire.NewReader(response)
		report := tailReport{term: reader.Uvarint(), commit: reader.Uvarint(), hasVoted: voted.contains(index)}
		for range entries {
			report.isInLog = append(report.isInLog, reader.Bool())
		}
		if reader.Err() == nil && report.term <= recovery.term {
			reports = append(reports, report)
		}
	}
	return reports
}

func (h *Host) handleQueryTail(key replicaKey, reader *wire.Reader) ([]byte, error) {
	r := h.findReplica(key)
	if r == nil {
		return nil, errReplicaMissing
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == stateRemoved || r.node == nil {
		return nil, errReplicaMissing
	}
	response := appendUvarints(nil, r.term, r.commit)
	for range reader.Count() {
		term, index := reader.Uvarint(), reader.Uvarint()
		response = wire.AppendBool(response, r.log.getTerm(index) == term)
	}
	return response, reader.Err()
}
