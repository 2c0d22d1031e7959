package writehistory

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// Copy is the result that another attempt of a call has had for one key.
type Copy struct {
	IsFound bool
	// HasInvocationID is false if only the call hashes are equal, which those of two calls can be.
	HasInvocationID bool
	Outcome         protocol.Outcome
	ModifiedAt      int64
	// InvocationID, CallHash and SignedAt are those of the copy's Origin.
	InvocationID       protocol.InvocationID
	CallHash, SignedAt uint32
	// IsReplaced means that the key may have changed since. ReplacedAt is at most the ModifiedAt of the first such change.
	IsReplaced  bool
	ReplacedAt  int64
	contentHash uint32
}

// MayHaveContent compares the copy with a result of HashContent.
func (c Copy) MayHaveContent(contentHash uint32) bool {
	return c.contentHash == contentHash || c.contentHash == 0 || contentHash == 0
}

// FindCopies looks for the writes of keys with the InvocationID of origin, or else for the changes with its CallHash.
// It returns an element for each key, or nil if there is no copy.
func (h *History) FindCopies(origin *Origin, keys []tile.RoutingKey) []Copy {
	return h.FindCopiesByContent(origin, keys, 0)
}

// FindCopiesByContent is FindCopies, but prefers a write with contentHash to a later one with other content.
func (h *History) FindCopiesByContent(origin *Origin, keys []tile.RoutingKey, contentHash uint32) (copies []Copy) {
	if !origin.IsIdentified() {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	findCopy := func(key tile.RoutingKey, callID uint64, id protocol.InvocationID) Copy {
		last := h.findCopy(key, callID, id)
		if last.IsFound && !last.MayHaveContent(contentHash) {
			if equal := h.findCopy(key, addContent(callID, contentHash), id); equal.IsFound {
				return equal
			}
		}
		return last
	}
	for index, key := range keys {
		var found Copy
		if origin.InvocationID.IsSet() {
			found = findCopy(key, origin.InvocationID.GetShortID(), origin.InvocationID)
		}
		if !found.IsFound && origin.CallHash != 0 {
			found = findCopy(key, uint64(origin.CallHash), protocol.InvocationID{})
		}
		if found.IsFound {
			if copies == nil {
				copies = make([]Copy, len(keys))
			}
			copies[index] = found
		}
	}
	return copies
}

// findCopy requires the mutex.
func (h *History) findCopy(routingKey tile.RoutingKey, callID uint64, id protocol.InvocationID) Copy {
	keyHash := hashKey(routingKey)
	for _, log := range [...]Log{PutLog, TombstoneLog} {
		for _, searched := range slices.Backward(h.listDetailed(log)) {
			index := searched.getIndex()
			key, write := index.getKey(index.numbers[hashAttempt(keyHash, callID)])
			if key == nil || key.keyHash != keyHash || id.IsSet() && !id.Matches(write.InvocationID) {
				continue
			}
			found := h.describeCopy(routingKey, write, key.outcome)
			found.HasInvocationID = id.IsSet()
			return found
		}
	}
	return Copy{}
}

// describeCopy requires the mutex.
func (h *History) describeCopy(key tile.RoutingKey, write *Write, outcome protocol.Outcome) Copy {
	isReplaced, replacedAt := h.findReplacement(key, write)
	return Copy{
		IsFound: true, Outcome: outcome, ModifiedAt: write.ModifiedAt, IsReplaced: isReplaced, ReplacedAt: replacedAt,
		InvocationID: write.InvocationID, CallHash: write.CallHash, SignedAt: write.SignedAt, contentHash: write.ContentHash,
	}
}

// findReplacement reports whether key may have changed after replaced. It returns the ModifiedAt of the first such change,
// or that of replaced if that is unknown. It requires the mutex.
//
// The writes of one log entry have one position. Only those of one generation have a known order, so any other counts as later.
func (h *History) findReplacement(key tile.RoutingKey, replaced *Write) (isReplaced bool, modifiedAt int64) {
	keyHash := hashKey(key)
	var first *Write
	visitedCount := 0
	for _, log := range [...]Log{PutLog, TombstoneLog} {
		for _, searched := range h.listDetailed(log) {
			index := searched.getIndex()
			for _, hash := range [...]uint64{keyHash, NewSlideResult(key).keyHash} {
				for changed, write := index.getKey(index.numbers[hash]); changed != nil && write != replaced && !replaced.Position.IsAfter(write.Position); changed, write = index.getKey(changed.previousNumber) {
					if visitedCount++; visitedCount > maxDigestChangeCount {
						return true, replaced.ModifiedAt
					}
					if first == nil || first.Position.IsAfter(write.Position) {
						first = write
					}
				}
			}
		}
	}
	if !replaced.Position.IsAfter(getLaterPosition(h.summary.floors[PutLog], h.summary.slideFloors[getSlideHash(keyHash)])) {
		return true, replaced.ModifiedAt
	}
	return first != nil, cmp.Or(first, replaced).ModifiedAt
}

// MayHaveForgotten reports whether FindCopies may miss a write with id, because it has been summarized. now is in cluster time.
func (h *History) MayHaveForgotten(id protocol.InvocationID, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hasFingerprint := func(summarized *generation) bool { return summarized.hasFingerprint(id) }
	return slices.ContainsFunc(h.logs[PutLog], hasFingerprint) || slices.ContainsFunc(h.logs[TombstoneLog], hasFingerprint) ||
		h.summary.invocationsForgottenAt > now.Add(-minRetryWindow).UnixMilli()
}

// MayHaveForgottenRecent is MayHaveForgotten for a write that precedes the last one of its log by at most maxAge.
func (h *History) MayHaveForgottenRecent(id protocol.InvocationID, maxAge time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, log := range [...]Log{PutLog, TombstoneLog} {
		generations := h.logs[log]
		if len(generations) <= detailedGenerationCount {
			continue
		}
		since := generations[len(generations)-1].last.ModifiedAt - maxAge.Milliseconds()
		for index := len(generations) - detailedGenerationCount - 1; index >= 0 && generations[index].last.ModifiedAt >= since; index-- {
			if generations[index].hasFingerprint(id) {
				return true
			}
		}
		if h.summary.invocationsForgottenAt >= since {
			return true
		}
	}
	return false
}

func (g *generation) hasFingerprint(id protocol.InvocationID) bool {
	_, isFound := slices.BinarySearch(g.fingerprints, uint32(id.GetShortID()))
	return isFound
}
