package chunkstore

import (
	"time"

	"stripeseal/internal/storage/device"
)

// Capacity files are sparse, so their file system can fill before their slots do. Seals leave a tenth
// of it free, up to maxFileSystemReserveSize, and each higher ReserveLevel half as much as the previous.
// The remainder is for a journal on the same file system.
const (
	fileSystemReserveDivisor = 10
	maxFileSystemReserveSize = 256 << 20
	// allocationOverheadDivisor bounds the file system's metadata in a file's allocated size.
	allocationOverheadDivisor = 64
	// A file system counts as full for fileSystemFullTime after a chunk has needed its reserve. Refused seals are retried sooner.
	fileSystemFullTime = 30 * time.Second
	// A chunk that leaves fileSystemResumeFactor times the reserve ends that time.
	fileSystemResumeFactor = 2
	// fileSystemReportDelay is the time that a full file system may take to show in the map.
	fileSystemReportDelay = 4 * time.Second
)

func getFileSystemReserveSize(space device.Space) int64 {
	return min(space.Total/fileSystemReserveDivisor, maxFileSystemReserveSize)
}

// checkFileSystemSpace returns device.ErrNoSpace if a write of size bytes would leave less than the reserve for cause.
func (d *capacityDisk) checkFileSystemSpace(size int, cause device.Cause, usesReserve, isDeferrable bool) error {
	if device.IsBlockDevice(d.file) {
		return nil
	}
	level := GetReserveLevel(cause)
	// The sender of a repair knows the size of the disk, but not that of its file system.
	if usesReserve && cause != device.CauseRepair {
		level, size = ReserveAll, reservedWriteFactor*size
	}
	space, err := d.file.GetFileSystemSpace()
	reserveSize := getFileSystemReserveSize(space)
	remainingSize := space.Free + d.getPreallocatedSize(space.FileAllocatedSize) - int64(size)
	if level < ReserveAll {
		d.mutex.Lock()
		remainingSize -= int64(d.countUnusedQuotaBlocks()) * device.BlockSize
		d.mutex.Unlock()
	}
	if err == nil && remainingSize >= fileSystemResumeFactor*reserveSize {
		d.mutex.Lock()
		d.fileSystemFullUntil = 0
		d.mutex.Unlock()
	}
	if err != nil || remainingSize >= reserveSize {
		return err
	}
	if isDeferrable {
		level = ReserveMost
	}
	if isDelayed := d.markFileSystemFull(cause); isDelayed && level < ReserveAll || remainingSize < reserveSize>>level {
		return device.ErrNoSpace
	}
	return nil
}

// markFileSystemFull reports whether a write for cause must wait until the map has the mark. Until then, shards
// compact different shared segments, which would spend the reserve and free nothing. A mark that a
// refused seal has begun delays no compaction, because puts wait for it.
func (d *capacityDisk) markFileSystemFull(cause device.Cause) (isDelayed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.store.config.Scheduler.Now()
	if now >= d.fileSystemFullUntil && cause != device.CauseSeal {
		d.compactionResumesAt = now + fileSystemReportDelay
	}
	d.fileSystemFullUntil = now + fileSystemFullTime
	return cause == device.CauseCompaction && now < d.compactionResumesAt
}

// getPreallocatedSize returns the part of allocatedSize that no slot has, as after fallocate.
func (d *capacityDisk) getPreallocatedSize(allocatedSize int64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	usedSize := labelSize + d.table.storedBytes + int64(d.table.freedBlockCount)*device.BlockSize
	return max(0, allocatedSize-usedSize-usedSize/allocationOverheadDivisor)
}
