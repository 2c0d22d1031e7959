package chunkstore

import (
	"errors"
	"math"
	"slices"

	"stripeseal/internal/device"
	"stripeseal/internal/sched"
)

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

// beginWrite returns nil if no slot is ready. canRetry means that a discard may provide one.
func (d *capacityDisk) beginWrite(header Header, cause device.Cause) (write *diskWrite, canRetry bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A disk that has just returned to service can hold the chunk already.
	if !d.isServing() || d.isDraining || d.table.index.find(header.ID) != nil {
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
