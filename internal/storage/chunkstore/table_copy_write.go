package chunkstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	// A copy is due once the log is half full, or the search would read maxDirtySlotCount slots.
	maxDirtySlotCount = 1 << 16
	copyCheckInterval = time.Second
	copyRetryDelay    = 10 * time.Minute
	// The area of a block device is erased in at most maxErasePartCount parts, during half of the time.
	maxErasePartCount = 4096
)

func (d *capacityDisk) runTableCopies() {
	config := &d.store.config
	for delay := copyCheckInterval; !d.stopped.Wait(context.Background(), config.Scheduler, delay); {
		if delay = copyCheckInterval; !config.HasLevel3() {
			continue
		}
		startedAt, isErasing := config.Scheduler.Now(), false
		err := d.useFiles(func() (err error) {
			isErasing, err = d.writeTableCopyIfErased()
			return err
		})
		if err != nil && !d.stopped.IsSet() {
			config.Logger.Warn("cannot copy the slot table to its capacity disk", "file", d.config.Path, "error", err)
			delay = copyRetryDelay
		} else if isErasing {
			delay = min(max(config.Scheduler.Now()-startedAt, time.Millisecond), copyCheckInterval)
		}
	}
}

// writeTableCopyIfErased erases the next part of the area, or else writes a copy if one is due.
func (d *capacityDisk) writeTableCopyIfErased() (isErasing bool, err error) {
	if isReserved, err := d.prepareCopyArea(); !isReserved {
		return false, err
	}
	if isErased, err := d.eraseCopyAreaPart(); !isErased {
		return true, err
	}
	return false, d.writeTableCopyIfDue()
}

// prepareCopyArea reserves the area if it is free, and reports whether the disk has one.
func (d *capacityDisk) prepareCopyArea() (isReserved bool, err error) {
	// The load drops a copy that an area without a reservation holds.
	if err := d.useTableCopy(func(*tableCopy) error { return nil }); err != nil {
		return false, err
	}
	d.mutex.Lock()
	if !d.table.hasCopyArea && d.isServing() {
		if d.table.reserveCopyArea(); d.table.hasCopyArea {
			d.changeCount++
		}
	}
	defer d.mutex.Unlock()
	return d.isServing() && d.table.hasCopyArea, nil
}

// eraseCopyAreaPart discards the next part of a reserved area, which may hold the residue of chunks until it has a root.
// A block device may have to write zeros, so its parts are small.
func (d *capacityDisk) eraseCopyAreaPart() (isErased bool, err error) {
	err = d.useTableCopy(func(c *tableCopy) (err error) {
		part := blockRun{first: c.area.first + c.erasedBlockCount, count: c.area.count - c.erasedBlockCount}
		if device.IsBlockDevice(d.file) {
			part.count = min(part.count, max(residueRunSlotCount*countBlocks(int64(d.store.config.MaxChunkSize)), c.area.count/maxErasePartCount+1))
		}
		if part.count > 0 {
			err = d.writeDurably(func() error { return d.file.Discard(getBlockOffset(part.first), part.getSize()) })
		}
		if err == nil {
			c.erasedBlockCount += part.count
		}
		isErased = c.erasedBlockCount == c.area.count
		return err
	})
	return isErased, err
}

// eraseCopyArea is the part of an erase that covers the area.
func (d *capacityDisk) eraseCopyArea() (err error) {
	d.mutex.Lock()
	isErased := !d.table.hasCopyArea
	d.mutex.Unlock()
	for !isErased && err == nil {
		err = d.useFiles(func() (err error) { isErased, err = d.eraseCopyAreaPart(); return err })
	}
	return d.checkWriteError(err)
}

