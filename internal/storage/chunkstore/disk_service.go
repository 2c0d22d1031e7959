package chunkstore

import (
	"context"
	"errors"

	"stripeseal/internal/base/sched"
)

// A disk is DiskRebuilding until startService, and DiskFailed from stopService on. It never returns
// to service: SetDisks opens its file again as another capacityDisk.

var errOutOfService = errors.New("capacity disk is out of service")

func (s *Store) newDisk(config DiskConfig) *capacityDisk {
	scheduler := s.config.Scheduler
	return &capacityDisk{
		store: s, config: config, state: DiskRebuilding, isDraining: config.IsDraining, damaged: map[ChunkID]struct{}{},
		verifying: map[ChunkID]struct{}{}, syncs: syncState{lock: sched.NewSemaphore(scheduler, 1)},
		copy:          tableCopy{lock: sched.NewSemaphore(scheduler, 1)},
		discardSignal: scheduler.NewSignal(), drainSignal: scheduler.NewSignal(),
		formatLock: sched.NewSemaphore(scheduler, upgradeWeight), storedLabel: storedLabel{lock: sched.NewSemaphore(scheduler, 1)},
		commitLock: sched.NewSemaphore(scheduler, 1), discardLock: sched.NewSemaphore(scheduler, 1), eraseLock: sched.NewSemaphore(scheduler, 1),
	}
}

func (d *capacityDisk) getState() DiskState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state
}

// startService puts the disk in service. A new table replaces the stored one. The chunks of
// suspects count as damaged until they are verified.
func (d *capacityDisk) startService(current *table, isNew bool, suspects []ChunkID) {
	scheduler := d.store.config.Scheduler
	d.mutex.Lock()
	suspects = d.markSuspects(current, suspects)
	d.table, d.io, d.watchdog = current, newDiskScheduler(scheduler, d.file), d.startWatchdog()
	current.lastSequence = max(current.lastSequence, d.log.marker.lastSequence)
	if isNew || d.log.marker.needsSave {
		d.log.needsTableSnapshot = true
		d.changeCount++
	}
	d.mutex.Unlock()
	_ = d.commit() // after an error, the next commit writes the table snapshot
	d.mutex.Lock()
	isStopped, isRetaining := d.state == DiskFailed, len(current.retained) > 0
	if !isStopped {
		d.state = DiskOK
	}
	d.mutex.Unlock()
	if isStopped {
		return
	}
	// The leaders may count the disk's chunks as missing, and their frees have not reached it.
	d.store.changeEpoch()
	d.store.orphans.requestFullSweep()
	scheduler.Go(d.runDiscards)
	scheduler.Go(func() {
		if len(suspects) > 0 {
			d.saveDamaged()
		}
		for _, id := range suspects {
			d.scrubChunk(id)
		}
		d.runScrub()
	})
	scheduler.Go(d.runDrain)
	if d.copy.area.count > 0 {
		scheduler.Go(d.runTableCopies)
	}
	if isRetaining {
		scheduler.Go(d.runRetention)
	}
	if current.version < blockVersion {
		scheduler.Go(d.runUpgrade)
	}
}

// fail takes a disk that may hold chunks out of service.
func (d *capacityDisk) fail(err error) {
	if d.stopService(err) {
		d.store.config.Logger.Error("capacity disk is out of service", "file", d.config.Path, "error", err)
		d.store.changeEpoch()
	}
}

// stopService ends the disk's tasks, and closes its files after their last use, so that it can be
// unmounted. It returns false if the disk was out of service already.
func (d *capacityDisk) stopService(reason error) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state == DiskFailed {
		return false
	}
	d.state, d.failure = DiskFailed, reason
	d.stopped.Set()
	d.discardSignal.Notify()
	d.drainSignal.Notify()
	d.closeIfUnused()
	return true
}

// useFiles calls use, during which the disk's files stay open, or returns errOutOfService.
func (d *capacityDisk) useFiles(use func() error) error {
	d.mutex.Lock()
	if d.state == DiskFailed {
		d.mutex.Unlock()
		return errOutOfService
	}
	d.useCount++
	d.mutex.Unlock()
	err := use()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.useCount--
	d.closeIfUnused()
	return err
}

// closeIfUnused needs the mutex.
func (d *capacityDisk) closeIfUnused() {
	if d.state == DiskFailed && d.useCount == 0 {
		d.store.config.Scheduler.Go(d.closeFiles)
	}
}

// closeFiles ignores errors, because every acknowledged write was synced.
func (d *capacityDisk) closeFiles() {
	if d.file != nil {
		_ = d.file.Close()
	}
	if d.log != nil {
		d.log.closeFile()
	}
	s := d.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tableOwners[d.label.DiskID] == d {
		delete(s.tableOwners, d.label.DiskID)
	}
	d.closed.Set()
}

// waitForClose returns false if I/O of a disk that is out of service does not end.
func (d *capacityDisk) waitForClose() bool {
	config := &d.store.config
	isClosed := d.closed.Wait(context.Background(), config.Scheduler, closeWaitTime)
	if !isClosed {
		config.Logger.Warn("capacity disk is still open, because its I/O does not end", "file", d.config.Path)
	}
	return isClosed
}
