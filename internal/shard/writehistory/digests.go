package writehistory

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// maxDigestChangeCount bounds the changes of one key and log that FindDigestWrites visits.
const maxDigestChangeCount = 256

// DigestWrite is an applied write with a protocol.RequestDigest.
type DigestWrite struct {
	Copy
	// HasNextRequest means that its connection has carried a later request to this shard.
	HasNextRequest bool
}

// FindDigestWrites returns the changes of key with the digest hash that may have contentHash, newest first.
func (h *History) FindDigestWrites(hash uint64, key tile.RoutingKey, contentHash uint32) (found []DigestWrite) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	keyHash := hashKey(key)
	var writes []*Write
	for _, log := range [...]Log{PutLog, TombstoneLog} {
		visitedCount := 0
		for _, searched := range slices.Backward(h.listDetailed(log)) {
			index := searched.getIndex()
			for changed, write := index.getKey(index.numbers[keyHash]); changed != nil && visitedCount < maxDigestChangeCount; changed, write = index.getKey(changed.previousNumber) {
				visitedCount++
				if write.InvocationID.GetShortID() == hash && changed.outcome == protocol.OutcomeOK && (Copy{contentHash: write.ContentHash}).MayHaveContent(contentHash) {
					writes = append(writes, write)
				}
			}
		}
	}
	slices.SortStableFunc(writes, func(a, b *Write) int { return b.Position.Compare(a.Position) })
	for _, write := range writes {
		found = append(found, DigestWrite{h.describeCopy(key, write, protocol.OutcomeOK), h.hasNextRequest(write)})
	}
	return found
}

// hasNextRequest requires the mutex.
func (h *History) hasNextRequest(write *Write) bool {
	for _, searched := range slices.Concat(h.listDetailed(PutLog), h.listDetailed(TombstoneLog)) {
		index := searched.getIndex()
		_, last := index.getKey(index.numbers[hashAttempt(0, uint64(write.ConnectionID))])
		if last != nil && last.Position.IsAfter(write.Position) && last.InvocationID.GetResponseID() != write.InvocationID.GetResponseID() {
			return true
		}
	}
	return false
}
