package replication

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
)

// A leader admits a payload only if three journals have space for it. If the append is lost, other
// groups can take that space. The entry then blocks all later ones, including the seals and deletes
// that would free space. Only a leader that lacks the entry can drop it. While voters are down, every
// quorum may include a holder, so the others must store the payload above hardLimit.

// blockedEntryTicks is below campaignBackoffTicks, so that a second holder of the entry gives up too while
// the first still abstains.
const blockedEntryTicks = 10

// overflowTicks leaves pollBlockedEntry the time to have the entry dropped.
const overflowTicks = 2 * blockedEntryTicks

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

// pollBlockedEntry steps down once an entry has been blocked for blockedEntryTicks, and reports whether it has.
func (r *replica) pollBlockedEntry(tick int64) bool {
	l, index := r.leader, uint64(0)
	if r.commit == l.recentCommits[caughtUpTicks-1] {
		index = r.findBlockedEntry()
	}
	if index == 0 || index != l.blockedIndex {
		l.blockedIndex, l.blockedTick = index, tick
	}
	if tick-l.blockedTick < blockedEntryTicks {
		return false
	}
	r.abstainFromLeading("the followers have no space for the payload of an uncommitted entry")
	r.withdrawReports(r.commit)
	return true
}

// findBlockedEntry returns the index of the first uncommitted entry that a quorum of live voters
// lacks and has no space for, or 0. That quorum can elect a leader without the entry's holders.
func (r *replica) findBlockedEntry() uint64 {
	table := r.table.Load()
	var missingSizes [maxMemberCount]int
	for _, entry := range r.log.getEntriesAfter(r.commit) {
		fullCount, size := 0, parseEntry(entry).Payload.Size
		for index, f := range r.leader.followers {
			if size > 0 && f.isVoter && table.isLive(f.memberIndex) && f.match < entry.GetIndex() {
				if missingSizes[index] += size; !f.peer.getSpace().hasCapacity(missingSizes[index], hardLimit) {
					fullCount++
				}
			}
		}
		if fullCount >= clustermap.QuorumSize {
			return entry.GetIndex()
		}
	}
	return 0
}
