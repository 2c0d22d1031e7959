package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

const (
	// minHedgeDelay exceeds the commit window and a sync.
	minHedgeDelay = journal.DefaultCommitWindow + 3*time.Millisecond
	maxHedgeDelay = 200 * time.Millisecond
	// minSwapLag is how far an active follower must be behind the commit to become a standby.
	minSwapLag = 20 * time.Millisecond
	// slowFollowerTicks is how long such a follower is avoided.
	slowFollowerTicks = 20
	// maxMessageSize applies unless a single entry with its payload is larger.
	maxMessageSize = 4 << 20
)

// latencyEstimate is a smoothed mean and deviation, as in TCP. The zero value has no sample.
type latencyEstimate struct{ mean, deviation time.Duration }

func (e *latencyEstimate) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/2
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 8
	e.mean += (sample - e.mean) / 8
}

// getTimeout returns a latency that few samples exceed, also when the CPU is saturated.
func (e *latencyEstimate) getTimeout() time.Duration { return max(3*e.mean, e.mean+6*e.deviation) }

// follower is the leader's state for another member.
type follower struct {
	member
	memberIndex int
	peer        *peer

	// held is the consecutive entries after heldPrevious that Raft has sent and the follower has not
	// been given. hasHeld can be true without entries, for a probe.
	hasHeld      bool
	heldPrevious entryID
	held         []*raftpb.Entry

	isActive bool
	// isProbing is set until the follower accepts an append. Nothing is held back meanwhile.
	isProbing         bool
	isSendingSnapshot bool
	// snapshotBase is the leader's applied index when the last snapshot started.
	snapshotBase uint64
	match        uint64
	// forwardedMatch is the part of match that Raft knows.
	forwardedMatch uint64
	// lateIndex is the last coded entry that needed a copy entry because of this follower, and
	// timelyCount counts its acknowledgements as an active follower since then.
	lateIndex    uint64
	timelyCount  int
	progressTick int64
	slowTick     int64 // the tick until which the follower is avoided

	// sampleIndex, if not 0, is an entry that was sent uncommitted at sampleTime.
	sampleIndex uint64
	sampleTime  time.Duration
	latency     latencyEstimate
}

// holdAppend merges an append into the held entries. One that does not continue them replaces
// them, because Raft has gone back to an earlier index.
func (r *replica) holdAppend(m *raftpb.Message) {
	f := r.findFollower(replicaID(m.GetTo()))
	switch {
	case f == nil || m.GetTerm() != r.term:
	case !r.table.Load().isLive(f.memberIndex):
		f.hasHeld, f.held, f.isProbing, f.sampleIndex = false, nil, true, 0
		r.node.ReportUnreachable(uint64(f.id))
	case f.hasHeld && m.GetIndex() == f.heldPrevious.index+uint64(len(f.held)):
		f.held = append(f.held, m.GetEntries()...)
	case len(m.GetEntries()) > 0 || f.isProbing: // Claims carry the commit index.
		f.hasHeld, f.heldPrevious, f.held = true, entryID{m.GetLogTerm(), m.GetIndex()}, slices.Clip(m.GetEntries())
	}
	// Raft sends again what the follower has acknowledged above the commit limit. A follower whose
	// commit index is higher would ignore that append, and with it the entries that it lacks.
	if f != nil && f.match > max(f.forwardedMatch, f.heldPrevious.index) && len(f.held) > 0 {
		f.dropHeld(min(int(f.match-f.heldPrevious.index), len(f.held)))
	}
}

func (f *follower) dropHeld(count int) {
	if count > 0 {
		f.heldPrevious = entryID{f.held[count-1].GetTerm(), f.held[count-1].GetIndex()}
		f.held = f.held[count:]
	}
}

