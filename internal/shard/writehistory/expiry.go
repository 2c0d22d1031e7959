package writehistory

import "slices"

// Only a later write ends a generation, so an idle shard would keep its last million puts in detail for good. They
// take several times the space of their slide indexes.

// CountExpiredKeys returns the number of keys and fingerprints that ExpirePuts would drop.
func (h *History) CountExpiredKeys(before, now int64) (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, old := range h.listPutsBefore(before) {
		if count += old.keyCount; old.isBeyondRetryWindow(now) {
			count += len(old.fingerprints)
		}
	}
	return count
}

// ExpirePuts summarizes the generations of PutLog that have no write from before on. Both times are Unix milliseconds.
func (h *History) ExpirePuts(before, now int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, old := range h.listPutsBefore(before) {
		if !old.isSummarized {
			h.summary.addGeneration(old)
		}
		if len(old.fingerprints) > 0 && old.isBeyondRetryWindow(now) {
			old.fingerprints = nil
			h.summary.invocationsForgottenAt = max(h.summary.invocationsForgottenAt, old.last.ModifiedAt)
		}
		h.store.markRemoved(old.id)
		h.store.markChanged(old)
	}
}

func (g *generation) isBeyondRetryWindow(now int64) bool {
	return now-g.last.ModifiedAt >= RetryWindow.Milliseconds()
}

// listPutsBefore requires the mutex.
func (h *History) listPutsBefore(before int64) []*generation {
	generations := h.logs[PutLog]
	if index := slices.IndexFunc(generations, func(g *generation) bool { return g.last.ModifiedAt >= before }); index >= 0 {
		return generations[:index]
	}
	return generations
}