func (d *capacityDisk) writeTableCopyIfDue() error {
	// A copy takes memory in proportion to its table, so the disks take turns, unless one hangs.
	if d.store.copyLock.Acquire(context.Background(), 1, time.Minute) {
		defer d.store.copyLock.Release(1)
	}
	var state *snapshot
	var next copyRoot
	err := d.useTableCopy(func(c *tableCopy) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		isLogLong := c.dirtySlotCount >= maxDirtySlotCount || c.dirtySlotCount > 0 && 2*c.frameCount >= c.area.frameCount
		if c.root.nonce == 0 || c.root.nonce != d.table.copyNonce || isLogLong {
			state, c.nextDirty = new(d.table.takeSnapshot()), d.listUnsettledBlocks()
			next = copyRoot{nonce: d.store.config.Scheduler.Random() | 1, half: 1 - c.root.half}
		}
		return nil
	})
	if state == nil {
		return err
	}
	// A table without the reservation would not match a disk that has data in the area.
	if err = d.commit(); err == nil {
		err = d.writeCopyRecords(state, &next)
	}
	return d.useTableCopy(func(c *tableCopy) error {
		dirty := c.nextDirty
		if c.nextDirty = nil; err != nil {
			return err
		}
		return d.switchTableCopy(next, dirty)
	})
}

// listUnsettledBlocks returns the blocks that may have a header, but have no stored slot. It needs the mutex.
func (d *capacityDisk) listUnsettledBlocks() *blockSet {
	blocks, t := newBlockSet(), d.table
	for _, write := range d.writes {
		for _, run := range write.allocated.runs {
			blocks.addRun(run)
		}
	}
	for _, extent := range slices.Concat(t.discarding, t.freed, t.retained) {
		blocks.addRun(t.getFreedRun(extent))
	}
	return blocks
}

// writeCopyRecords writes the stored slots of state to the half of root, and completes root.
func (d *capacityDisk) writeCopyRecords(state *snapshot, root *copyRoot) error {
	area := d.copy.area
	stored := snapshot{encoder: state.encoder, splitRuns: state.splitRuns, scrub: state.scrub}
	stored.entries = slices.DeleteFunc(state.entries, func(entry slot) bool { return entry.state != slotStored })
	records := stored.appendRecords(nil)
	if len(records) > area.getMaxRecordsSize() {
		return fmt.Errorf("its records have %d bytes, but the limit is %d", len(records), area.getMaxRecordsSize())
	}
	root.recordsSize, root.checksum = len(records), wire.Checksum(records)
	return d.writeDurably(func() error {
		offset, buffer := area.getRecordsOffset(root.half), device.AllocateBuffer(d.store.config.MaxChunkSize)
		for piece := range slices.Chunk(records, len(buffer)) {
			blocks := buffer[:device.RoundUp(copy(buffer, piece))]
			if err := d.io.write(device.File.WriteAt, blocks, offset, classBackground, device.CauseMetadata); err != nil {
				return err
			}
			offset += int64(len(blocks))
		}
		return nil
	})
}

// switchTableCopy makes the copy of root the current one. It needs the lock.
func (d *capacityDisk) switchTableCopy(root copyRoot, dirty *blockSet) error {
	c := &d.copy
	frames := encodeFrames(root.nonce, slices.Collect(dirty.iterateRuns()))
	frameCount := len(frames) / device.BlockSize
	if frameCount > c.area.frameCount {
		return fmt.Errorf("its freed extents need %d frames, but the limit is %d", frameCount, c.area.frameCount)
	}
	if frameCount > 0 {
		if err := d.writeMetadata(frames, c.area.getFrameOffset(root.half, 0)); err != nil {
			return err
		}
	}
	// After an error, the stored root is unknown.
	err := d.writeMetadata(root.encode(&d.label), getBlockOffset(c.area.first))
	c.root, c.isLoaded, c.dirty, c.frameCount, c.dirtySlotCount = root, err == nil, dirty, frameCount, 0
	if err != nil {
		return d.checkWriteError(err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.setCopyNonce(root.nonce)
	d.changeCount++
	d.discardSignal.Notify() // The next discard commits the record.
	return nil
}
