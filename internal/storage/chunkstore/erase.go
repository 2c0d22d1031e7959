package chunkstore

import (
	"context"
	"math"
	"slices"

	"stripeseal/internal/base/sched"
)

// tailBatchSize is the number of table entries whose tails an erase discards at a time.
const tailBatchSize = 256

// eraseFreed returns once all data that was freed before the call is discarded or overwritten. It
// returns an error if a disk is out of service, because that disk keeps its data.
func (s *Store) eraseFreed() error {
	return s.visitDisks(func(disk *capacityDisk) error {
		switch disk.getStatus().State {
		case DiskRebuilding, DiskHung, DiskReadOnly:
			return ErrBusy
		case DiskOK:
			return disk.eraseFreed()
		}
		return errOutOfService
	})
}

func (d *capacityDisk) eraseFreed() error {
	d.mutex.Lock()
	d.table.releaseRetained()
	d.table.eraseCount++
	var writes []*diskWrite
	if d.table.isBlockDevice {
		writes = slices.Clone(d.writes)
	}
	d.mutex.Unlock()
	// These writes may leave residue.
	for _, write := range writes {
		write.done.Wait(context.Background(), d.store.config.Scheduler, sched.Forever)
	}
	err := d.runNumberedErase(d.discardOldData)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.eraseCount--
	return err
}

func (d *capacityDisk) discardOldData() error {
	err := d.commit()
	for start, hasMore := 0, true; err == nil && hasMore; start += tailBatchSize {
		hasMore, err = d.discardTails(start)
	}
	if err != nil {
		return err
	}
	if err := d.discardAll(true); err != nil {
		return err
	}
	// The area may have taken over residue until now.
	return d.eraseCopyArea()
}

// discardTails discards the residue in the slots of one batch. Meanwhile no slot is reused, and the
// lock keeps any from becoming clean.
func (d *capacityDisk) discardTails(start int) (hasMore bool, err error) {
	d.discardLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.discardLock.Release(1)
	d.mutex.Lock()
	tails := d.table.listTails(start, tailBatchSize)
	hasMore = d.table.firstTailSequence != 0 && start+tailBatchSize < len(d.table.index.entries)
	d.mutex.Unlock()
	if err = d.discardRanges(tails); err == nil && !hasMore {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.table.setFirstTailSequence(0)
	}
	return hasMore, err
}

// discardAll discards the freed extents, and waits for the writes that replace any. With
// includesResidue, which needs an erase in progress, it also discards all residue.
func (d *capacityDisk) discardAll(includesResidue bool) error {
	for {
		writes, hasMore, err := d.discardFreed(math.MaxInt)
		hasMore = hasMore && includesResidue
		for _, write := range writes {
			if write.allocated.replacesData {
				write.done.Wait(context.Background(), d.store.config.Scheduler, sched.Forever)
				hasMore = hasMore || write.hasFailed
			}
		}
		if err != nil || !hasMore {
			return err
		}
	}
}
