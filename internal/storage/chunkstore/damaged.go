package chunkstore

import (
	"context"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
)

// A chunk that fails verification keeps its slot until its shard has rebuilt and freed it. It counts
// as missing, but its other tiles stay readable, because each tile has a checksum of its own.

const (
	damagedFileSuffix = ".damaged"
	// maxSavedDamagedCount bounds the list on the metadata disk. After a restart, the scrub finds the others again.
	maxSavedDamagedCount = 4096
)

// isDamaged reports whether the last verification of the disk's copy of id has failed.
func (d *capacityDisk) isDamaged(id ChunkID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isDamaged := d.damaged[id]
	return isDamaged
}

// listDamaged returns the damaged chunks in table order.
func (d *capacityDisk) listDamaged() (ids []ChunkID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state != DiskOK || len(d.damaged) == 0 {
		return nil
	}
	for entry := range d.table.index.iterate(slotStored) {
		if _, isDamaged := d.damaged[entry.getID()]; isDamaged {
			ids = append(ids, entry.getID())
		}
	}
	return ids
}

// startVerification verifies a chunk on the device, in the background.
func (d *capacityDisk) startVerification(id ChunkID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isStarted := d.verifying[id]; isStarted {
		return
	}
	d.verifying[id] = struct{}{}
	d.store.config.Scheduler.Go(func() {
		d.scrubChunk(id)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.verifying, id)
	})
}

// recordVerification notes the result of a read of verified, unless the chunk was freed meanwhile.
func (d *capacityDisk) recordVerification(verified slot, isIntact bool) {
	id := verified.getID()
	d.mutex.Lock()
	entry := d.table.findStored(id)
	_, wasDamaged := d.damaged[id]
	isChanged := entry != nil && entry.sequence == verified.sequence && wasDamaged == isIntact
	if isChanged && isIntact {
		delete(d.damaged, id)
	} else if isChanged {
		d.damaged[id] = struct{}{}
		d.corruptChunkCount++
	}
	d.mutex.Unlock()
	if !isChanged {
		return
	}
	if !isIntact {
		d.store.config.Logger.Error("found a corrupt chunk", "file", d.config.Path, "offset", getBlockOffset(verified.block), "chunk", id)
	}
	d.store.changeEpoch()
	d.saveDamaged()
}

// saveDamaged only logs an error, because the scrub finds the chunks again.
func (d *capacityDisk) saveDamaged() {
	d.commitLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.commitLock.Release(1)
	ids := d.listDamaged()
	content := appendIDs([]byte{formatVersion}, ids[:min(len(ids), maxSavedDamagedCount)])
	if err := d.useFiles(func() error { return d.log.disk.WriteFile(d.log.name+damagedFileSuffix, content) }); err != nil {
		d.store.config.Logger.Warn("cannot save the list of corrupt chunks", "file", d.config.Path, "error", err)
	}
}

// loadDamaged returns the saved list. It may be stale, so it only selects chunks to verify.
func (d *capacityDisk) loadDamaged() []ChunkID {
	content, err := d.log.disk.ReadFile(d.log.name + damagedFileSuffix)
	reader := wire.NewReader(content)
	if err != nil || reader.Byte() != formatVersion {
		return nil
	}
	return readIDs(reader)
}

// markSuspects counts the chunks of ids that current has as damaged, until the scrub has verified
// them. It returns those chunks, and needs the mutex.
func (d *capacityDisk) markSuspects(current *table, ids []ChunkID) []ChunkID {
	ids = slices.DeleteFunc(ids, func(id ChunkID) bool { return current.findStored(id) == nil })
	for _, id := range ids {
		d.damaged[id] = struct{}{}
	}
	return ids
}

// findIntactChunk is findChunk without the copies that are known to be damaged.
func (s *Store) findIntactChunk(id ChunkID) *capacityDisk {
	if disk, _ := s.findChunk(id); disk != nil && !disk.isDamaged(id) {
		return disk
	}
	return nil
}

// sweepDamaged frees the damaged chunks that are orphans of any shard, since a torn write can hold
// data of the slot's previous chunk. It returns false if a leader did not answer.
func (o *orphanSweeper) sweepDamaged() bool {
	for _, disk := range o.store.getDisks() {
		for _, id := range disk.listDamaged() {
			if !o.resolveBatch(id.Segment.Shard, []ChunkID{id}) {
				return false
			}
		}
	}
	return true
}
