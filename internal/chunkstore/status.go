package chunkstore

// DiskState tells whether a capacity disk is in service.
type DiskState string

const (
	// DiskOK is a disk in service.
	DiskOK DiskState = "ok"
	// DiskRebuilding is a disk whose slot table is being rebuilt. Its chunks count as missing.
	DiskRebuilding DiskState = "rebuilding"
	// DiskFailed is a disk that is out of service until the next start.
	DiskFailed DiskState = "failed"
)

// DiskStatus describes one capacity disk. The counters start at zero in each process.
type DiskStatus struct {
	FileName string    `json:"file_name"`
	State    DiskState `json:"state"`
	// Error is the reason for DiskFailed.
	Error         string `json:"error,omitempty"`
	IsDraining    bool   `json:"is_draining,omitempty"`
	CapacityBytes int64  `json:"capacity_bytes"`
	// AvailableBytes is the space for chunks of the largest size, the reserve included.
	AvailableBytes    int64 `json:"available_bytes"`
	StoredBytes       int64 `json:"stored_bytes"`
	ChunkCount        int   `json:"chunk_count"`
	CorruptChunkCount int64 `json:"corrupt_chunk_count"`
	ScrubbedBytes     int64 `json:"scrubbed_bytes"`
}

// Status describes a node's chunk store.
type Status struct {
	StorageEpoch uint64 `json:"storage_epoch"`
	// FillPercent is the unavailable share of the disks that take chunks, or 100 if there is none.
	// Seals are refused from 95.
	FillPercent int `json:"fill_percent"`
	// IsRebuilding means that a disk is in the state DiskRebuilding.
	IsRebuilding bool `json:"is_rebuilding,omitempty"`
	// Disks is in the order of Config.Disks.
	Disks []DiskStatus `json:"disks"`
}

// GetStatus returns the current status. It does not block.
func (s *Store) GetStatus() Status {
	status := Status{StorageEpoch: s.epoch.Load(), FillPercent: 100}
	var capacityBytes, availableBytes int64
	for _, disk := range s.disks {
		diskStatus := disk.getStatus()
		status.Disks = append(status.Disks, diskStatus)
		status.IsRebuilding = status.IsRebuilding || diskStatus.State == DiskRebuilding
		if !disk.config.IsDraining {
			capacityBytes += diskStatus.CapacityBytes
			availableBytes += diskStatus.AvailableBytes
		}
	}
	if capacityBytes > 0 {
		status.FillPercent = int(100 * (capacityBytes - availableBytes) / capacityBytes)
	}
	return status
}

func (d *capacityDisk) getStatus() DiskStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := DiskStatus{FileName: d.config.FileName, State: d.state, IsDraining: d.config.IsDraining, CorruptChunkCount: d.corruptChunkCount, ScrubbedBytes: d.scrubbedBytes}
	if d.failure != nil {
		status.Error = d.failure.Error()
	}
	if d.state == DiskOK {
		slotSize := int64(d.store.config.MaxChunkSize)
		status.CapacityBytes = int64(d.table.totalSlotCount) * slotSize
		status.AvailableBytes = int64(min(d.table.countAvailableSlots(), d.table.totalSlotCount)) * slotSize
		status.StoredBytes, status.ChunkCount = d.table.storedBytes, d.table.index.count
	}
	return status
}
