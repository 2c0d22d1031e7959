package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// stallTicks without progress make the leader probe a follower. It exceeds the time that a
	// standby's entries are held plus lazySyncDelay.
	stallTicks        = 4
	probingStallTicks = 2
	// caughtUpTicks is how far a follower may lag and still count as caught up.
	caughtUpTicks = 5
	// campaignBackoffTicks is how long a leader that cannot serve lets others campaign.
	campaignBackoffTicks = 20
)

// admittedProposal is a proposal that is not applied yet.
type admittedProposal struct {
	index uint64
	size  int64
	time  time.Duration
	// commitTime is 0 until the entry is committed.
	commitTime time.Duration
}

// leaderState exists for one term of leadership.
type leaderState struct {
	term uint64
	// followers is in memberTable.followerOrder.
	followers  []*follower
	admissions []admittedProposal
	// recentCommits has the commit index at each of the last ticks, the latest first.
	recentCommits [caughtUpTicks]uint64
	lastTick      int64
	// pendingConfigIndex is the index of the last proposed membership change.
	pendingConfigIndex uint64
	isLoadingTail      bool
	// blockedIndex is 0, or the entry that findBlockedEntry has returned since blockedTick.
	blockedIndex uint64
	blockedTick  int64
	transfer     transferState
	// deferralCount counts the unfinished calls of DeferHandover, and backgroundDeferralCount
	// those of them for which no client waits.
	deferralCount, backgroundDeferralCount int
	redundancyCheck                        redundancyCheckState
	coded                                  codedState
	// dataCount is the data fragment count of the last payload.
	dataCount int
	// alignedIndex is the last entry of an aligned round.
	alignedIndex uint64
	// nextResendTime is when a hedge or a copy entry that had no credit asks again.
	nextResendTime time.Duration
}

func (r *replica) beginLeadership() {
	r.logger.Debug("started leading", "term", r.term)
	r.leader = &leaderState{term: r.term, dataCount: 1, coded: codedState{pending: r.listCodedEntries()}}
	for index := range r.leader.recentCommits {
		r.leader.recentCommits[index] = r.commit
	}
	// A demoted node is a worse leader than a second change.
	if !r.host.config.Maps.GetMap().IsDemoted(r.host.config.NodeID) {
		r.election.holdTick = r.host.tick.Load() + leadershipHoldTicks
	}
	r.updateFollowers()
	r.leadingTerm.Store(r.term)
	r.host.pollSignal.Notify()
}

func (r *replica) endLeadership() {
	r.logger.Debug("stopped leading", "term", r.leader.term)
	r.leadingTerm.Store(0)
	r.releaseAdmissions(^uint64(0))
	if r.leader.term == r.term {
		for _, f := range r.leader.followers {
			r.sendMessage(message{kind: kindStepDown, to: f.id, term: r.term})
		}
	}
	r.leader, r.election.contactTick = nil, r.host.tick.Load()
	r.applySignal.Notify()
}

// stepDown relies on Raft's quorum check, whose first call only resets the activity flags.
func (r *replica) stepDown() {
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
}

// abstainFromLeading steps down and lets the other voters campaign first.
func (r *replica) abstainFromLeading(reason string) {
	r.logger.Warn("stepping down", "term", r.term, "reason", reason)
	r.election.abstainTick = r.host.tick.Load() + campaignBackoffTicks
	r.stepDown()
}

// isServing reports whether the replica leads and has applied all entries of earlier terms.
func (r *replica) isServing() bool { return r.leader != nil && r.applied.term == r.term }

func (r *replica) updateFollowers() {
	table := r.table.Load()
	var followers []*follower
	for _, index := range table.followerOrder {
		f := r.findFollower(table.members[index].id)
		if f == nil {
			f = &follower{peer: table.peers[index], isProbing: true, progressTick: r.host.tick.Load()}
		}
		f.member, f.memberIndex = table.members[index], index
		followers = append(followers, f)
	}
	r.leader.followers = followers
}

