package chunkstore

import "stripeseal/internal/storage/device"

const (
	// reserveDivisor gives the share of a disk's slots that seals leave free.
	reserveDivisor = 20
	// FullPercent is the Status.FillPercent from which seals are refused.
	FullPercent = 100 - 100/reserveDivisor
	// reservedWriteFactor times its size must be available for a compaction's chunk in the reserve. The rest is
	// for the checkpoint that the free of its victim waits for.
	reservedWriteFactor = 2
)

// ReserveLevel is how much of a disk's last free slots a write may use.
type ReserveLevel int

// A disk that is full for one level is full for all lower ones.
const (
	// ReserveNone leaves a twentieth of the slots free.
	ReserveNone ReserveLevel = iota
	// ReserveHalf leaves a fortieth. Repair frees nothing, and a purge of a shared segment nothing at
	// first, so either could take the slots that compaction needs to free any.
	ReserveHalf
	// ReserveMost leaves an eightieth. It is for compaction, whose frees wait for a checkpoint.
	ReserveMost
	// ReserveAll is for checkpoints, and for Client.WriteReserved.
	ReserveAll
	ReserveLevelCount
)

// GetReserveLevel returns the level of a write's cause.
func GetReserveLevel(cause device.Cause) ReserveLevel {
	switch cause {
	case device.CauseSeal:
		return ReserveNone
	case device.CauseCompaction, device.CausePressure:
		return ReserveMost
	case device.CauseCheckpoint:
		return ReserveAll
	default:
		return ReserveHalf
	}
}

// admits reports whether the reserve remains after a largest chunk. The reserve holds at least one such chunk.
func (l ReserveLevel) admits(availableBlockCount, totalBlockCount, fullBlockCount int) bool {
	return l == ReserveAll || availableBlockCount-fullBlockCount >= max(totalBlockCount/(reserveDivisor<<l), fullBlockCount)
}

// admitsToReserve reports whether Client.WriteReserved may store length bytes.
func (t *table) admitsToReserve(length int, cause device.Cause) bool {
	return cause == device.CauseRepair || t.countAvailableBlocks() >= reservedWriteFactor*t.countSlotBlocks(getStoredSize(length))
}
