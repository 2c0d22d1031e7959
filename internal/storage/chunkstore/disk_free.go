package chunkstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// discardDelay is the mean time for which a freed slot waits to be reused.
	discardDelay     = 2 * time.Second
	discardBatchSize = 256
)

// freeEntry needs the mutex.
func (d *capacityDisk) freeEntry(entry *slot) {
	delete(d.damaged, entry.getID())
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
	runs := make([]blockRun, len(ranges))
	for index, discarded := range ranges {
		runs[index] = blockRun{first: countBlocks(discarded.offset - labelSize), count: countBlocks(discarded.size)}
	}
	if err := d.checkWriteError(d.useFiles(func() error { return d.logDirtyRuns(runs, blockRun{}) })); err != nil {
		return err
	}
	return d.changeBlocks(func() error {
		for _, discarded := range ranges {
			if err := d.file.Discard(discarded.offset, discarded.size); err != nil {
				return err
			}
		}
		return nil
	})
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
