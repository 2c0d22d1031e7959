package replication

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
)

// A leader admits a payload only if three journals have space for it. If the append is lost, other
// groups can take that space. The entry then blocks all later ones, including the seals and deletes
// that would free space. Only a leader that lacks the entry can drop it. While voters are down, every
// quorum may include a holder, so the others must store the payload above hardLimit. If they cannot, the
// leader that has proposed the entry removes it.

// blockedEntryTicks is below campaignBackoffTicks, so that a second holder of the entry gives up too while
// the first still abstains.
const blockedEntryTicks = 10

// overflowTicks leaves pollBlockedEntry the time to have the entry dropped.
const overflowTicks = 2 * blockedEntryTicks

// abandonmentTicks leaves the followers the time to store the payload above hardLimit.
const abandonmentTicks = overflowTicks + blockedEntryTicks

// payloadRefusal is a replica's first refusal of an admitted payload at one commit index of its group.
type payloadRefusal struct {
	commit uint64
	// overflowTick is overflowTicks after the refusal, or 0 if there was none.
	overflowTick int64
}

// admitPayloads reports whether the journal takes size bytes of payloads that a leader has admitted. They may exceed
// hardLimit once the group has stayed at commit for overflowTicks, if the file system also keeps space for the log.
// A journal above logLimit takes none, which bounds the excess to one append.
func (p *payloadRefusal) admitPayloads(usage journal.Usage, size int, commit uint64, tick int64) bool {
	space := packSpace(usage)
	if space.hasCapacity(size, hardLimit) {
		return true
	}
	if p.overflowTick == 0 || p.commit != commit {
		*p = payloadRefusal{commit: commit, overflowTick: tick + overflowTicks}
	}
	return tick >= p.overflowTick && space.hasCapacity(0, logLimit) &&
		usage.Used+int64(size)+2*getRetainedLogSize(usage) <= usage.FileSystemCapacity
}

// pollBlockedEntry steps down once an entry has been blocked for long enough, and reports whether it has.
func (r *replica) pollBlockedEntry(tick int64) bool {
	l, index, fullCount := r.leader, uint64(0), 0
	if r.commit == l.recentCommits[caughtUpTicks-1] {
		index, fullCount = r.findBlockedEntry()
	}
	if index == 0 || index != l.blockedIndex {
		l.blockedIndex, l.blockedTick = index, tick
	}
	switch {
	case tick-l.blockedTick >= blockedEntryTicks && fullCount >= clustermap.QuorumSize:
		r.abstainFromLeading("the followers have no space for the payload of an uncommitted entry")
		r.withdrawReports(r.commit)
	case tick-l.blockedTick >= abandonmentTicks && r.log.getTerm(index) == r.term:
		r.abandonEntries(index)
	default:
		return false
	}
	return true
}

// findBlockedEntry returns the index of the first uncommitted entry for which no quorum of live voters has space, or 0.
// If fullCount of those that lack it are a quorum, they can elect a leader without the entry's holders.
func (r *replica) findBlockedEntry() (index uint64, fullCount int) {
	table := r.table.Load()
	liveCount := (table.getLiveSet() & table.voters).getCount()
	var missingSizes [maxMemberCount]int
	for _, entry := range r.log.getEntriesAfter(r.commit) {
		count, size := 0, parseEntry(entry).Payload.Size
		for position, f := range r.leader.followers {
			if size > 0 && f.isVoter && table.isLive(f.memberIndex) && f.match < entry.GetIndex() {
				if missingSizes[position] += size; !f.peer.getSpace().hasCapacity(missingSizes[position], hardLimit) {
					count++
				}
			}
		}
		if count >= clustermap.QuorumSize {
			return entry.GetIndex(), count
		} else if index == 0 && count > 0 && liveCount-count < clustermap.QuorumSize {
			index, fullCount = entry.GetIndex(), count
		}
	}
	return index, fullCount
}

// abandonEntries starts the removal of the log from index, which this leader has proposed and not committed. Only a later
// leader could commit that. If the replica wins the very next term, there has been none, and rewriteTail removes the entries.
func (r *replica) abandonEntries(index uint64) {
	r.logger.Warn("abandoning uncommitted entries, because the live followers have no space for their payloads", "term", r.term, "index", index)
	r.election.abandonment = &abandonment{tailRecovery: tailRecovery{term: r.term + 1}, index: index}
	r.stepDown()
	r.campaignWithoutPreVote()
}

// abandonment collects the votes of the term that may remove the entries from index.
type abandonment struct {
	tailRecovery
	index uint64
}

// countAbandonmentVote reports whether vote belongs to an abandonment. Raft must not get it then.
func (r *replica) countAbandonmentVote(vote *message) bool {
	pending := r.election.abandonment
	if pending == nil || vote.flag || vote.term != pending.term || !r.isCandidateIn(pending.term) || pending.index <= r.commit {
		return false
	}
	if pending.addVote(vote); r.hasVoteQuorum(&pending.tailRecovery) {
		r.election.abandonment = nil
		r.rewriteTail(r.commit, pending.index)
	}
	return true
}
