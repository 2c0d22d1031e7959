package chunkstore

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"stripeseal/internal/storage/device"
)

// maxReadErrorCount is the number of consecutive read errors that fail a disk.
const maxReadErrorCount = 8

// readAt returns ErrBusy, or ErrMissing for a device error.
func (d *capacityDisk) readAt(offset int64, length int, class ioClass, flow Flow, cause device.Cause) ([]byte, error) {
	var data []byte
	err := d.useFiles(func() (err error) {
		data, err = d.io.read(offset, length, class, flow, cause)
		return err
	})
	if err = d.checkReadError(offset, err, func() bool { return d.isUnreadable(class) }); err != nil {
		return nil, err
	}
	return data, nil
}

// isUnreadable reports whether the device fails to read the label and the sampled headers. Concurrent reads of one bad
// region cause any number of consecutive errors.
func (d *capacityDisk) isUnreadable(class ioClass) bool {
	return !slices.ContainsFunc(append([]int64{0}, d.sampleHeaderOffsets()...), func(offset int64) bool {
		err := d.useFiles(func() error {
			_, err := d.io.read(offset, device.BlockSize, class, 0, device.CauseScrub)
			return err
		})
		if err == nil {
			d.readErrorCount.Store(0)
		}
		return err == nil || errors.Is(err, ErrBusy)
	})
}

func (d *capacityDisk) sampleHeaderOffsets() (offsets []int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.table == nil {
		return nil
	}
	for _, sampled := range d.table.sampleSlots(maxReadErrorCount / 2) {
		offsets = append(offsets, getBlockOffset(sampled.block))
	}
	return offsets
}

// checkReadError returns nil, ErrBusy or ErrMissing. Repeated device errors fail the disk, if confirmFailure returns true.
func (d *capacityDisk) checkReadError(offset int64, err error, confirmFailure func() bool) error {
	switch {
	case err == nil:
		d.readErrorCount.Store(0)
		return nil
	case errors.Is(err, ErrBusy):
		return err
	case errors.Is(err, errOutOfService):
		return ErrMissing
	}
	d.store.config.Logger.Warn("capacity disk read failed", "file", d.config.Path, "offset", offset, "error", err)
	if d.readErrorCount.Add(1) >= maxReadErrorCount && confirmFailure() {
		d.fail(fmt.Errorf("%d consecutive reads failed: %w", maxReadErrorCount, err))
	}
	return ErrMissing
}

// locateExtent returns the disk offset and the length of each piece of extent, in order.
func (d *capacityDisk) locateExtent(entry slot, extent Extent) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		for part := range iterateParts(d.getRuns(entry), int(entry.length)) {
			start, end := max(extent.Offset, part.start), min(extent.Offset+extent.Length, part.start+part.length)
			if start < end && !yield(getBlockOffset(part.block)+int64(HeaderSize+start-part.start), end-start) {
				return
			}
		}
	}
}

// readRange reads part of a chunk's data. It returns ErrMissing if the chunk is freed meanwhile.
func (d *capacityDisk) readRange(entry slot, extent Extent, class ioClass, cause device.Cause) ([]byte, error) {
	var pieces [][]byte
	var err error
	for offset, length := range d.locateExtent(entry, extent) {
		var piece []byte
		if piece, err = d.readAt(offset, length, class, extent.Flow, cause); err != nil {
			break
		}
		pieces = append(pieces, piece)
	}
	if current, isFound := d.findReadableSlot(entry.getID()); !isFound || current.sequence != entry.sequence {
		return nil, ErrMissing
	}
	if errors.Is(err, ErrMissing) {
		d.startVerification(entry.getID())
	}
	if err != nil {
		return nil, err
	}
	return joinPieces(pieces), nil
}

// readVerified returns a chunk's header and data, and records whether the chunk is damaged.
func (d *capacityDisk) readVerified(entry slot, class ioClass, cause device.Cause) (Header, []byte, error) {
	runs := d.getRuns(entry)
	if runs == nil {
		return Header{}, nil, ErrMissing
	}
	read := func(offset int64, length int) ([]byte, error) { return d.readAt(offset, length, class, 0, cause) }
	stored, err := d.label.readSlot(&entry, runs, read)
	if errors.Is(err, ErrMissing) {
		// A read error is evidence against the chunk only if it repeats on a disk that works.
		if err := d.readAnyBlock(entry, class, cause); err != nil {
			return Header{}, nil, err
		}
		stored, err = d.label.readSlot(&entry, runs, read)
	}
	if errors.Is(err, ErrBusy) {
		return Header{}, nil, err
	}
	if !stored.isIntact || cause == device.CauseScrub {
		d.recordVerification(entry, stored.isIntact)
	} else if d.isDamaged(entry.getID()) {
		// The page cache can hold an intact copy of a damaged chunk.
		d.startVerification(entry.getID())
	}
	if !stored.isIntact {
		return Header{}, nil, ErrMissing
	}
	return stored.header, stored.data, nil
}

// readAnyBlock returns nil if the label, the header of entry or one of a few others is readable. Any may be in a bad sector.
func (d *capacityDisk) readAnyBlock(entry slot, class ioClass, cause device.Cause) error {
	_, err := d.readAt(0, labelSize, class, 0, cause)
	if !errors.Is(err, ErrMissing) {
		return err
	}
	offsets := append([]int64{getBlockOffset(entry.block)}, d.sampleHeaderOffsets()...)
	for index := 0; index < len(offsets) && errors.Is(err, ErrMissing); index++ {
		_, err = d.readAt(offsets[index], device.BlockSize, class, 0, cause)
	}
	return err
}
