package chunkstore

import (
	"fmt"

	"stripeseal/internal/storage/device"
)

// DiskState tells whether a capacity disk is in service.
type DiskState string

const (
	// DiskOK is a disk in service.
	DiskOK DiskState = "ok"
	// DiskRebuilding is a disk whose slot table is being rebuilt. Its chunks count as missing.
	DiskRebuilding DiskState = "rebuilding"
	// DiskFailed is a disk that is out of service until SetDisks opens it again.
	DiskFailed DiskState = "failed"
	// DiskHung is a disk that is out of service until its overdue I/O completes.
	DiskHung DiskState = "hung"
	// DiskReadOnly is a disk whose file is deleted, or that refuses writes. Its chunks count as missing.
	DiskReadOnly DiskState = "read_only"
)

// DiskStatus describes one capacity disk. The counters start at zero in each process.
type DiskStatus struct {
	Path  string
	State DiskState
	// Error is the reason for IsOutOfService.
	Error      string
	IsDraining bool
	// DrainError is the reason why a drain is paused.
	DrainError    string
	CapacityBytes int64
	// AvailableBytes is the space for chunks of the largest size, the reserve included.
	AvailableBytes int64
	// ReservedBytes is the part of AvailableBytes that the quota of checkpoints keeps free.
	ReservedBytes int64
	// TakesSeals means that more than the reserve is available.
	TakesSeals        bool
	StoredBytes       int64
	ChunkCount        int
	CorruptChunkCount int64
	ScrubbedBytes     int64
	// label is zero unless the disk is serving.
	label            Label
	isFileSystemFull bool
}

// IsDrained reports whether the disk holds no chunk and takes none.
func (s DiskStatus) IsDrained() bool { return s.State == DiskOK && s.IsDraining && s.ChunkCount == 0 }

// IsOutOfService reports whether the disk has failed, or is hung or read-only.
func (s DiskStatus) IsOutOfService() bool {
	return s.State == DiskFailed || s.State == DiskHung || s.State == DiskReadOnly
}

// String describes the disk to an operator.
func (s DiskStatus) String() string {
	switch {
	case s.IsOutOfService():
		return "out of service: " + s.Error
	case s.State == DiskRebuilding:
		return "rebuilding its slot table"
	case s.IsDraining:
		return fmt.Sprintf("draining, %d chunks left", s.ChunkCount)
	}
	return fmt.Sprintf("in service, %d chunks", s.ChunkCount)
}

// Status describes a node's chunk store.
type Status struct {
	StorageEpoch uint64
	// FillPercent is the unavailable share of the disks that take chunks, or 100 if there is none. It
	// is at least FullPercent exactly if no disk takes a seal.
	FillPercent int
	// IsFileSystemFull means that disks have free slots, but the file system of each has lately had no space for a seal.
	IsFileSystemFull bool
	// CapacityBytes is the size of those disks.
	CapacityBytes int64
	// IsRebuilding means that a disk is in the state DiskRebuilding.
	IsRebuilding bool
	// Disks is in the order of the last SetDisks.
	Disks []DiskStatus
}

// GetStatus returns the current status. It does not block.
func (s *Store) GetStatus() Status {
	status := Status{StorageEpoch: s.epoch.Load(), FillPercent: 100}
	var availableBytes int64
	takesSeals, hasFileSystemSpace := false, false
	for _, disk := range s.getDisks() {
		diskStatus := disk.getStatus()
		status.Disks = append(status.Disks, diskStatus)
		status.IsRebuilding = status.IsRebuilding || diskStatus.State == DiskRebuilding
		if !diskStatus.IsDraining {
			takesSeals = takesSeals || diskStatus.TakesSeals
			hasFileSystemSpace = hasFileSystemSpace || diskStatus.TakesSeals && !diskStatus.isFileSystemFull
			status.CapacityBytes += diskStatus.CapacityBytes
			// A disk that takes only checkpoints is below 100%.
			availableBytes += max(diskStatus.AvailableBytes-diskStatus.ReservedBytes, min(diskStatus.AvailableBytes, 1))
		}
	}
	if status.CapacityBytes > 0 {
		status.FillPercent = int(100 * (status.CapacityBytes - availableBytes) / status.CapacityBytes)
	}
	status.IsFileSystemFull = takesSeals && !hasFileSystemSpace
	if takesSeals {
		status.FillPercent = min(status.FillPercent, FullPercent-1)
	} else {
		status.FillPercent = max(status.FillPercent, FullPercent)
	}
	return status
}

func (d *capacityDisk) getStatus() DiskStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := DiskStatus{Path: d.config.Path, State: d.state, IsDraining: d.isDraining, CorruptChunkCount: d.corruptChunkCount, ScrubbedBytes: d.scrubbedBytes}
	if d.failure != nil {
		status.Error = d.failure.Error()
	}
	if d.isDraining && d.drainError != nil {
		status.DrainError = d.drainError.Error()
	}
	if defect := d.defect.Load(); d.state == DiskOK && defect != nil {
		status.State, status.Error = DiskReadOnly, (*defect).Error()
	}
	if d.state == DiskOK && d.isHung || d.state == DiskRebuilding && d.rebuildWatchdog != nil && d.rebuildWatchdog.IsHung() {
		status.State, status.Error = DiskHung, device.ErrHung.Error()
	}
	if status.State == DiskOK {
		status.CapacityBytes = int64(d.label.getBlockCount()) * device.BlockSize
		status.AvailableBytes = int64(d.table.countAvailableBlocks()) * device.BlockSize
		status.ReservedBytes = min(int64(d.countUnusedQuotaBlocks())*device.BlockSize, status.AvailableBytes)
		status.TakesSeals, status.label = d.admits(device.CauseSeal), d.label
		status.isFileSystemFull = d.store.config.Scheduler.Now() < d.fileSystemFullUntil
		status.StoredBytes, status.ChunkCount = d.table.storedBytes, d.table.index.count
	}
	return status
}
