package chunkstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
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

// openFile opens or formats the disk, and sets file and label.
func (d *capacityDisk) openFile() (isFormatted bool, err error) {
	config := &d.store.config
	if d.file, err = d.config.Disk.Open(d.config.FileName); err == nil {
		d.label, err = ReadLabel(d.file)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoLabel):
		if !d.config.MayFormat {
			return false, fmt.Errorf("formatting is not allowed: %w", err)
		}
		return true, d.format()
	case err != nil:
		return false, err
	case d.label.ClusterID != config.ClusterID || d.label.NodeID != config.NodeID:
		return false, fmt.Errorf("%w: it belongs to node %d of cluster %q, not to node %d of cluster %q",
			ErrIncompatible, d.label.NodeID, d.label.ClusterID, config.NodeID, config.ClusterID)
	case config.MaxChunkSize > regionUnitCount*d.label.UnitSize || config.MaxChunkSize > d.label.UnitCount*d.label.UnitSize:
		return false, fmt.Errorf("%w: its %d units of %d bytes cannot hold chunks of %d bytes",
			ErrIncompatible, d.label.UnitCount, d.label.UnitSize, config.MaxChunkSize)
	}
	// The sync covers chunks that an earlier process wrote without one.
	return false, d.file.Sync()
}

func (d *capacityDisk) format() error {
	config := &d.store.config
	size, isNew := d.config.Size, d.file == nil || d.file.Size() <= labelSize
	if !isNew {
		size = d.file.Size() / device.BlockSize * device.BlockSize
	}
	unitSize := device.RoundUp(config.MaxChunkSize / unitsPerChunk)
	d.label = Label{
		ClusterID: config.ClusterID, NodeID: config.NodeID, DiskID: config.Scheduler.Random(),
		UnitSize: unitSize, UnitCount: int(min((size-labelSize)/int64(unitSize), maxUnitCount)),
	}
	if d.label.UnitCount < 2*d.label.countUnits(int64(config.MaxChunkSize)) {
		return fmt.Errorf("%w: its size of %d bytes cannot hold two chunks of %d bytes", ErrIncompatible, size, config.MaxChunkSize)
	}
	var err error
	if isNew {
		if d.file != nil {
			_ = d.file.Close() // nothing was written to it
		}
		d.file, err = d.config.Disk.Create(d.config.FileName, size)
	} else {
		err = d.discardIfUsed(size)
	}
	if err != nil {
		return err
	}
	return errors.Join(d.file.WriteAt(encodeLabel(d.label), 0, device.CauseMetadata), d.file.Sync())
}

// discardIfUsed empties a disk whose first block is not blank, such as one with a damaged label.
func (d *capacityDisk) discardIfUsed(size int64) error {
	block := make([]byte, labelSize)
	if err := d.file.ReadAt(block, 0, device.CauseMetadata); err != nil || bytes.Equal(block, make([]byte, labelSize)) {
		return err
	}
	return errors.Join(d.file.Discard(labelSize, size-labelSize), d.file.Sync())
}

// loadTable returns the stored table, after it has resolved the writes that a crash interrupted.
func (d *capacityDisk) loadTable() (*table, error) {
	batches, err := d.log.load()
	if err != nil {
		return nil, err
	}
	loaded := newTable(&d.label, d.store.config.MaxChunkSize)
	if err := loaded.replay(batches); err != nil {
		return nil, err
	}
	for entry := range loaded.index.iterate(slotWriting) {
		switch isIntact, err := d.verifySlot(entry); {
		case err != nil:
			return nil, err
		case isIntact:
			loaded.completeWrite(entry)
		default:
			loaded.free(entry)
		}
	}
	if err := d.checkStoredSlots(loaded); err != nil {
		return nil, err
	}
	return loaded, d.checkCleanUnits(loaded)
}

func (d *capacityDisk) verifySlot(entry *slot) (isIntact bool, err error) {
	stored := make([]byte, HeaderSize+entry.length)
	err = d.file.ReadAt(stored, d.label.getOffset(int(entry.unit)), device.CauseMetadata)
	_, isIntact = d.label.decodeChunk(stored, int(entry.unit), entry.getID())
	return isIntact && err == nil, err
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
	rebuilt := newTable(&d.label, d.store.config.MaxChunkSize)
	unitSize := int64(d.label.UnitSize)
	var unknown []freedExtent
	var slotErr error
	err := scanUnits(d.file, &d.label, func(unit int, header *Header) {
		if header == nil {
			if last := len(unknown) - 1; last >= 0 && unknown[last].unit+d.label.countUnits(unknown[last].size) == unit {
				unknown[last].size += unitSize
			} else {
				unknown = append(unknown, freedExtent{unit: unit, size: unitSize})
			}
			return
		}
		slotErr = errors.Join(slotErr, d.discardTail(unit, getStoredSize(header.Length)))
		if duplicate := rebuilt.index.find(header.ID); duplicate != nil {
			isIntact, err := d.verifySlot(duplicate)
			slotErr = errors.Join(slotErr, err)
			if isIntact {
				rebuilt.addFreed(freedExtent{unit: unit, size: getStoredSize(header.Length)})
				return
			}
			rebuilt.addFreed(rebuilt.remove(duplicate))
		}
		entry := newSlot(header.ID, unit, header.Length, slotStored)
		entry.sequence = rebuilt.lastSequence + 1
		rebuilt.insert(entry)
	})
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

// rebuild puts the disk in service with a rebuilt table.
func (d *capacityDisk) rebuild() {
	rebuilt, err := d.rebuildTable()
	if err != nil {
		d.fail(fmt.Errorf("rebuilding the slot table: %w", err))
		return
	}
	d.startService(rebuilt, true)
	d.store.orphans.requestFullSweep()
}

// startService puts the disk in service. A new table replaces the stored one.
func (d *capacityDisk) startService(current *table, isNew bool) {
	d.mutex.Lock()
	d.table = current
	if isNew {
		d.log.needsCheckpoint = true
		d.changeCount++
	}
	d.mutex.Unlock()
	_ = d.commit() // after an error, the next commit writes the checkpoint
	d.mutex.Lock()
	d.state = DiskOK
	d.mutex.Unlock()
	d.store.config.Scheduler.Go(d.runDiscards)
	d.store.config.Scheduler.Go(d.runScrub)
	if d.config.IsDraining {
		d.store.config.Scheduler.Go(d.runDrain)
	}
}
