package chunkstore

import (
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/storage/device"
)

// A disk has a defect if its file is deleted, or if it refuses writes. Its chunks count as missing, because the
// next start would not open it. It stays open and serves reads, since repair may need those chunks.

const writeProbeInterval = 24 * time.Hour

var errWritesRefused = errors.New("it refuses writes")

// checkDefect returns the disk's defect, or an error that leaves the last result in force. Only the watchdog's
// probe calls it, so its calls do not overlap.
func (d *capacityDisk) checkDefect() error {
	err := d.useFiles(func() error { return device.CheckPath(d.file) })
	if err == nil {
		err = d.probeWrites()
	}
	if errors.Is(err, device.ErrFileReplaced) || errors.Is(err, errWritesRefused) {
		d.setDefect(err)
	} else if err == nil && d.defect.Swap(nil) != nil {
		d.store.changeEpoch()
		d.store.config.Logger.Info("capacity disk is in service again", "file", d.config.Path)
		d.store.orphans.requestFullSweep()
		d.drainSignal.Notify()
	}
	return err
}

func (d *capacityDisk) setDefect(defect error) {
	if d.defect.Swap(&defect) == nil {
		d.store.changeEpoch()
		d.store.config.Logger.Error("capacity disk is out of service, but serves reads until a reload or a restart", "file", d.config.Path, "error", defect)
	}
}

// probeWrites rewrites the label once in writeProbeInterval, and whenever writes are in doubt.
func (d *capacityDisk) probeWrites() error {
	now := d.store.config.Scheduler.Now()
	isInDoubt := d.defect.Load() != nil || d.useFiles(func() error { return device.CheckWritable(d.file) }) != nil
	if !isInDoubt && now-d.writeProbedAt < writeProbeInterval {
		return nil
	}
	d.writeProbedAt = now
	err := d.updateLabel(func(*storedLabel) {})
	if err == nil || errors.Is(err, device.ErrNoSpace) || errors.Is(err, errOutOfService) {
		return err
	}
	return fmt.Errorf("%w: %w", errWritesRefused, err)
}

// findReadableChunk is findChunk, and then searches the disks with a defect.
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