// selectActiveFollowers prefers voters with space, then fast ones, then the nearest in the ring. It
// returns the widest code up to dataCountLimit that needs only fast ones, or 2+2 if copies have no credit, and whether
// enough voters have space for a payload of size bytes under limit.
func (r *replica) selectActiveFollowers(size int, limit int64, dataCountLimit int) (dataCount int, hasCapacity bool) {
	var ranks [maxMemberCount]followerRank
	var counts [followerRankCount]int
	for index, f := range r.leader.followers {
		ranks[index] = r.rankFollower(f, size, limit)
		counts[ranks[index]]++
	}
	table, fastCount := r.table.Load(), counts[rankFast]
	var selected memberSet
	ownCount := 1
	if fastCount > toleratedFailureCount && r.host.isJournalLate() {
		ownCount = 0
	}
	dataCount = max(min(dataCountLimit, ownCount+fastCount-toleratedFailureCount), 1)
	if dataCount == 1 && dataCountLimit > 1 && size > 0 && !r.mayStageCopies(&counts, size) {
		dataCount = 2
	}
	hasCapacity = true
	for rank := range rankUnusable {
		for index := range r.leader.followers {
			if ranks[index] == rank && ownCount+selected.getCount() < dataCount+toleratedFailureCount {
				selected |= 1 << index
				hasCapacity = hasCapacity && rank != rankFull
			}
		}
	}
	for index, f := range r.leader.followers {
		// A joint configuration needs two majorities.
		isActive := selected.contains(index) || table.outgoing != 0 && ranks[index] != rankUnusable
		if isActive && !f.isActive {
			f.latency = latencyEstimate{}
		}
		f.isActive = isActive
	}
	return dataCount, hasCapacity
}

// getHedgeDelay follows the slower active follower, but only up to a multiple of the faster one's
// timeout, so that jitter causes no hedges and one slow SSD does.
func (r *replica) getHedgeDelay() time.Duration {
	shortest, longest := sched.Forever, time.Duration(0)
	for _, f := range r.leader.followers {
		if f.isActive && f.latency.mean > 0 {
			shortest, longest = min(shortest, f.latency.getTimeout()), max(longest, f.latency.getTimeout())
		}
	}
	if longest == 0 {
		return minSwapLag
	}
	return min(max(min(longest, 3*shortest), minHedgeDelay), maxHedgeDelay)
}

// getScaledHedgeDelay is longer unless only the leader's journal or exactly one active follower is late, because
// the cause is then probably this node's CPU or network.
func (r *replica) getScaledHedgeDelay() time.Duration {
	lateCount := 0
	for _, f := range r.leader.followers {
		if f.isActive && f.match <= r.commit {
			lateCount++
		}
	}
	if lateCount > 1 || lateCount == 0 && r.leader.coded.durableIndex > r.commit {
		return 3 * r.getHedgeDelay()
	}
	return r.getHedgeDelay()
}

// dispatchAppends sends what must not wait for the next tick.
func (r *replica) dispatchAppends() {
	l, now := r.leader, r.host.scheduler.Now()
	hedgeDelay := r.getHedgeDelay()
	for _, f := range l.followers {
		if f.isActive || f.isProbing || f == l.transfer.target {
			r.sendHeld(f, r.log.getLastIndex())
		}
		if f.isActive && f.sampleIndex != 0 && f.sampleIndex <= r.commit && now-f.sampleTime > max(minSwapLag, 2*hedgeDelay) {
			f.slowTick = r.host.tick.Load() + slowFollowerTicks
		}
	}
	if r.commit < r.log.getLastIndex() {
		hedgeDelay = r.getScaledHedgeDelay()
		r.hedgeAppends(now, hedgeDelay)
		if copyTime, index := r.findCopyTime(hedgeDelay); index != 0 {
			r.setDeadline(max(copyTime, l.nextResendTime))
		}
	}
	r.advanceTransfer()
}

// hedgeAppends sends to one more standby for each delay that the first uncommitted entry has aged.
// An entry that is not a proposal of this term goes to all at once.
func (r *replica) hedgeAppends(now, delay time.Duration) {
	l, table := r.leader, r.table.Load()
	index, isAdmitted := slices.BinarySearchFunc(l.admissions, r.commit+1, func(a admittedProposal, target uint64) int { return cmp.Compare(a.index, target) })
	var hedgeTime time.Duration
	if isAdmitted {
		hedgeTime = max(l.admissions[index].time, l.coded.lastCopyTime)
	}
	tick := r.host.tick.Load()
	for rank := range peerRankCount {
		for _, f := range l.followers {
			if f.isActive || f.isLearner() || !table.isLive(f.memberIndex) || f.peer.getRank(tick < f.slowTick) != rank {
				continue
			}
			if hedgeTime += delay; isAdmitted && now < hedgeTime {
				r.setDeadline(hedgeTime)
				return
			}
			if isAdmitted && len(f.held) > 0 && !r.mayResend(admission.RequestCost+r.sumUncommittedSizes(f.heldPrevious.index), l.admissions[index].time, delay) {
				return
			}
			r.sendHeld(f, r.log.getLastIndex())
		}
	}
}

