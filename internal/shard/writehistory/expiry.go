package writehistory

import "slices"

// Only a later write ends a generation, so an idle shard would keep its last million puts in detail for good. They
// take several times the space of their slide indexes.

// HasPutsWithID reports whether a put that is kept in detail has an invocation ID or a digest.
func (h *History) HasPutsWithID() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.logs[PutLog], func(g *generation) bool { return g.hasInvocationID })
}

// CountExpiredKeys returns the number of keys and fingerprints that ExpirePuts would drop.
func (h *History) CountExpiredKeys(before, now int64, hasLevel4 bool) (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, old := range h.listPutsBefore(before) {
		if count += old.keyCount; mayForgetOldest(h.logs[PutLog][index:], now, hasLevel4) {
			count += len(old.fingerprints)
		}
	}
	return count
}

// ExpirePuts summarizes the generations of PutLog that have no write from before on. Both times are Unix milliseconds.
func (h *History) ExpirePuts(before, now int64, hasLevel4 bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, old := range h.listPutsBefore(before) {
		if !old.isSummarized {
			h.summary.addGeneration(old)
		}
		if len(old.fingerprints) > 0 && mayForgetOldest(h.logs[PutLog][index:], now, hasLevel4) {
			old.fingerprints = nil
			h.summary.invocationsForgottenAt = max(h.summary.invocationsForgottenAt, old.last.ModifiedAt)
		}
		h.store.markRemoved(old.id)
		h.store.markChanged(old)
	}
}

// mayForgetOldest reports whether the fingerprints of the first of generations have expired.
func mayForgetOldest(generations []*generation, now int64, hasLevel4 bool) bool {
	oldest, idCount := generations[0], 0
	for _, kept := range generations {
		idCount += len(kept.fingerprints)
	}
	return now-oldest.last.ModifiedAt >= RetryWindow.Milliseconds() && (!hasLevel4 || idCount > keptIDCount || oldest.isSummarized && len(oldest.fingerprints) == 0)
}

// listPutsBefore requires the mutex.
func (h *History) listPutsBefore(before int64) []*generation {
	generations := h.logs[PutLog]
	if index := slices.IndexFunc(generations, func(g *generation) bool { return g.last.ModifiedAt >= before }); index >= 0 {
		return generations[:index]
	}
	return generations
}
