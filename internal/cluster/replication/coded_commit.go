package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
)

// minTimelyCount is the least number of timely acknowledgements between two late ones of a follower
// that does not count as slow.
const minTimelyCount = 8

// codedEntry is an uncommitted entry whose payload the voters store as fragments.
type codedEntry struct {
	reference PayloadRef
	dataCount int
	// startTime is when this leader proposed or inherited the entry.
	startTime time.Duration
	// copyIndex is 0, or the copy entry of this term that carries the whole payload.
	copyIndex uint64
}

// voterMatches has the last durable index of each voter, in descending order.
type voterMatches [clustermap.VoterCount]uint64

func (m *voterMatches) getQuorumIndex() uint64 { return m[clustermap.QuorumSize-1] }

// hasEnoughFragments reports whether the fragments on the voters survive the loss of any two.
func (m *voterMatches) hasEnoughFragments(entry *codedEntry) bool {
	return m[entry.dataCount+toleratedFailureCount-1] >= entry.reference.Index
}

// findCommitLimit returns the highest index that may be committed: each coded entry through it has
// enough fragments, or a copy entry at or below it. pending is not empty.
func findCommitLimit(pending []codedEntry, matches *voterMatches) uint64 {
	limit := matches.getQuorumIndex()
	for position := len(pending) - 1; position >= 0; position-- {
		entry := &pending[position]
		isCopied := entry.copyIndex != 0 && entry.copyIndex <= limit
		if entry.reference.Index <= limit && !isCopied && !matches.hasEnoughFragments(entry) {
			limit = entry.reference.Index - 1
		}
	}
	return max(limit, pending[0].reference.Index-1)
}

// codedState is a leader's part of the commit rule for coded entries. The membership of a pending
// entry is always the applied one, because no entry is coded while a change is unapplied.
type codedState struct {
	pending []codedEntry
	// durableIndex is the last entry in the leader's own journal.
	durableIndex uint64
	// lastCopyTime is when copy entries were last proposed.
	lastCopyTime time.Duration
}

// listCodedEntries returns the coded entries above the commit index.
func (r *replica) listCodedEntries() (coded []codedEntry) {
	for _, entry := range r.log.getEntriesAfter(r.commit) {
		if parsed := parseEntry(entry); parsed.dataCount > 1 {
			coded = append(coded, codedEntry{reference: parsed.Payload, dataCount: parsed.dataCount, startTime: r.host.scheduler.Now()})
		}
	}
	return coded
}

func (s *codedState) dropCommitted(commit uint64) {
	count := 0
	for count < len(s.pending) && s.pending[count].reference.Index <= commit {
		count++
	}
	s.pending = slices.Delete(s.pending, 0, count)
}

func (l *leaderState) getVoterMatches() (matches voterMatches) {
	matches[0] = l.coded.durableIndex
	count := 1
	for _, f := range l.followers {
		if f.isVoter {
			matches[count] = f.match
			count++
		}
	}
	slices.SortFunc(matches[:], func(a, b uint64) int { return cmp.Compare(b, a) })
	return matches
}

// forwardAcknowledgements tells Raft what the followers have acknowledged, up to the commit limit,
// and returns that limit. Raft would otherwise commit a coded entry on three fragments.
func (r *replica) forwardAcknowledgements() uint64 {
	l, limit := r.leader, r.log.getLastIndex()
	if len(l.coded.pending) > 0 {
		matches := l.getVoterMatches()
		limit = findCommitLimit(l.coded.pending, &matches)
	}
	for _, f := range l.followers {
		if index := min(f.match, limit); index > f.forwardedMatch {
			f.forwardedMatch = index
			_ = r.node.Step((&message{from: f.id, to: r.key.id, term: r.term, index: index}).convertToRaft(raftpb.MsgAppResp))
		}
	}
	return limit
}

// getDataCountLimit returns the data fragment count of the widest code that a new entry may use.
func (r *replica) getDataCountLimit(commandSize, payloadSize int, usage journal.Usage) int {
	isStable := r.isServing() && r.applied.index >= r.leader.pendingConfigIndex && r.table.Load().outgoing == 0
	if !isStable {
		return 1
	}
	return r.host.config.StagingCode.chooseDataCount(commandSize, payloadSize, usage)
}

// findCopyTime returns when the first coded entry that only lacks fragments needs a copy entry. One
// that no quorum has stored would gain nothing from it.
func (r *replica) findCopyTime(hedgeDelay time.Duration) (copyTime time.Duration, index uint64) {
	l, table := r.leader, r.table.Load()
	if len(l.coded.pending) == 0 {
		return 0, 0
	}
	matches := l.getVoterMatches()
	position := slices.IndexFunc(l.coded.pending, func(entry codedEntry) bool { return entry.copyIndex == 0 && !matches.hasEnoughFragments(&entry) })
	if position < 0 || l.coded.pending[position].reference.Index > matches.getQuorumIndex() {
		return 0, 0
	}
	entry := &l.coded.pending[position]
	// Each spare voter is tried first, with a fragment.
	spareCount := (table.getLiveSet() & table.voters).getCount() - entry.dataCount - toleratedFailureCount
	return entry.startTime + time.Duration(spareCount+1)*hedgeDelay, entry.reference.Index
}

// copyLatePayloads proposes a copy entry for each coded entry that lacks fragments, if the first is
// due. The followers that are late get no further fragment until they have caught up.
func (r *replica) copyLatePayloads() {
	l, now := r.leader, r.host.scheduler.Now()
	copyTime, lateIndex := r.findCopyTime(r.getScaledHedgeDelay())
	if lateIndex == 0 || now < copyTime {
		return
	}
	cost := clustermap.VoterCount*admission.RequestCost + getCopiesCost(r.sumUncommittedSizes(lateIndex-1))
	if !r.mayResend(cost, l.coded.pending[0].startTime, r.getHedgeDelay()) {
		return
	}
	for _, f := range l.followers {
		if f.isActive && f.match < lateIndex {
			f.peer.isLate.Store(true)
			if f.lateIndex != 0 && f.timelyCount < minTimelyCount {
				f.slowTick = r.host.tick.Load() + slowFollowerTicks
			}
			f.lateIndex = lateIndex
			f.timelyCount = 0
		}
	}
	l.coded.lastCopyTime = now
	r.selectActiveFollowers(0, hardLimit, 1)
	matches := l.getVoterMatches()
	for position := range l.coded.pending {
		entry := &l.coded.pending[position]
		if entry.copyIndex != 0 || matches.hasEnoughFragments(entry) {
			continue
		}
		if !r.refusal.admitPayloads(r.host.refreshUsage(), sumPartSizes(r.offered)+entry.reference.Size, r.commit, r.host.tick.Load()) {
			r.processOffered()
			r.abstainFromLeading("the journal has no space for the whole payload of a coded entry")
			return
		}
		if r.node.Propose(encodeCopyEntry(entry.reference)) != nil {
			break
		}
		entry.copyIndex = r.log.getLastIndex() + 1 + uint64(len(r.offered))
		r.offered = append(r.offered, offeredPart{
			entryIndex: entry.copyIndex, reference: entry.reference, isCopy: true,
			tag: wholePart, checksum: entry.reference.Checksum, content: r.payloads.tail[entry.reference.Index].parts,
		})
		r.host.counters.copiedCount.Add(1)
	}
	r.processOffered()
}
