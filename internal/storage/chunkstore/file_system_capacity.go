package chunkstore

import "stripeseal/internal/storage/device"

// MeasureDisks returns Status.Disks without the free space that a sparse file cannot get from its file system. Disks on
// one file system share its free space. Unlike GetStatus, it queries the file systems, and its sizes vary with other files.
func (s *Store) MeasureDisks() []DiskStatus {
	disks := s.getDisks()
	statuses, spaces := make([]DiskStatus, len(disks)), make([]device.Space, len(disks))
	diskCounts := map[uint64]int64{}
	for index, disk := range disks {
		if statuses[index] = disk.getStatus(); statuses[index].State == DiskOK {
			spaces[index] = disk.queryFileSystemSpace()
			diskCounts[spaces[index].FileSystemID]++
		}
	}
	for index, space := range spaces {
		if space.Total == 0 {
			continue
		}
		freeBytes := space.Free - getFileSystemReserveSize(space)
		if space.FileSystemID != 0 {
			freeBytes /= diskCounts[space.FileSystemID]
		}
		statuses[index].limitAvailableBytes(freeBytes + disks[index].getPreallocatedSize(space.FileAllocatedSize))
	}
	return statuses
}

// queryFileSystemSpace returns the zero value for a block device, and after an error.
func (d *capacityDisk) queryFileSystemSpace() device.Space {
	var space device.Space
	err := d.useFiles(func() (err error) {
		if !device.IsBlockDevice(d.file) {
			space, err = d.file.GetFileSystemSpace()
		}
		return err
	})
	if err != nil {
		return device.Space{}
	}
	return space
}

// limitAvailableBytes counts only the chunks as used, because the area of a table's copy is sparse too. It leaves one
// available byte, because a size of 0 means a disk out of service.
func (s *DiskStatus) limitAvailableBytes(limitBytes int64) {
	if limitBytes >= s.AvailableBytes {
		return
	}
	s.AvailableBytes = max(limitBytes, 1)
	s.CapacityBytes, s.ReservedBytes = s.StoredBytes+s.AvailableBytes, min(s.ReservedBytes, s.AvailableBytes)
}
