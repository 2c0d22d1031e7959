package chunkstore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// capacityDisk is one capacity disk with its slot table.
type capacityDisk struct {
	store *Store
	// config is the one with which the disk was opened.
	config DiskConfig
	label  Label
	file   device.File
	io     *diskScheduler
	log    *tableLog
	syncs  syncState
	copy   tableCopy
	// initialTrailer is the one with which the disk was opened.
	initialTrailer         labelTrailer
	storedLabel            storedLabel
	isSavingRollbackMarker atomic.Bool
	// hungInspection, unless nil, is the disk at the same path whose inspection has hung.
	hungInspection *capacityDisk

	// formatLock is shared by writes, and held alone by an upgrade.
	formatLock              *sched.Semaphore
	commitLock, discardLock *sched.Semaphore
	eraseLock               *sched.Semaphore
	// isResidueSearched means that findResidueInFile has finished.
	isResidueSearched          atomic.Bool
	discardSignal, drainSignal sched.Signal
	stopped, closed            sched.Event
	readErrorCount             atomic.Int32
	// isSetOffline means that a later DiskConfig has IsOffline.
	isSetOffline atomic.Bool
	// failedProbeCount counts the calls of repairLabel since the last successful probe.
	failedProbeCount atomic.Int32
	// defect is the last known result of checkDefect, which alone uses writeProbedAt.
	defect        atomic.Pointer[error]
	writeProbedAt time.Duration

	mutex   sync.Mutex
	state   DiskState
	failure error
	// useCount is the number of calls of useFiles in progress.
	useCount int
	// watchdog is set before state becomes DiskOK.
	watchdog *device.Watchdog
	// rebuildWatchdog, unless nil, applies while state is DiskRebuilding.
	rebuildWatchdog *device.Watchdog
	isHung          bool
	// restoreDeadline is not 0 if the table is to be loaded, or restored from its copy. It applies while state is DiskRebuilding.
	restoreDeadline time.Duration
	// fileSystemFullUntil is fileSystemFullTime after the last chunk that needed the file system's reserve.
	fileSystemFullUntil time.Duration
	// compactionResumesAt is the time from which device.CauseCompaction may use that reserve.
	compactionResumesAt time.Duration
	isDraining          bool
	// drainError is the reason why the drain is paused, or nil.
	drainError error
	// table is set before state becomes DiskOK.
	table  *table
	writes []*diskWrite
	// changeCount counts the table's changes that must be durable; committedCount of them are.
	changeCount, committedCount int64
	// damaged has the stored chunks whose last verification has failed.
	damaged map[ChunkID]struct{}
	// verifying has the chunks with an unfinished startVerification.
	verifying         map[ChunkID]struct{}
	corruptChunkCount int64
	scrubbedBytes     int64
}

// commit makes the changes so far durable. Concurrent callers share a frame.
func (d *capacityDisk) commit() error { return d.useFiles(d.writeChanges) }

func (d *capacityDisk) writeChanges() error {
	d.mutex.Lock()
	targetCount, isCommitted := d.changeCount, d.committedCount == d.changeCount
	d.mutex.Unlock()
	if isCommitted {
		return nil
	}
	d.commitLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.commitLock.Release(1)
	d.mutex.Lock()
	if d.committedCount >= targetCount {
		d.mutex.Unlock()
		return nil
	}
	records, changeCount := slices.Clip(d.table.pending), d.changeCount
	var err error
	if d.log.canAppend(len(records)) {
		d.mutex.Unlock()
		err = d.log.appendFrame(records)
	} else {
		state := d.table.takeSnapshot()
		d.mutex.Unlock()
		err = d.log.writeTableSnapshot(&state, d.store.config.Scheduler.Random())
	}
	if err != nil {
		return d.store.checkMetadataError(err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.pending, d.committedCount = slices.Clone(d.table.pending[len(records):]), changeCount
	return nil
}

// findSlot returns a copy of the entry of a chunk on a disk in service.
func (d *capacityDisk) findSlot(id ChunkID) (slot, bool) {
	if d.defect.Load() != nil {
		return slot{}, false
	}
	return d.findReadableSlot(id)
}

// findReadableSlot is findSlot for a disk that may have a defect.
func (d *capacityDisk) findReadableSlot(id ChunkID) (slot, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isReadable() {
		if entry := d.table.findStored(id); entry != nil {
			return *entry, true
		}
	}
	return slot{}, false
}

// getRuns returns the blocks of a result of findSlot, or nil if it is split and has been freed.
func (d *capacityDisk) getRuns(entry slot) []blockRun {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.table.getRuns(&entry)
}

// hasSlot reports whether a result of findSlot is still current.
func (d *capacityDisk) hasSlot(entry slot) bool {
	current, isFound := d.findSlot(entry.getID())
	return isFound && current.sequence == entry.sequence
}

// listIDs returns the chunks in count table entries from start.
func (d *capacityDisk) listIDs(start, count int) (ids []ChunkID, hasMore bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state != DiskOK {
		return nil, false
	}
	entries := d.table.index.entries
	for index := start; index < min(start+count, len(entries)); index++ {
		if entries[index].state == slotStored {
			ids = append(ids, entries[index].getID())
		}
	}
	return ids, start+count < len(entries)
}