func (r *replica) sendCommitted(f *follower) {
	if f.heldPrevious.index < r.commit {
		r.sendHeld(f, r.commit)
	}
}

// sendHeld sends the held entries through lastIndex, which is above the index before them. Entries
// above the message's commit index go with their payloads.
func (r *replica) sendHeld(f *follower, lastIndex uint64) {
	for f.hasHeld {
		m := message{kind: kindAppend, to: f.id, term: r.term, logTerm: f.heldPrevious.term, index: f.heldPrevious.index, commit: r.commit}
		count := r.fillAppend(&m, f, lastIndex)
		if count == 0 && len(f.held) > 0 {
			return
		}
		m.flag = f.isActive && count > 0 && m.index+uint64(count) == r.leader.alignedIndex
		r.sendMessage(m)
		f.dropHeld(count)
		if len(f.held) == 0 {
			f.hasHeld, f.held = false, nil
		}
		if count > 0 && f.sampleIndex == 0 && f.heldPrevious.index > r.commit {
			f.sampleIndex, f.sampleTime = f.heldPrevious.index, r.host.scheduler.Now()
		}
	}
}

// fillAppend adds a prefix of the follower's held entries to m and returns its length.
func (r *replica) fillAppend(m *message, f *follower, lastIndex uint64) int {
	count, size := 0, 0
	for _, entry := range f.held {
		var parsed Entry
		if entry.GetIndex() > m.commit {
			parsed = parseEntry(entry)
		}
		reference := parsed.Payload
		size += len(entry.GetData()) + reference.Size
		if entry.GetIndex() > lastIndex || count > 0 && size > maxMessageSize {
			break
		}
		if reference.Index > m.commit {
			if !r.payloads.hasTail(reference) {
				r.startTailLoad(reference)
				break
			}
			switch payload := r.payloads.tail[reference.Index]; {
			case parsed.dataCount > 1 && payload.fragments != nil && f.isVoter:
				m.payloads = append(m.payloads, payload.fragments[r.table.Load().getFragmentPosition(f.memberIndex)])
			case parsed.dataCount > 1:
				m.payloads = append(append(m.payloads, appendPartHeader(nil, wholePart, reference.Checksum)), payload.parts...)
			case m.payloads == nil:
				m.payloads = slices.Clip(payload.parts)
			default:
				m.payloads = append(m.payloads, payload.parts...)
			}
		}
		count++
	}
	m.entries = f.held[:count]
	return count
}

// startTailLoad reads the payload of an uncommitted entry that was written before a restart.
func (r *replica) startTailLoad(reference PayloadRef) {
	l := r.leader
	if l.isLoadingTail {
		return
	}
	l.isLoadingTail = true
	r.host.scheduler.Go(func() {
		content, err := r.ReadPayload(reference, 0, reference.Size, reference.Checksum, device.CauseRepair)
		r.runLocked(func() {
			l.isLoadingTail = false
			if r.leader != l {
				return
			}
			if err != nil && reference.Index > r.commit {
				r.abstainFromLeading("the payload of an uncommitted entry is unavailable")
				r.withdrawReports(reference.Index - 1)
				return
			}
			if reference.Index > r.commit {
				r.payloads.tail[reference.Index] = tailPayload{term: reference.Term, parts: [][]byte{content}}
			}
			r.dispatchAppends()
		})
	})
}

func (r *replica) recordAcknowledgement(f *follower, index uint64) {
	tick := r.host.tick.Load()
	if index > f.match {
		f.match, f.progressTick = index, tick
		if f.isActive {
			f.timelyCount++
		}
	}
	f.isProbing = false
	f.peer.isLate.Store(false)
	if f.sampleIndex != 0 && index >= f.sampleIndex {
		sample := r.host.scheduler.Now() - f.sampleTime
		f.latency.addSample(sample)
		latency.Follower.Record(sample)
		f.sampleIndex = 0
		// Every entry would be hedged. A new leader has no active follower yet, and must not hand over to a slow one.
		if f.isActive && f.latency.mean > r.getHedgeDelay() || !f.isActive && sample > maxHedgeDelay {
			f.slowTick = tick + slowFollowerTicks
		}
	}
}
