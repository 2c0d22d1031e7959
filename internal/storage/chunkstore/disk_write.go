package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// maxDiscardAttemptCount bounds the discards of one write, whose space concurrent writes may take.
const maxDiscardAttemptCount = 3

// diskWrite is a chunk write in progress.
type diskWrite struct {
	allocated allocation
	done      sched.Event
	hasFailed bool
}

// checkWriteError returns nil, ErrBusy or ErrFull. A device error fails the disk, or makes it read-only. It then has
// no free slot.
func (d *capacityDisk) checkWriteError(err error) error {
	if err == nil || errors.Is(err, ErrBusy) {
		return err
	}
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EPERM) {
		d.setDefect(fmt.Errorf("%w: %w", errWritesRefused, err))
	} else if !errors.Is(err, device.ErrNoSpace) {
		d.fail(err)
	}
	return ErrFull
}

// changeBlocks is writeDurably with the results of checkWriteError.
func (d *capacityDisk) changeBlocks(change func() error) error {
	return d.checkWriteError(d.useFiles(func() error { return d.writeDurably(change) }))
}

// beginWrite returns nil if no slot is ready. canRetry means that a discard or a split may provide one.
func (d *capacityDisk) beginWrite(header Header, cause device.Cause, usesReserve, maySplit bool) (write *diskWrite, canRetry bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A disk that has just returned to service can hold the chunk already.
	if !d.isServing() || d.isDraining || d.table.index.find(header.ID) != nil {
		return nil, false
	}
	isAdmitted := d.admits(cause) || usesReserve && d.table.admitsToReserve(header.Length, cause)
	if !isAdmitted || header.ID.isDeferrable() && !d.table.admitsDeferrablePart(header.Length) {
		// Freed units can join clean ones to form a slot.
		return nil, d.table.version == unitVersion && d.table.freedBlockCount > 0
	}
	allocated, isFound := d.table.beginWrite(header.ID, header.Length, maySplit)
	if !isFound {
		return nil, !maySplit || d.table.freedBlockCount > 0
	}
	write = &diskWrite{allocated: allocated}
	d.writes = append(d.writes, write)
	d.changeCount++
	return write, false
}

// writeChunk stores buffer, which has space for the header before the data.
func (d *capacityDisk) writeChunk(header Header, buffer []byte, method writeMethod, class ioClass, cause device.Cause, usesReserve bool) error {
	reserveCause := header.ID.GetReserveCause(cause)
	if usesReserve && cause == device.CausePurge {
		// A purge may write more than it frees, so it must leave the space for checkpoints.
		reserveCause, usesReserve = device.CausePressure, false
	}
	checkSpace := func() error {
		return d.checkFileSystemSpace(len(buffer), reserveCause, usesReserve, header.ID.isDeferrable())
	}
	if err := d.checkWriteError(d.useFiles(checkSpace)); err != nil {
		return err
	}
	d.formatLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.formatLock.Release(1)
	write, canRetry := d.beginWrite(header, reserveCause, usesReserve, false)
	// After discardAll, no part of an earlier write of this chunk is left for a rebuild to confuse with a new one.
	for attempt := 0; canRetry && attempt < maxDiscardAttemptCount && d.discardAll(false) == nil; attempt++ {
		write, canRetry = d.beginWrite(header, reserveCause, usesReserve, true)
	}
	if write == nil {
		return ErrFull
	}
	err := d.commit()
	if errors.Is(err, ErrFull) {
		err = errSSDFull
	} else if err == nil {
		err = d.checkWriteError(d.useFiles(func() error { return d.writeSlot(write.allocated, header, buffer, method, class, cause) }))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state != DiskOK {
		// The chunks of a disk that is out of service count as missing.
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

func (d *capacityDisk) writeSlot(allocated allocation, header Header, buffer []byte, method writeMethod, class ioClass, cause device.Cause) error {
	if err := d.logDirtyRuns(allocated.runs, allocated.lookahead); err != nil {
		return err
	}
	if size := int64(len(buffer)); allocated.dirtySize > size {
		// The tail is durably discarded first, so that an intact chunk implies a clean tail.
		tailOffset := getBlockOffset(allocated.runs[0].first) + size
		if err := d.writeDurably(func() error { return d.file.Discard(tailOffset, allocated.dirtySize-size) }); err != nil {
			return err
		}
	}
	return d.writeDurably(func() error { return d.writeParts(allocated, header, buffer, method, class, cause) })
}

func (d *capacityDisk) writeParts(allocated allocation, header Header, buffer []byte, method writeMethod, class ioClass, cause device.Cause) error {
	for part := range iterateParts(allocated.runs, header.Length) {
		stored := buffer
		if part.number > 0 {
			stored = device.AllocateBuffer(int(part.getRun().getSize()))
			copy(stored[HeaderSize:], buffer[HeaderSize+part.start:][:part.length])
		}
		d.label.encodeHeader(stored, allocated.version, part, header)
		if err := d.io.write(method, stored, getBlockOffset(part.block), class, cause); err != nil {
			return err
		}
	}
	return nil
}
