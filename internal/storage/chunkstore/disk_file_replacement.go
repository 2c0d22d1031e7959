package chunkstore

import (
	"errors"

	"stripeseal/internal/storage/device"
)

// The chunks of a replaced disk count as missing, because the next start would not find them. The disk
// stays open and serves reads: closing a deleted file destroys its chunks, which repair may need.

// checkFileReplacement returns the result of device.CheckPath. An unknown result changes nothing.
func (d *capacityDisk) checkFileReplacement() error {
	err := d.useFiles(func() error { return device.CheckPath(d.file) })
	isFileReplaced := errors.Is(err, device.ErrFileReplaced)
	if err != nil && !isFileReplaced || d.isFileReplaced.Swap(isFileReplaced) == isFileReplaced {
		return err
	}
	d.store.changeEpoch()
	if isFileReplaced {
		d.store.config.Logger.Error("capacity disk is out of service, but serves reads until a reload or a restart", "file", d.config.Path, "error", err)
		return err
	}
	d.store.config.Logger.Info("capacity disk is at its path again", "file", d.config.Path)
	d.store.orphans.requestFullSweep()
	d.drainSignal.Notify()
	return nil
}

// findReadableChunk is findChunk, and then searches the replaced disks.
func (s *Store) findReadableChunk(id ChunkID) (*capacityDisk, slot) {
	if disk, entry := s.findChunk(id); disk != nil {
		return disk, entry
	}
	for _, disk := range s.getDisks() {
		if entry, isFound := disk.findReadableSlot(id); isFound {
			return disk, entry
		}
	}
	return nil, slot{}
}
