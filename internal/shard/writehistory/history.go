package writehistory

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// Log selects a part of a History. Each has its own capacity, so that an expiry wave displaces no put.
type Log uint8

// The logs.
const (
	// PutLog has the writes whose every change leaves its time in an index entry.
	PutLog Log = iota
	// TombstoneLog has the others: those with a delete, a backdated put, or a put that has kept an equal tile.
	TombstoneLog
	// PrefixLog has the prefix deletes that a catalog shard has logged. Their keys are catalog keys.
	PrefixLog
	logCount
)

// minKeyCounts keeps the generations of a quiet shard for longer than generationDuration.
var minKeyCounts = [logCount]int{PutLog: 1 << 8, TombstoneLog: 1 << 13, PrefixLog: 1 << 10}

const (
	// A log has the writes of its last detailedGenerationCount generations: 20 minutes, unless those are full earlier.
	detailedGenerationCount = 5
	// It keeps older generations as summaries for RetryWindow, up to maxGenerationCount in all.
	maxGenerationCount = 128
	// RetryWindow is the time after its first attempt within which a retry is recognized.
	RetryWindow = time.Hour
	// From feature level 4, a log keeps older fingerprints too while it has at most keptIDCount: an hour at the peak load.
	keptIDCount = 1 << 17
	// If a log covers less than minRetryWindow, an unrecognized retry may be a copy.
	minRetryWindow = 15 * time.Minute

	// A time of receipt is too late by at most receiptResolution, or its age divided by receiptAgeDivisor.
	receiptResolution = time.Millisecond
	receiptAgeDivisor = 1000
	minReceiptLimit   = 1 << 10
)

// History is safe for concurrent use. It is empty until Load.
type History struct {
	limits Limits

	mutex sync.Mutex
	shard clustermap.ShardID
	// logs has the generations of each log, oldest first.
	logs    [logCount][]*generation
	summary summary
	store   storeState
	// receipts has the times at which this replica has received the positions, on its monotonic clock. It is not stored,
	// and is coarsened when it reaches receiptLimit.
	receipts     timeline
	receiptLimit int
	// pendingOrigins maps the protocol.RequestID of a write to the Origin that feature level 2 cannot put into the log.
	pendingOrigins sync.Map
}

// NoteReceipt records that the replica had a log entry with position at receivedBy. Positions do not decrease.
func (h *History) NoteReceipt(position Position, receivedBy time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	receivedBy = max(receivedBy, h.receipts[len(h.receipts)-1].last)
	h.receipts.add(interval{position, receivedBy, receivedBy}, receiptResolution)
	if len(h.receipts) >= max(h.receiptLimit, minReceiptLimit) {
		h.receipts.coarsen(receiptAgeDivisor)
		h.receiptLimit = len(h.receipts) * 5 / 4
	}
}

// FindReceipt returns a local time by which the changes through position were accepted, unless the replica is behind it.
func (h *History) FindReceipt(position Position) (receivedBy time.Duration, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.receipts.findTime(position)
}

// FindPositionAt returns a position that this replica had received at a local time.
func (h *History) FindPositionAt(localTime time.Duration) Position {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.receipts.findPositionBefore(localTime)
}

// HasStartedAfter reports whether the history may start after a local time, and has summarized no put since its start.
func (h *History) HasStartedAfter(since time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.summary.start == (Position{}) || h.summary.floors[PutLog] != (Position{}) {
		return false
	}
	receivedBy, _ := h.receipts.findTime(h.summary.start)
	return receivedBy > since
}

// FindShard returns the shard in whose log position is: an ancestor, or this one.
func (h *History) FindShard(position Position) clustermap.ShardID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if ancestor, isInherited := h.summary.ancestors[position.GetDepth()]; isInherited {
		return ancestor
	}
	return h.shard
}

// Add appends a write to log. NoteReceipt precedes it.
func (h *History) Add(log Log, write *Write, results []KeyResult, hasLevel4 bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if count := len(h.logs[log]); count == 0 {
		h.logs[log] = []*generation{{id: generationID{log: log}}}
	} else if last := h.logs[log][count-1]; last.isFull(write.ModifiedAt, h.limits) {
		h.logs[log] = append(h.logs[log], &generation{id: generationID{log, last.id.number + 1}})
		h.trimLog(log, write.ModifiedAt, hasLevel4)
	}
	current := h.logs[log][len(h.logs[log])-1]
	current.add(write, results)
	h.store.markChanged(current)
}

// trimLog summarizes and removes old generations. now is in Unix milliseconds. It requires the mutex.
func (h *History) trimLog(log Log, now int64, hasLevel4 bool) {
	generations := h.logs[log]
	for _, old := range generations[:max(len(generations)-detailedGenerationCount, 0)] {
		if !old.isSummarized {
			h.summary.addGeneration(old)
			h.store.markRemoved(old.id)
			h.store.markChanged(old)
		}
	}
	for oldest := generations[0]; oldest.isSummarized; oldest = generations[0] {
		if len(generations) <= maxGenerationCount && !mayForgetOldest(generations, now, hasLevel4) {
			break
		}
		if len(oldest.fingerprints) > 0 {
			h.summary.invocationsForgottenAt = max(h.summary.invocationsForgottenAt, oldest.last.ModifiedAt)
		}
		h.store.markRemoved(oldest.id)
		generations = slices.Delete(generations, 0, 1)
	}
	h.logs[log] = generations
}

// listDetailed returns the generations of log that have their writes, oldest first. It requires the mutex.
func (h *History) listDetailed(log Log) []*generation {
	return h.logs[log][max(len(h.logs[log])-detailedGenerationCount, 0):]
}

// ReleaseIndexes frees the memory that only a leader needs.
func (h *History) ReleaseIndexes() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, released := range slices.Concat(h.logs[:]...) {
		released.index = generationIndex{}
	}
}

// SetPendingOrigin passes the origin of a write to its apply at the leader, until remove is called.
func (h *History) SetPendingOrigin(id protocol.RequestID, origin Origin) (remove func()) {
	h.pendingOrigins.Store(id, origin)
	return func() { h.pendingOrigins.Delete(id) }
}

// DeriveOrigin returns the origin of a write that is logged without one, at feature level 2.
func (h *History) DeriveOrigin(id protocol.RequestID) Origin {
	if origin, isPending := h.pendingOrigins.Load(id); isPending {
		return origin.(Origin)
	}
	return Origin{InvocationID: id.GetShortInvocationID(), CallHash: max(id.GetCallHash(), 1)}
}
