package chunkstore

import (
	"context"
	"errors"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// A large disk holds a copy of its slot table, and a log of the dirty blocks: those that may have changed since. A block
// is logged before it is written or discarded. Without the metadata disk, only the dirty blocks must then be searched for
// headers. See journal/decisions/slot-table-copy.md.

// A write also logs the next lookaheadSlotCount clean slots, so that most writes log nothing.
const lookaheadSlotCount = 64

// tableCopy is the state of a disk's copy area.
type tableCopy struct {
	// area is zero on a small disk. It is set before the table is loaded.
	area copyArea
	// lock guards the fields below, the root and the log.
	lock     *sched.Semaphore
	isLoaded bool
	// root is zero while the disk has no copy.
	root copyRoot
	// erasedBlockCount is the first blocks of the area that are known to hold no data of earlier chunks.
	erasedBlockCount int
	// dirty has the runs of frameCount frames.
	dirty      *blockSet
	frameCount int
	// dirtySlotCount estimates the slots that the log has got since the copy was written or loaded.
	dirtySlotCount int
	// nextDirty is the dirty blocks of the copy that is being written, or nil.
	nextDirty *blockSet
}

// reserveCopyArea takes the copy area from the allocator, unless a slot or a freed extent has a part of it.
func (t *table) reserveCopyArea() {
	area := planCopyArea(t.label).blockRun
	if !t.hasCopyArea && t.version == blockVersion && t.allocator.clean.containsRun(area) {
		t.allocator.clean.removeRun(area)
		t.setCopyNonce(0)
	}
}

// setCopyNonce also records that the area is reserved. Its residue is then left to eraseCopyArea.
func (t *table) setCopyNonce(nonce uint64) {
	t.hasCopyArea, t.copyNonce = true, nonce
	t.residue.removeRun(planCopyArea(t.label).blockRun)
	t.pending = appendCopyRecord(t.pending, nonce)
}

// useTableCopy calls use with the lock, once the state is loaded. It needs the table.
func (d *capacityDisk) useTableCopy(use func(c *tableCopy) error) error {
	c := &d.copy
	if c.area.count == 0 {
		return nil
	}
	c.lock.Acquire(context.Background(), 1, sched.Forever)
	defer c.lock.Release(1)
	if !c.isLoaded {
		if err := d.loadTableCopy(); err != nil {
			return err
		}
	}
	return use(c)
}

// loadTableCopy drops a copy whose log it cannot continue, or whose area the table may give to chunks.
func (d *capacityDisk) loadTableCopy() error {
	c := &d.copy
	root, err := c.area.readRoot(d.file, &d.label)
	d.mutex.Lock()
	isReserved, isRootClean := d.table.hasCopyArea, d.table.allocator.clean.containsRun(blockRun{first: c.area.first, count: 1})
	d.mutex.Unlock()
	// An unreadable block that is in use belongs to a chunk.
	if errors.Is(err, errNoTableCopy) || err != nil && !isReserved && !isRootClean {
		c.isLoaded, c.root = true, copyRoot{}
		return nil
	}
	var runs []blockRun
	if err == nil && isReserved {
		runs, c.frameCount, err = c.area.readFrames(d.file, &d.label, root)
	}
	if err != nil || !isReserved {
		return d.dropTableCopy()
	}
	c.isLoaded, c.root, c.erasedBlockCount, c.dirty, c.dirtySlotCount = true, root, c.area.count, newBlockSet(), 0
	d.addDirtyRuns(runs)
	return nil
}

func (d *capacityDisk) addDirtyRuns(runs []blockRun) {
	for _, run := range runs {
		d.copy.dirty.addRun(run)
		d.copy.dirtySlotCount += max(int(run.getSize())/d.store.config.MaxChunkSize, 1)
	}
}

// dropTableCopy needs the lock. After an error, the stored root is unknown.
func (d *capacityDisk) dropTableCopy() error {
	err := d.writeDurably(func() error { return d.file.Discard(getBlockOffset(d.copy.area.first), device.BlockSize) })
	d.copy.root, d.copy.isLoaded = copyRoot{}, err == nil
	return err
}

func (d *capacityDisk) writeMetadata(blocks []byte, offset int64) error {
	return d.writeDurably(func() error { return d.file.WriteAt(blocks, offset, device.CauseMetadata) })
}

// logDirtyRuns precedes each change of runs. The table must list them as being written or discarded. If it logs any, it
// also logs lookahead.
func (d *capacityDisk) logDirtyRuns(runs []blockRun, lookahead blockRun) error {
	return d.useTableCopy(func(c *tableCopy) error {
		for index := 0; c.nextDirty != nil && index < len(runs); index++ {
			c.nextDirty.addRun(runs[index])
		}
		if c.root.nonce == 0 {
			return nil
		}
		unlogged := slices.DeleteFunc(slices.Clone(runs), c.dirty.containsRun)
		if len(unlogged) == 0 {
			return nil
		}
		if lookahead.count > 0 {
			unlogged = append(unlogged, lookahead)
		}
		frames := encodeFrames(c.root.nonce, unlogged)
		frameCount := c.frameCount + len(frames)/device.BlockSize
		if frameCount > c.area.frameCount || d.writeMetadata(frames, c.area.getFrameOffset(c.root.half, c.frameCount)) != nil {
			// A full log or file system must not stop the discards.
			return d.dropTableCopy()
		}
		c.frameCount = frameCount
		d.addDirtyRuns(unlogged)
		return nil
	})
}

// findLookahead returns the first clean blocks behind allocated, or none.
func (t *table) findLookahead(allocated blockRun) blockRun {
	if clean, isFound := t.allocator.clean.findLast(allocated.getEnd()); isFound && clean.first == allocated.getEnd() {
		return blockRun{first: clean.first, count: min(clean.count, lookaheadSlotCount*t.allocator.fullBlockCount, t.label.getBlockCount()/copyAreaDivisor)}
	}
	return blockRun{}
}