// findFollower returns nil unless the replica leads and id is a member.
func (r *replica) findFollower(id replicaID) *follower {
	if r.leader != nil {
		for _, f := range r.leader.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

func (r *replica) isCaughtUp(f *follower) bool {
	return r.table.Load().isLive(f.memberIndex) && f.match >= r.leader.recentCommits[caughtUpTicks-1] && f.match > 0 && !f.isSendingSnapshot
}

func (r *replica) Propose(term uint64, proposal Proposal) (uint64, error) {
	payloadSize := wire.SumLengths(proposal.Payload)
	if len(proposal.Command) > MaxCommandSize || payloadSize > MaxPayloadSize {
		return 0, fmt.Errorf("command size %d or payload size %d exceeds its limit of %d or %d bytes",
			len(proposal.Command), payloadSize, MaxCommandSize, MaxPayloadSize)
	}
	reference := PayloadRef{Term: term, Size: payloadSize, Checksum: wire.Checksum(proposal.Payload...)}
	if !proposal.IsSendDeferred {
		defer r.SendProposals()
	}
	// The coding of a large payload would hold up acknowledgements and applies, so it precedes the lock.
	var fragments *[clustermap.VoterCount]framedPart
	if expectedCount := int(r.admittedDataCount.Load()); expectedCount > 1 && payloadSize > maxInlinePayloadSize {
		fragments = encodeFragments(proposal.Payload, expectedCount)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := int64(len(proposal.Command) + payloadSize + entryOverhead)
	dataCount, err := r.admitProposal(term, size, payloadSize, proposal.UsesReserve)
	if payloadSize > 0 {
		r.admittedDataCount.Store(int32(dataCount))
	}
	if err != nil {
		return 0, err
	}
	reference.Index = r.log.getLastIndex() + 1
	if err := r.node.Propose(encodeProposal(proposal.Command, reference, dataCount)); err != nil {
		return 0, ErrNotLeader
	}
	r.host.pendingSize.Add(size)
	r.leader.admissions = append(r.leader.admissions, admittedProposal{index: reference.Index, size: size, time: r.host.scheduler.Now()})
	if payloadSize > 0 {
		r.offerProposedPayload(reference, proposal.Payload, dataCount, fragments)
	}
	if r.isOfferAligned = proposal.IsAligned; proposal.IsAligned {
		r.leader.alignedIndex = reference.Index
	}
	r.processOffered()
	return reference.Index, nil
}

func (r *replica) SendProposals() {
	r.host.confirmer.joinProposals()
	r.host.flushPeers()
}

// offerProposedPayload takes the fragments of payload in any code, or nil.
func (r *replica) offerProposedPayload(reference PayloadRef, payload [][]byte, dataCount int, fragments *[clustermap.VoterCount]framedPart) {
	l, table := r.leader, r.table.Load()
	l.dataCount = dataCount
	r.host.config.Avoidance.EarnCredit(0, 2*reference.Size)
	r.host.counters.bytesByDataCount[dataCount].Add(int64(reference.Size))
	part := offeredPart{reference: reference, tag: wholePart, checksum: reference.Checksum, content: payload}
	if dataCount > 1 {
		if fragments == nil || fragments[0].getTag().getDataCount() != dataCount {
			fragments = encodeFragments(payload, dataCount)
		}
		part = newOfferedPart(reference, fragments[table.getFragmentPosition(table.findIndex(r.key.id))])
		r.payloads.tail[reference.Index] = tailPayload{term: reference.Term, parts: payload, fragments: fragments}
		l.coded.pending = append(l.coded.pending, codedEntry{reference: reference, dataCount: dataCount, startTime: r.host.scheduler.Now()})
	}
	part.entryIndex = reference.Index
	r.offered = append(r.offered, part)
}

// admitProposal also selects the followers that get the payload, and returns its data fragment count.
func (r *replica) admitProposal(term uint64, size int64, payloadSize int, usesReserve bool) (dataCount int, err error) {
	h := r.host
	if r.leader == nil || r.term != term || r.leader.transfer.isBlockingProposals || h.failure.Load() != nil {
		return 0, ErrNotLeader
	}
	if !r.table.Load().hasLiveQuorum() {
		return 0, ErrNoQuorum
	}
	usage := h.refreshUsage()
	space, pendingSize, pendingLimit := packSpace(usage), h.pendingSize.Load(), getPendingLimit(usage)
	limit := int64(clientLimit)
	if usesReserve || payloadSize == 0 {
		limit, pendingLimit = reserveLimit, 2*pendingLimit
	}
	switch {
	case r.waitsForStore():
		return 0, errIndexStalled
	case pendingSize > 0 && pendingSize+size > pendingLimit, usage.Queued > maxBacklogSize:
		return 0, errApplyBacklog
	case h.isLogFull(usage, 0):
		return 0, errLogFull
	}
	if payloadSize == 0 {
		// The active followers stay the same, and keep their latency estimates.
		r.selectActiveFollowers(0, limit, r.leader.dataCount)
		return 1, nil
	}
	dataCount, hasCapacity := r.selectActiveFollowers(payloadSize, limit, r.getDataCountLimit(int(size)-payloadSize-entryOverhead, payloadSize, usage))
	if !hasCapacity || !space.hasCapacity(payloadSize, limit) {
		return 0, ErrStagingFull
	}
	return dataCount, nil
}

// recordCommits stamps the admissions above previousCommit that are now committed.
func (r *replica) recordCommits(previousCommit uint64) {
	now := r.host.scheduler.Now()
	for position := range r.leader.admissions {
		if admitted := &r.leader.admissions[position]; admitted.index > previousCommit && admitted.index <= r.commit {
			admitted.commitTime = now
			latency.Commit.Record(now - admitted.time)
		}
	}
}

func (r *replica) releaseAdmissions(throughIndex uint64) {
	l, now := r.leader, r.host.scheduler.Now()
	count, size := 0, int64(0)
	for ; count < len(l.admissions) && l.admissions[count].index <= throughIndex; count++ {
		admitted := &l.admissions[count]
		size += admitted.size
		if admitted.index <= r.applied.index && admitted.commitTime != 0 {
			latency.Apply.Record(now - admitted.commitTime)
		}
	}
	l.admissions = slices.Delete(l.admissions, 0, count)
	r.host.pendingSize.Add(-size)
}

func (r *replica) pollLeader(current *clustermap.Map, tick int64) {
	l, table := r.leader, r.table.Load()
	hasQuorum := table.hasLiveQuorum()
	if !hasQuorum && !r.isIrreplaceable(tick) {
		r.logger.Info("stepping down without a quorum", "term", r.term)
		r.stepDown()
		return
	}
	if l.lastTick != tick {
		l.lastTick = tick
		copy(l.recentCommits[1:], l.recentCommits[:])
		l.recentCommits[0] = r.commit
		r.measureSyncLag(tick)
	}
	if r.pollBlockedEntry(tick) {
		return
	}
	if l.transfer.slowSyncCount >= slowSyncTicks && r.isFirstEntryStalled() {
		r.abstainFromLeading("the SSD has not synced an entry that the followers have committed")
		return
	}
	for _, f := range l.followers {
		r.sendCommitted(f)
		r.sendMessage(message{kind: kindLeaderHeartbeat, to: f.id, term: r.term, commit: min(f.match, r.commit)})
		if table.isLive(f.memberIndex) {
			r.probeIfStalled(f, tick)
		}
	}
	if r.isServing() && hasQuorum {
		r.pollRedundancyCheck(current, tick)
		r.handOverIfSSDIsFull(tick)
		r.reconcileGroup(current, tick)
	}
}

// isFirstEntryStalled reports whether the term's first entry is committed, but waits for the leader's SSD.
// An entry that the leader has synced gets caughtUpTicks to be applied.
func (r *replica) isFirstEntryStalled() bool {
	l, commit := r.leader, r.commit
	if r.log.getTerm(l.coded.durableIndex) == r.term {
		commit = l.recentCommits[caughtUpTicks-1]
	}
	return !r.isServing() && r.log.getTerm(commit) == r.term
}

// probeIfStalled recovers from lost messages. A heartbeat response makes Raft send an append.
func (r *replica) probeIfStalled(f *follower, tick int64) {
	if f.match == r.log.getLastIndex() || f.isSendingSnapshot {
		f.progressTick = tick
	}
	if stalledTicks := tick - f.progressTick; stalledTicks >= stallTicks || f.isProbing && stalledTicks >= probingStallTicks {
		// Only this one append bypasses the queue, or a stalled standby would get every payload.
		wasProbing := f.isProbing
		f.progressTick, f.isProbing = tick, true
		r.stepRaft((&message{from: f.id, term: r.term}).convertToRaft(raftpb.MsgHeartbeatResp))
		f.isProbing = wasProbing
		r.startSnapshotIfBehindLog(f)
	}
}

func (r *replica) startSnapshotIfBehindLog(f *follower) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replicaID(id) == f.id && progress.Next <= r.log.baseIndex {
			r.startSnapshot(f)
		}
	})
}

func (r *replica) handleAppendResponse(m *message) {
	f := r.findFollower(m.from)
	if m.term > r.term {
		r.stepLocal(raftpb.MsgAppResp, m.term)
		return
	}
	// An acceptance of index 0 answers a message of an earlier term, and would force a snapshot.
	if f == nil || m.term != r.term || m.index == 0 || m.index > r.log.getLastIndex() {
		return
	}
	if m.flag {
		f.isProbing = f.isProbing || m.index > f.match
	} else {
		if m.index >= f.match {
			r.recordAcknowledgement(f, m.index)
		}
		// Raft gets this response below, even if it has no news, because it ends a probe.
		forwardedMatch := f.forwardedMatch
		f.forwardedMatch = f.match
		m.index = min(m.index, r.forwardAcknowledgements())
		f.forwardedMatch = max(forwardedMatch, m.index)
	}
	r.stepRaft(m.convertToRaft(raftpb.MsgAppResp))
	if m.flag {
		r.startSnapshotIfBehindLog(f)
	}
}
