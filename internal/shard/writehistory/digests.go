package writehistory

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// maxDigestChangeCount bounds the changes of one key and log that FindDigestWrites visits.
const maxDigestChangeCount = 256

const (
	// maxResponseTime is the time from a write until a running gateway has sent its response.
	maxResponseTime = 2 * time.Second
	// A gateway numbers its responses from a random start, so numbers with equal high bits are those of one process.
	processNumberShift = 24
)

// DigestWrite is an applied write with a protocol.RequestDigest.
type DigestWrite struct {
	Copy
	// HasNextRequest means that its connection has carried a later request to this shard.
	HasNextRequest bool
	// HasGatewayContinued means that the process of its gateway has sent this shard a write over maxResponseTime later.
	HasGatewayContinued bool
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
		response := write.InvocationID.GetResponseID()
		lastOfConnection, lastOfGateway := h.findLastWrite(hashConnection(write)), h.findLastWrite(hashGatewayProcess(response))
		found = append(found, DigestWrite{
			Copy:                h.describeCopy(key, write, protocol.OutcomeOK),
			HasNextRequest:      lastOfConnection.Position.IsAfter(write.Position) && lastOfConnection.InvocationID.GetResponseID() != response,
			HasGatewayContinued: lastOfGateway.ModifiedAt > write.ModifiedAt+maxResponseTime.Milliseconds(),
		})
	}
	return found
}

func hashConnection(write *Write) uint64 { return hashAttempt(0, uint64(write.ConnectionID)) }

func hashGatewayProcess(response protocol.ResponseID) uint64 {
	return hashAttempt(1, uint64(response.Node)<<32|uint64(response.Number>>processNumberShift))
}

// findLastWrite takes a result of hashConnection or hashGatewayProcess, and returns the zero value if no write has it. It requires the mutex.
func (h *History) findLastWrite(hash uint64) (last Write) {
	for _, searched := range slices.Concat(h.listDetailed(PutLog), h.listDetailed(TombstoneLog)) {
		index := searched.getIndex()
		if _, write := index.getKey(index.numbers[hash]); write != nil && write.Position.IsAfter(last.Position) {
			last = *write
		}
	}
	return last
}
