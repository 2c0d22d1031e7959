package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// probeRetryInterval makes maxReadErrorCount errors fit into device.MaxHangDetectionTime.
const probeRetryInterval = 1500 * time.Millisecond

// maxFailedProbeCount is the number of consecutive failed probes that fail a disk whose other blocks are readable.
const maxFailedProbeCount = 8

// A hung disk keeps its files and its slot table, so it returns without a recovery. Meanwhile its
// chunks count as missing and it takes none, but frees still reach its table.

// isReadable reports whether the disk's chunks can be read. It needs the mutex.
func (d *capacityDisk) isReadable() bool { return d.state == DiskOK && !d.isHung }

// isServing reports whether the disk's chunks count as stored. It needs the mutex.
func (d *capacityDisk) isServing() bool { return d.isReadable() && d.defect.Load() == nil }

func (d *capacityDisk) startWatchdog() *device.Watchdog {
	d.writeProbedAt = d.store.config.Scheduler.Now()
	return device.StartWatchdog(device.WatchdogConfig{
		Scheduler: d.store.config.Scheduler, File: d.file, OnChange: d.setHung, Stopped: &d.stopped,
		RunProbe: func(probe func() error) error { return errors.Join(d.checkDefect(), d.runProbe(probe)) },
	})
}

// runProbe follows a failed probe with reads of chunk headers, until one succeeds or the disk has failed.
func (d *capacityDisk) runProbe(probe func() error) error {
	// Only the last read confirms a failure, because the error count includes other reads, which may all be of one bad sector.
	count := 0
	confirmFailure := func() bool { return count == maxReadErrorCount-1 }
	probeErr := d.checkReadError(0, d.useFiles(probe), confirmFailure)
	if probeErr == nil {
		d.failedProbeCount.Store(0)
	}
	for err := probeErr; err != nil && count < maxReadErrorCount-1; {
		count++
		if d.stopped.Wait(context.Background(), d.store.config.Scheduler, probeRetryInterval) {
			break
		}
		offset := d.findProbeOffset(count)
		err = d.checkReadError(offset, d.useFiles(func() error { return d.file.ReadAt(make([]byte, device.BlockSize), offset, device.CauseScrub) }), confirmFailure)
		if err == nil {
			d.repairLabel()
		}
	}
	return probeErr
}

// repairLabel rewrites the label, which the probe could not read, so that the device remaps its sector.
// It fails the disk if that does not help, because the next start would.
func (d *capacityDisk) repairLabel() {
	if d.failedProbeCount.Add(1) >= maxFailedProbeCount {
		d.fail(fmt.Errorf("its label is unreadable after %d attempts to rewrite it", maxFailedProbeCount-1))
		return
	}
	logger := d.store.config.Logger
	logger.Warn("rewriting an unreadable label", "file", d.config.Path)
	if err := d.updateLabel(func(*storedLabel) {}); err != nil {
		logger.Warn("cannot rewrite the label", "file", d.config.Path, "error", err)
	}
}

// findProbeOffset returns the offset of the last of the first slotCount stored slots, or 0 without any.
func (d *capacityDisk) findProbeOffset(slotCount int) (offset int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state != DiskOK {
		return 0
	}
	for entry := range d.table.index.iterate(slotStored) {
		offset = getBlockOffset(entry.block)
		if slotCount--; slotCount == 0 {
			break
		}
	}
	return offset
}

func (d *capacityDisk) setHung(isHung bool) {
	d.mutex.Lock()
	d.isHung = isHung
	d.mutex.Unlock()
	d.store.changeEpoch()
	if isHung {
		d.store.config.Logger.Error("capacity disk is hung", "file", d.config.Path, "error", device.ErrHung)
		return
	}
	d.store.config.Logger.Info("capacity disk has resumed", "file", d.config.Path)
	d.store.config.Scheduler.Go(d.store.repeatDeferredChange)
	d.store.orphans.requestFullSweep()
	d.drainSignal.Notify()
}

// FindUnresponsiveDisks returns the paths of the disks in service that do not complete a probe
// within timeout. They may be hung, although device.HangTimeout has not passed.
func (s *Store) FindUnresponsiveDisks(timeout time.Duration) (paths []string) {
	disks := s.getDisks()
	isUnresponsive := make([]bool, len(disks))
	sched.RunParallel(s.config.Scheduler, len(disks), func(index int) {
		isUnresponsive[index] = disks[index].getStatus().State == DiskOK && !disks[index].watchdog.Verify(timeout)
	})
	for index, disk := range disks {
		if isUnresponsive[index] {
			paths = append(paths, disk.config.Path)
		}
	}
	return paths
}
