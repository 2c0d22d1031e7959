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

// CheckpointPartFlag is set in the Sequence of each segment that is a part of a checkpoint.
const CheckpointPartFlag = 1 << 62

// IsCheckpointPart reports whether the segment's chunks count against the quota of checkpoints.
func (id SegmentID) IsCheckpointPart() bool { return id.Sequence&CheckpointPartFlag != 0 }

// DeferrablePartFlag is set in the Sequence of a part whose run takes more space than it frees, and can wait. Such a
// part leaves the reserve of ReserveMost to the runs that free space. Earlier releases ignore the flag.
const DeferrablePartFlag = 1 << 58

// isDeferrable is false for a chunk that is repaired or moved.
func (id ChunkID) isDeferrable() bool {
	return id.Segment.IsCheckpointPart() && id.Segment.Sequence&DeferrablePartFlag != 0 && id.Write == id.Segment.WriteID
}

// GetPartReserveCause returns the cause whose ReserveLevel applies to a new part of a checkpoint. Frees wait for every
// checkpoint, also that of a purge or a recovery, except one that a rebalance rewrites.
func GetPartReserveCause(cause device.Cause) device.Cause {
	if cause == device.CauseRebalance {
		return cause
	}
	return device.CauseCheckpoint
}

// GetReserveCause returns the cause whose ReserveLevel applies to a write of the chunk for cause.
func (id ChunkID) GetReserveCause(cause device.Cause) device.Cause {
	if id.Segment.IsCheckpointPart() && id.Write == id.Segment.WriteID {
		return GetPartReserveCause(cause)
	}
	return cause
}

// countUnusedQuotaBlocks returns the free blocks that are reserved for checkpoints beside the fixed reserve: the
// disk's share of their quota, less the parts that it holds. It needs the mutex.
func (d *capacityDisk) countUnusedQuotaBlocks() int {
	getShare := d.store.config.GetCheckpointShare
	if getShare == nil {
		return 0
	}
	return max(int(getShare()*float64(d.label.getBlockCount()))-countBlocks(d.table.checkpointBytes), 0)
}

// admits reports whether the disk takes a chunk for cause. It needs the mutex.
func (d *capacityDisk) admits(cause device.Cause) bool {
	return d.table.admits(cause, d.countUnusedQuotaBlocks())
}

func (t *table) admits(cause device.Cause, quotaBlockCount int) bool {
	level, totalCount := GetReserveLevel(cause), t.label.getBlockCount()
	if cause == device.CauseRepair {
		// Redundancy takes priority over a margin, so for a repair the fixed reserve of checkpoints is part of the quota.
		quotaBlockCount = max(quotaBlockCount-totalCount/(reserveDivisor<<ReserveMost), 0)
	}
	return level.admits(t.countAvailableBlocks()-quotaBlockCount, totalCount, t.allocator.fullBlockCount)
}

// admits reports whether the reserve remains after a largest chunk. The reserve holds at least one such chunk.
func (l ReserveLevel) admits(availableBlockCount, totalBlockCount, fullBlockCount int) bool {
	return l == ReserveAll || availableBlockCount-fullBlockCount >= max(totalBlockCount/(reserveDivisor<<l), fullBlockCount)
}

// admitsDeferrablePart reports whether the reserve of ReserveMost remains after a chunk of length bytes.
func (t *table) admitsDeferrablePart(length int) bool {
	return t.countAvailableBlocks()-t.countSlotBlocks(getStoredSize(length)) >= t.label.getBlockCount()/(reserveDivisor<<ReserveMost)
}

// admitsToReserve reports whether Client.WriteReserved may store length bytes.
func (t *table) admitsToReserve(length int, cause device.Cause) bool {
	return cause == device.CauseRepair || t.countAvailableBlocks() >= reservedWriteFactor*t.countSlotBlocks(getStoredSize(length))
}
