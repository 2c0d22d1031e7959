package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/sched"
)

const (
	// discardDelay is the mean time for which a freed slot waits to be reused.
	discardDelay     = 2 * time.Second
	discardBatchSize = 256
	// maxReadErrorCount is the number of consecutive read errors that fail a disk.
	maxReadErrorCount = 8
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

	commitLock, discardLock    *sched.Semaphore
	discardSignal, drainSignal sched.Signal
	stopped, closed            sched.Event
	readErrorCount             atomic.Int32

	mutex   sync.Mutex
	state   DiskState
	failure error
	// useCount is the number of calls of useFiles in progress.
	useCount   int
	isDraining bool
	// drainError is the reason why the drain is paused, or nil.
	drainError error
	// table is set before state becomes DiskOK.
	table  *table
	writes []*diskWrite
	// changeCount counts the table's changes that must be durable; committedCount of them are.
	changeCount, committedCount int64
	corruptChunkCount           int64
	scrubbedBytes               int64
}

// diskWrite is a chunk write in progress.
type diskWrite struct {
	// allocated is the slot and the size of its old data.
	allocated freedExtent
	done      sched.Event
	hasFailed bool
}

// checkWriteError returns nil, ErrBusy or ErrFull. A device error fails the disk, which then has
// no free slot.
func (d *capacityDisk) checkWriteError(err error) error {
	if err == nil || errors.Is(err, ErrBusy) {
		return err
	}
	if !errors.Is(err, device.ErrNoSpace) {
		d.fail(err)
	}
	return ErrFull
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
		err = d.log.writeCheckpoint(&state, d.store.config.Scheduler.Random())
	}
	if err != nil {
		return d.store.checkMetadataError(err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.pending, d.committedCount = slices.Clone(d.table.pending[len(records):]), changeCount
	return nil
}

// findSlot returns a copy of the entry of a chunk that can be read.
func (d *capacityDisk) findSlot(id ChunkID) (slot, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state == DiskOK {
		if entry := d.table.findStored(id); entry != nil {
			return *entry, true
		}
	}
	return slot{}, false
}

// hasSlot reports whether a result of findSlot is still current.
func (d *capacityDisk) hasSlot(entry slot) bool {
	current, isFound := d.findSlot(entry.getID())
	return isFound && current.sequence == entry.sequence
}

// beginWrite returns nil if no slot is ready. canRetry means that a discard may provide one.
func (d *capacityDisk) beginWrite(header Header, cause device.Cause) (write *diskWrite, canRetry bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A disk that has just returned to service can hold the chunk already.
	if d.state != DiskOK || d.isDraining || d.table.index.find(header.ID) != nil {
		return nil, false
	}
	allocated, isFound := d.table.beginWrite(header.ID, header.Length, cause)
	if !isFound {
		return nil, d.table.freedUnitCount > 0
	}
	write = &diskWrite{allocated: allocated}
	d.writes = append(d.writes, write)
	d.changeCount++
	return write, false
}

// writeChunk stores buffer, which has room for the header before the data.
func (d *capacityDisk) writeChunk(header Header, buffer []byte, method writeMethod, class ioClass, cause device.Cause) error {
	write, canRetry := d.beginWrite(header, cause)
	if canRetry {
		if _, _, err := d.discardFreed(math.MaxInt); err == nil {
			write, _ = d.beginWrite(header, cause)
		}
	}
	if write == nil {
		return ErrFull
	}
	err := d.commit()
	if err == nil {
		d.label.encodeHeader(buffer, write.allocated.unit, header)
		err = d.checkWriteError(d.useFiles(func() error { return d.writeSlot(write.allocated, buffer, method, class, cause) }))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state != DiskOK {
		// A failed sync of another write may have consumed the error of this one.
		err = ErrFull
	}
	if entry := d.table.index.find(header.ID); err == nil {
		d.table.completeWrite(entry)
	} else {
		d.table.free(entry)
		d.discardSignal.Notify()
	}
	d.writes = slices.DeleteFunc(d.writes, func(other *diskWrite) bool { return other == write })
	write.hasFailed = err != nil
	write.done.Set()
	return err
}

func (d *capacityDisk) writeSlot(allocated freedExtent, buffer []byte, method writeMethod, class ioClass, cause device.Cause) error {
	offset, size := d.label.getOffset(allocated.unit), int64(len(buffer))
	if allocated.size > size {
		// The tail is durably discarded first, so that an intact chunk implies a clean tail.
		if err := errors.Join(d.file.Discard(offset+size, allocated.size-size), d.file.Sync()); err != nil {
			return err
		}
	}
	if err := d.io.write(method, buffer, offset, class, cause); err != nil {
		return err
	}
	return d.file.Sync()
}

// readAt returns ErrBusy, or ErrMissing for a device error.
func (d *capacityDisk) readAt(offset int64, length int, class ioClass, cause device.Cause) ([]byte, error) {
	var data []byte
	err := d.useFiles(func() (err error) {
		data, err = d.io.read(offset, length, class, cause)
		return err
	})
	switch {
	case err == nil:
		d.readErrorCount.Store(0)
		return data, nil
	case errors.Is(err, ErrBusy):
		return nil, err
	case errors.Is(err, errOutOfService):
		return nil, ErrMissing
	}
	d.store.config.Logger.Warn("capacity disk read failed", "file", d.config.Path, "offset", offset, "error", err)
	if d.readErrorCount.Add(1) >= maxReadErrorCount {
		d.fail(fmt.Errorf("%d consecutive reads failed: %w", maxReadErrorCount, err))
	}
	return nil, ErrMissing
}

// readRange reads part of a chunk's data. It returns ErrMissing if the chunk is freed meanwhile.
func (d *capacityDisk) readRange(entry slot, offset, length int, class ioClass, cause device.Cause) ([]byte, error) {
	data, err := d.readAt(d.label.getOffset(int(entry.unit))+int64(HeaderSize+offset), length, class, cause)
	if !d.hasSlot(entry) {
		return nil, ErrMissing
	}
	return data, err
}

// readVerified returns a chunk's header and data, and drops the chunk if it is damaged.
func (d *capacityDisk) readVerified(entry slot, class ioClass, cause device.Cause) (Header, []byte, error) {
	offset, size := d.label.getOffset(int(entry.unit)), HeaderSize+int(entry.length)
	stored, err := d.readAt(offset, size, class, cause)
	if errors.Is(err, ErrMissing) {
		// A read error is evidence against the chunk only if it repeats on a disk that works.
		if _, err := d.readAt(0, labelSize, class, cause); err != nil {
			return Header{}, nil, err
		}
		stored, err = d.readAt(offset, size, class, cause)
	}
	if errors.Is(err, ErrBusy) {
		return Header{}, nil, err
	}
	header, isIntact := d.label.decodeChunk(stored, int(entry.unit), entry.getID())
	if !isIntact {
		d.dropChunk(entry)
		return Header{}, nil, ErrMissing
	}
	return header, stored[HeaderSize:], nil
}

// dropChunk frees a damaged chunk, unless it was freed while it was read.
func (d *capacityDisk) dropChunk(damaged slot) {
	d.mutex.Lock()
	entry := d.table.findStored(damaged.getID())
	isDropped := entry != nil && entry.sequence == damaged.sequence
	if isDropped {
		d.freeEntry(entry)
		d.corruptChunkCount++
	}
	d.mutex.Unlock()
	if isDropped {
		d.store.config.Logger.Error("dropped a corrupt chunk", "file", d.config.Path,
			"offset", d.label.getOffset(int(damaged.unit)), "chunk", damaged.getID())
		d.store.changeEpoch()
		_ = d.commit() // after an error the record stays pending
	}
}

// freeEntry needs the mutex.
func (d *capacityDisk) freeEntry(entry *slot) {
	d.table.free(entry)
	d.changeCount++
	d.discardSignal.Notify()
}

// freeChunks durably frees the chunks that the disk holds.
func (d *capacityDisk) freeChunks(ids []ChunkID) error {
	d.mutex.Lock()
	state := d.state
	for index := 0; state == DiskOK && index < len(ids); index++ {
		if entry := d.table.findStored(ids[index]); entry != nil {
			d.freeEntry(entry)
		}
	}
	d.mutex.Unlock()
	if state != DiskOK {
		return nil
	}
	if err := d.commit(); !errors.Is(err, errOutOfService) {
		return err
	}
	return nil
}

// discardFreed discards up to limit freed extents, and during an erase some residue. It returns the
// writes that were in progress when it chose them, and whether it left any.
func (d *capacityDisk) discardFreed(limit int) (writes []*diskWrite, hasMore bool, err error) {
	d.discardLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.discardLock.Release(1)
	d.mutex.Lock()
	isErasing := d.table.eraseCount > 0
	if isErasing && d.table.freeResidue() {
		d.changeCount++
	}
	ranges := d.table.beginDiscard(limit)
	writes, hasMore = slices.Clone(d.writes), len(d.table.freed) > 0 || isErasing && !d.table.residue.isEmpty()
	d.mutex.Unlock()
	// Without durable free records, a crash would leave a table that does not match the disk. That
	// costs only a rebuild, so a full metadata disk does not stop the discard that may relieve it.
	_ = d.commit()
	err = d.discardRanges(ranges)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil {
		d.table.completeDiscard()
	} else {
		d.table.cancelDiscard()
		d.discardSignal.Notify()
	}
	return writes, hasMore, err
}

func (d *capacityDisk) discardRanges(ranges []byteRange) error {
	if len(ranges) == 0 {
		return nil
	}
	return d.checkWriteError(d.useFiles(func() error {
		for _, discarded := range ranges {
			if err := d.file.Discard(discarded.offset, discarded.size); err != nil {
				return err
			}
		}
		return d.file.Sync()
	}))
}

func (d *capacityDisk) runDiscards() {
	for d.getState() == DiskOK {
		// The chunks of a segment are freed together, and their disks may share a device.
		scheduler := d.store.config.Scheduler
		sched.Sleep(scheduler, discardDelay/2+time.Duration(scheduler.Random()%uint64(discardDelay)))
		for hasMore, err := true, error(nil); hasMore && err == nil; {
			_, hasMore, err = d.discardFreed(discardBatchSize)
		}
		d.discardSignal.Wait(context.Background(), sched.Forever)
	}
}
