package chunkstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/device"
)

const (
	// The spot check reads the headers of the newest chunks, of a sample of all chunks and of
	// clean units that are not holes.
	newestCheckCount = 8
	sampleCheckCount = 8
	cleanCheckCount  = 8
	// maxHoleCheckCount bounds the clean runs that the spot check tests for holes.
	maxHoleCheckCount = 4096
)

var errTableMismatch = errors.New("slot table does not match the capacity disk")

func (d *capacityDisk) newTable() *table {
	created := newTable(&d.label, d.store.config.MaxChunkSize)
	created.isBlockDevice = device.IsBlockDevice(d.file)
	return created
}

// loadTable returns the stored table, after it has resolved the writes that a crash interrupted.
// Its suspects may be torn, or else acknowledged and then damaged, which only their shard can tell.
func (d *capacityDisk) loadTable() (loaded *table, suspects []ChunkID, err error) {
	batches, err := d.log.load()
	if err != nil {
		return nil, nil, err
	}
	loaded = d.newTable()
	if err := loaded.replay(batches); err != nil {
		return nil, nil, err
	}
	for entry := range loaded.index.iterate(slotWriting) {
		hasHeader, isIntact, err := d.verifySlot(entry)
		if err != nil {
			return nil, nil, err
		}
		if !hasHeader {
			loaded.free(entry)
			continue
		}
		loaded.completeWrite(entry)
		if !isIntact {
			suspects = append(suspects, entry.getID())
		}
	}
	if err := d.checkStoredSlots(loaded); err != nil {
		return nil, nil, err
	}
	return loaded, suspects, d.checkCleanUnits(loaded)
}

func (d *capacityDisk) verifySlot(entry *slot) (hasHeader, isIntact bool, err error) {
	stored := make([]byte, HeaderSize+entry.length)
	if err := d.file.ReadAt(stored, d.label.getOffset(int(entry.unit)), device.CauseMetadata); err != nil {
		return false, false, err
	}
	header, isValid := d.label.decodeHeader(stored, int(entry.unit))
	_, isIntact = d.label.decodeChunk(stored, int(entry.unit), entry.getID())
	return isValid && header.ID == entry.getID(), isIntact, nil
}

// checkStoredSlots detects a disk that lacks chunks of the table, as an old copy of it does.
func (d *capacityDisk) checkStoredSlots(loaded *table) error {
	var newest, sample []*slot
	stride, entryCount := loaded.index.count/sampleCheckCount+1, 0
	for entry := range loaded.index.iterate(slotStored) {
		if entryCount++; entryCount%stride == 0 {
			sample = append(sample, entry)
		}
		index, _ := slices.BinarySearchFunc(newest, entry, func(a, b *slot) int { return cmp.Compare(b.sequence, a.sequence) })
		newest = slices.Insert(newest, index, entry)
		newest = newest[:min(len(newest), newestCheckCount)]
	}
	for _, entry := range append(newest, sample...) {
		header, isValid, err := readHeader(d.file, &d.label, int(entry.unit))
		if !isValid || header.ID != entry.getID() {
			return errors.Join(errTableMismatch, err)
		}
	}
	return nil
}

// checkCleanUnits detects chunks that the table lacks, as an old copy of the table or the disk does.
// In a sparse file any data counts, such as the tail of a chunk. A block device may hold anything.
func (d *capacityDisk) checkCleanUnits(loaded *table) error {
	lastDataUnit, err := findDataUnit(d.file, &d.label, d.label.UnitCount-1)
	if err != nil {
		return err
	}
	isSparse, header := lastDataUnit == d.label.UnitCount, make([]byte, HeaderSize)
	for unit, holeCount, readCount := 0, 0, 0; holeCount < maxHoleCheckCount && readCount < cleanCheckCount; {
		cleanUnit, isFound := loaded.allocator.findClean(unit)
		if !isFound {
			return nil
		}
		if unit, err = findDataUnit(d.file, &d.label, cleanUnit); err != nil {
			return err
		}
		if unit > cleanUnit {
			holeCount++
			continue
		}
		err = d.file.ReadAt(header, d.label.getOffset(unit), device.CauseMetadata)
		if _, isValid := d.label.decodeHeader(header, unit); isValid || err != nil || isSparse && !bytes.Equal(header, make([]byte, HeaderSize)) {
			return errors.Join(errTableMismatch, err)
		}
		unit++
		readCount++
	}
	return nil
}

// rebuildTable builds a table from the chunk headers. It trusts a header unless another has the
// same ID; the scrub that follows verifies the data. Data without a header becomes freed extents.
func (d *capacityDisk) rebuildTable() (*table, error) {
	rebuilt := d.newTable()
	if rebuilt.isBlockDevice {
		rebuilt.firstTailSequence = 1
	}
	unitSize := int64(d.label.UnitSize)
	var unknown []freedExtent
	var slotErr error
	err := scanUnits(d.file, &d.label, func(unit int, header *Header) bool {
		if header == nil {
			if last := len(unknown) - 1; last >= 0 && unknown[last].unit+d.label.countUnits(unknown[last].size) == unit {
				unknown[last].size += unitSize
			} else {
				unknown = append(unknown, freedExtent{unit: unit, size: unitSize})
			}
			return !d.stopped.IsSet()
		}
		entry := newSlot(header.ID, unit, header.Length, slotStored)
		if entry.sequence = rebuilt.lastSequence + 1; !rebuilt.hasTailResidue(&entry) {
			slotErr = errors.Join(slotErr, d.discardTail(unit, getStoredSize(header.Length)))
		}
		if duplicate := rebuilt.index.find(header.ID); duplicate != nil {
			_, isIntact, err := d.verifySlot(duplicate)
			slotErr = errors.Join(slotErr, err)
			if isIntact {
				rebuilt.addFreed(rebuilt.getExtent(&entry))
				return true
			}
			rebuilt.addFreed(rebuilt.remove(duplicate))
		}
		rebuilt.insert(entry)
		return !d.stopped.IsSet()
	})
	if d.stopped.IsSet() {
		return nil, errOutOfService
	}
	for _, extent := range unknown {
		rebuilt.addFreed(extent)
	}
	return rebuilt, errors.Join(err, slotErr, d.file.Sync())
}

// discardTail empties a slot after its first size bytes. A torn write of a longer chunk can leave
// data there, behind the header of the slot's previous chunk.
func (d *capacityDisk) discardTail(unit int, size int64) error {
	start, end := d.label.getOffset(unit)+size, d.label.getOffset(unit+d.label.countUnits(size))
	if offset, err := device.FindData(d.file, start); err != nil || offset >= end {
		return err
	}
	return d.file.Discard(start, end-start)
}
