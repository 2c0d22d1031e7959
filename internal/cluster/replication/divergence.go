package replication

import (
	"fmt"
	"time"
)

// If three voters return from old copies that nothing detects, they can commit other entries in place of committed ones. Raft
// acknowledges a committed index without comparing its term, so a replica that has the lost entries would never catch up.

// divergenceTimeout exceeds the time in which a leader without a quorum steps down, and in which peers report an old copy.
const divergenceTimeout = 10 * time.Second

// divergenceState is what a follower knows of the log of the leader of term.
type divergenceState struct {
	term uint64
	// hasCommitted means that the leader has committed an entry of its own term.
	hasCommitted bool
	// noticedAt is 0, or when the log first contradicted a committed entry.
	noticedAt time.Duration
}

// checkDivergence reports whether the append m contradicts an entry that this replica has committed. Once its sender has led a quorum
// without this replica for divergenceTimeout, the node fails with ErrRolledBack.
func (r *replica) checkDivergence(m *message) (hasDiverged bool) {
	if m.term < r.term {
		return false
	}
	known := &r.divergence
	if known.term != m.term {
		*known = divergenceState{term: m.term}
	}
	checkEntry := func(index, term uint64) {
		known.hasCommitted = known.hasCommitted || term == m.term && index <= m.commit
		if index <= r.commit && term != 0 {
			ownTerm := r.log.getTerm(max(index, r.log.baseIndex))
			// Of an entry before the log, only an upper bound of the term is known.
			hasDiverged = hasDiverged || ownTerm != 0 && (term > ownTerm || term < ownTerm && index >= r.log.baseIndex)
		}
	}
	checkEntry(m.index, m.logTerm)
	for _, entry := range m.entries {
		checkEntry(entry.GetIndex(), entry.GetTerm())
	}
	if !hasDiverged {
		return false
	}
	if now := r.host.scheduler.Now(); known.noticedAt == 0 {
		known.noticedAt = now
		r.logger.Error("the leader lacks entries that this replica has committed, so acknowledged writes are lost", "commit", r.commit)
	} else if known.hasCommitted && now-known.noticedAt >= divergenceTimeout {
		r.host.fail(fmt.Errorf("%w: the quorum of shard %d has lost entries that this node has committed through index %d",
			ErrRolledBack, r.key.shard, r.commit))
	}
	return true
}
