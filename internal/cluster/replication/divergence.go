package replication

// If three voters return from old copies that nothing detects, they can commit other entries in place of committed ones. Raft
// acknowledges a committed index without comparing its term, so such a leader and a replica with the lost entries would exchange
// messages without end. That replica keeps its state: it may be the only one with those acknowledged writes.

// checkDivergence reports whether the append m contradicts an entry that this replica has committed. It logs that once in each term.
func (r *replica) checkDivergence(m *message) (hasDiverged bool) {
	if m.term < r.term {
		return false
	}
	hasDiverged = r.contradictsCommitted(m.index, m.logTerm)
	for _, entry := range m.entries {
		hasDiverged = hasDiverged || r.contradictsCommitted(entry.GetIndex(), entry.GetTerm())
	}
	if hasDiverged && r.divergedTerm != m.term {
		r.divergedTerm = m.term
		r.logger.Error("the leader lacks entries that this replica has committed, so acknowledged writes are lost", "commit", r.commit)
	}
	return hasDiverged
}

// contradictsCommitted reports whether this replica has committed the entry at index with another term.
func (r *replica) contradictsCommitted(index, term uint64) bool {
	if index > r.commit || term == 0 {
		return false
	}
	ownTerm := r.log.getTerm(max(index, r.log.baseIndex))
	// Of an entry before the log, only an upper bound of the term is known.
	return ownTerm != 0 && (term > ownTerm || term < ownTerm && index >= r.log.baseIndex)
}
