package replication

import "stripeseal/internal/storage/journal"

// The journal's usage limits, in sixteenths of its capacity. The space above the last one is for
// log records, so that a full journal can still commit a seal and truncate its log.
const (
	pressureLimit = 8  // live payloads above which shards seal early
	clientLimit   = 12 // proposals
	reserveLimit  = 13 // proposals with UsesReserve
	hardLimit     = 14 // payloads that a leader has admitted already, and their repair
	logLimit      = 15 // entries without a payload, while a log truncation can free space
)

// idleLogTruncationTicks is the least time between two log truncations without a new record.
const idleLogTruncationTicks = 20

// journalSpace is a journal.Usage packed into one word: the capacity and the used size in units of
// spaceUnit, a bit for pressure, and nearlyFullSSDBit.
type journalSpace uint64

const (
	spaceUnit      = 4096
	spaceFieldBits = 31
	spaceFieldMask = 1<<(spaceFieldBits-1) - 1
	// nearlyFullSSDBit is the top bit of the used size, so versions 1 and 2 read it as a full journal.
	nearlyFullSSDBit = 1 << spaceFieldBits
)

func packSpace(usage journal.Usage) journalSpace {
	getUnits := func(size int64) journalSpace { return journalSpace(min(size/spaceUnit, spaceFieldMask)) }
	space := getUnits(usage.Capacity)<<(spaceFieldBits+1) | getUnits(usage.Used)<<1
	if needsSeals(usage) {
		space |= 1
	}
	if usage.IsDiskNearlyFull {
		space |= nearlyFullSSDBit
	}
	return space
}

// needsSeals is true if live payloads fill half of the journal, or if the extents that they pin would
// refuse a proposal even after a log truncation. Partly live extents can pin more than twice their live
// size without being worth a move. See journal/decisions/refused-writes.md.
func needsSeals(usage journal.Usage) bool {
	pinnedSize := usage.Used - usage.Queued - usage.SinceLogRelease
	largestPayloadSize := min(MaxPayloadSize, usage.Capacity/12)
	return usage.LivePayloads > usage.Capacity/16*pressureLimit ||
		pinnedSize+getRetainedLogSize(usage)+largestPayloadSize > usage.Capacity/16*clientLimit
}

// getRetainedLogSize returns the most that the log pins without making a log truncation due for space.
func getRetainedLogSize(usage journal.Usage) int64 { return max(usage.ExtentSize, usage.Capacity/16) }

func (s journalSpace) isUnderPressure() bool { return s&1 != 0 }

func (s journalSpace) isSSDNearlyFull() bool { return s&nearlyFullSSDBit != 0 }

func (s journalSpace) hasCapacity(size int, limit int64) bool {
	capacity, used := int64(s>>(spaceFieldBits+1))*spaceUnit, int64(s>>1&spaceFieldMask)*spaceUnit
	return used+int64(size) <= capacity/16*limit
}

func (h *Host) getSpace() journalSpace { return journalSpace(h.space.Load()) }

// refreshUsage publishes the journal's usage and starts a log truncation if one is due.
func (h *Host) refreshUsage() journal.Usage {
	usage := h.journal.GetUsage()
	h.space.Store(uint64(packSpace(usage)))
	if h.isLogTruncationDue(usage) {
		h.logTruncationSignal.Notify()
	}
	return usage
}

// isLogTruncationDue is true once the log is large in memory or pins much of the journal. When space
// is scarce, it is enough that the log pins more than the extent that is being written.
func (h *Host) isLogTruncationDue(usage journal.Usage) bool {
	logSize := h.logSizeSinceLogTruncation.Load()
	if usage.SinceLogRelease <= getRetainedLogSize(usage) {
		return logSize >= h.config.TruncationLogSize
	}
	if logSize == 0 {
		// The records of the last log truncation can span extents, and refused puts add no record.
		return usage.Used > usage.Capacity*5/8 && h.tick.Load()-h.logTruncationTick.Load() >= idleLogTruncationTicks
	}
	return logSize >= h.config.TruncationLogSize || usage.SinceLogRelease > usage.Capacity*3/8 || usage.Used > usage.Capacity*5/8
}

// isLogFull reports whether size bytes of entries must wait for a log truncation. If none can free space,
// entries are taken, because they may be the seals and deletes that do.
func (h *Host) isLogFull(usage journal.Usage, size int) bool {
	return !packSpace(usage).hasCapacity(size, logLimit) && h.isLogTruncationDue(usage)
}

// getPendingLimit bounds the bytes that this node has proposed and not applied.
func getPendingLimit(usage journal.Usage) int64 { return min(64<<20, usage.Capacity/16) }
