package chunkstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/storage/device"
)

const (
	// The spot check reads the headers of the newest chunks, of a sample of all chunks and of
	// clean blocks that are not holes.
	newestCheckCount = 8
	sampleCheckCount = 8
	cleanCheckCount  = 8
	// maxHoleCheckCount bounds the clean runs that the spot check tests for holes.
	maxHoleCheckCount = 4096
)

var errTableMismatch = errors.New("slot table does not match the capacity disk")

func (d *capacityDisk) newTable(version byte) *table {
	created := newTable(&d.label, version, d.store.config.MaxChunkSize)
	created.isBlockDevice = device.IsBlockDevice(d.file)
	return created
}

// loadTable returns the stored table, after it has resolved the writes that a crash interrupted.
// Its suspects may be torn, or else acknowledged and then damaged, which only their shard can tell.
// It also returns a table that is intact but fails the spot check, with the error.
func (d *capacityDisk) loadTable() (loaded *table, suspects []ChunkID, err error) {
	d.log.loadMarker()
	version, batches, err := d.log.load()
	if err != nil {
		return nil, nil, err
	}
	// An old copy of the disk can precede the upgrade of its table.
	if version == 0 || version > d.label.Version {
		return nil, nil, errTableMismatch
	}
	loaded = d.newTable(version)
	if err := loaded.replay(batches); err != nil {
		return nil, nil, err
	}
	if err := d.resumeRetention(loaded); err != nil {
		return nil, nil, err
	}
	if d.log.marker.loadedSequence = loaded.lastSequence; d.log.marker.needsSave {
		d.log.marker.cover(loaded)
	}
	for entry := range loaded.index.iterate(slotWriting) {
		stored, err := d.verifySlot(loaded, entry)
		if err != nil {
			return nil, nil, err
		}
		if !stored.hasHeaders {
			loaded.free(entry)
			continue
		}
		loaded.completeWrite(entry)
		if !stored.isIntact {
			suspects = append(suspects, entry.getID())
		}
	}
	headerless, err := d.checkStoredSlots(loaded)
	if err != nil {
		return loaded, nil, err
	}
	return loaded, append(suspects, headerless...), d.checkCleanBlocks(loaded)
}

func (d *capacityDisk) verifySlot(current *table, entry *slot) (storedChunk, error) {
	return d.label.readSlot(entry, current.getRuns(entry), newFileReader(d.file, device.CauseMetadata))
}

// sampleSlots returns fewer than limit stored slots, evenly spread over the table.
func (t *table) sampleSlots(limit int) (sample []*slot) {
	stride, entryCount := t.index.count/limit+1, 0
	for entry := range t.index.iterate(slotStored) {
		if entryCount++; entryCount%stride == 0 {
			sample = append(sample, entry)
		}
	}
	return sample
}

// listNewestSlots returns the stored slots with the highest sequences, newest first.
func (t *table) listNewestSlots() (newest []*slot) {
	for entry := range t.index.iterate(slotStored) {
		if len(newest) == newestCheckCount && entry.sequence < newest[newestCheckCount-1].sequence {
			continue
		}
		index, _ := slices.BinarySearchFunc(newest, entry, func(a, b *slot) int { return cmp.Compare(b.sequence, a.sequence) })
		newest = slices.Insert(newest, index, entry)
		newest = newest[:min(len(newest), newestCheckCount)]
	}
	return newest
}

// checkStoredSlots detects a disk that lacks the newest chunks of the table, as an old copy of it does.
func (d *capacityDisk) checkStoredSlots(loaded *table) (headerless []ChunkID, err error) {
	return d.checkHeaders(append(loaded.listNewestSlots(), loaded.sampleSlots(sampleCheckCount)...))
}

// checkRebuiltSlots reads every header unless the disk has a chunk or a copy of the table that was written after the last
// rebuild. Without one, the table does not show which chunks are the newest.
func (d *capacityDisk) checkRebuiltSlots(loaded *table, suspects []ChunkID) (headerless []ChunkID, err error) {
	hasLaterChunk := false
	for entry := range loaded.index.iterate(slotStored) {
		if hasLaterChunk = entry.sequence > d.log.marker.lastSequence && !slices.Contains(suspects, entry.getID()); hasLaterChunk {
			break
		}
	}
	if hasLaterChunk {
		newest := loaded.listNewestSlots()
		if !d.log.marker.isAbsent || !hasRebuildOrder(newest) {
			return nil, nil
		}
		// Versions 1 and 2 leave no marker, and reading every header of their disks would take hours.
		unchecked := slices.DeleteFunc(loaded.listLatestWrites(), func(entry *slot) bool { return slices.Contains(newest, entry) })
		if headerless, err = d.checkHeaders(unchecked); err != nil || len(headerless) == 0 {
			return nil, err
		}
	}
	if !hasLaterChunk && d.hasCurrentCopy(loaded) {
		return nil, nil
	}
	return d.checkHeaders(slices.SortedFunc(loaded.index.iterate(slotStored), compareBlocks))
}

func compareBlocks(a, b *slot) int { return cmp.Compare(a.block, b.block) }

// checkHeaders returns an error if the disk does not hold the chunks of entries. It returns a single
// chunk without a readable header as a suspect, which needs no rebuild.
func (d *capacityDisk) checkHeaders(entries []*slot) (headerless []ChunkID, err error) {
	for _, entry := range entries {
		if d.stopped.IsSet() {
			return nil, errOutOfService
		}
		header, isValid, err := readHeader(d.file, &d.label, entry.block)
		id := entry.getID()
		if !isValid && !slices.Contains(headerless, id) {
			headerless = append(headerless, id)
		}
		if isValid && header.ID != id || len(headerless) > 1 || errors.Is(err, ErrIncompatible) {
			return nil, errors.Join(errTableMismatch, err)
		}
	}
	return headerless, nil
}

// checkCleanBlocks detects chunks that the table lacks, as an old copy of the table or the disk does.
// In a sparse file any data counts, such as the tail of a chunk. A block device may hold anything.
func (d *capacityDisk) checkCleanBlocks(loaded *table) error {
	lastDataBlock, err := findDataBlock(d.file, &d.label, d.label.getBlockCount()-1)
	if err != nil {
		return err
	}
	blocks, err := d.sampleCleanBlocks(loaded)
	if err != nil {
		return err
	}
	isSparse := lastDataBlock == d.label.getBlockCount()
	for _, block := range blocks {
		// A freed chunk of a block device keeps its bad sectors, which are no evidence of a mismatch.
		reader := blockReader{file: d.file}
		header, err := reader.readStartOrZeros(block, block+1)
		if err != nil {
			return errors.Join(errTableMismatch, err)
		}
		hasData := len(reader.badOffsets) > 0 || !bytes.Equal(header, make([]byte, HeaderSize))
		if _, isValid := d.label.decodeHeader(header, block); isValid || isSparse && hasData {
			return errTableMismatch
		}
	}
	return nil
}

// sampleCleanBlocks returns the first clean blocks that are not holes, a unit apart, and the start
// of the next largest slot.
func (d *capacityDisk) sampleCleanBlocks(loaded *table) (blocks []int, err error) {
	for block, holeCount := 0, 0; holeCount < maxHoleCheckCount && len(blocks) < cleanCheckCount; {
		cleanBlock, isFound := loaded.allocator.clean.findMember(block)
		if !isFound {
			break
		}
		if block, err = findDataBlock(d.file, &d.label, cleanBlock); err != nil {
			return nil, err
		}
		if block > cleanBlock {
			holeCount++
			continue
		}
		blocks = append(blocks, block)
		block += d.label.getAlignment(unitVersion)
	}
	if next, isFound := loaded.allocator.findFit(loaded.allocator.fullBlockCount); isFound {
		blocks = append(blocks, next.first)
	}
	return blocks, nil
}

// rebuildTable builds a table from the chunk headers. It trusts a header unless another has the
// same ID; the scrub that follows verifies the data. Data without a header becomes freed extents, unless
// previous, which may be nil, has a slot for it. It also returns the chunks of those slots.
func (d *capacityDisk) rebuildTable(previous *table) (rebuilt *table, headerless []ChunkID, err error) {
	rebuilt = d.newTable(d.label.Version)
	if rebuilt.isBlockDevice && rebuilt.version == unitVersion {
		rebuilt.firstTailSequence = 1
	}
	headerless, err = d.addFoundSlots(rebuilt, previous, []blockRun{{count: d.label.getBlockCount()}})
	return rebuilt, headerless, err
}

// addFoundSlots completes rebuilt with the contents of searched, which is in ascending order.
func (d *capacityDisk) addFoundSlots(rebuilt, previous *table, searched []blockRun) (headerless []ChunkID, err error) {
	unknown := newBlockSet()
	var split partCollector
	var slotErr error
	err = (&blockReader{file: d.file}).scanRuns(&d.label, searched, func(run blockRun, header *Header) bool {
		switch {
		case header == nil:
			unknown.addRun(run)
		case header.partNumber > 0:
			split.addPart(*header)
		default:
			slotErr = errors.Join(slotErr, d.restoreSlot(rebuilt, *header, []blockRun{run}))
		}
		return !d.stopped.IsSet()
	})
	if d.stopped.IsSet() {
		return nil, errOutOfService
	}
	chunks, partRuns := split.listChunks(), map[ChunkID][]blockRun{}
	for _, chunk := range chunks {
		if chunk.isComplete {
			slotErr = errors.Join(slotErr, d.restoreSlot(rebuilt, chunk.Header, chunk.runs))
		} else {
			partRuns[chunk.ID] = chunk.runs
		}
	}
	if previous != nil {
		var keepErr error
		headerless, keepErr = d.keepHeaderlessSlots(rebuilt, previous, unknown, partRuns)
		slotErr = errors.Join(slotErr, keepErr)
	}
	for _, chunk := range chunks {
		rebuilt.addFreedRuns(partRuns[chunk.ID]...)
	}
	d.keepCopyArea(rebuilt, unknown)
	for run := range unknown.iterateRuns() {
		rebuilt.addFreedRuns(rebuilt.splitOffEnds(run)...)
	}
	rebuilt.resetAllocator()
	d.log.marker.cover(rebuilt)
	d.markRetention(rebuilt)
	return headerless, errors.Join(err, slotErr, d.file.Sync())
}

// restoreSlot adds the chunk in runs to rebuilt, unless that has an intact copy of it.
func (d *capacityDisk) restoreSlot(rebuilt *table, header Header, runs []blockRun) (err error) {
	entry := newSlot(header.ID, runs[0].first, header.Length, slotStored)
	entry.sequence = rebuilt.lastSequence + 1
	if rebuilt.version == unitVersion && !rebuilt.hasTailResidue(&entry) {
		err = d.discardTail(runs[0], getStoredSize(header.Length))
	}
	if duplicate := rebuilt.index.find(header.ID); duplicate != nil {
		stored, readErr := d.verifySlot(rebuilt, duplicate)
		err = errors.Join(err, readErr)
		if stored.isIntact {
			rebuilt.addFreedRuns(runs...)
			return err
		}
		rebuilt.addFreed(rebuilt.remove(duplicate)...)
	}
	rebuilt.insert(entry, runs)
	return err
}

// discardTail empties a slot after its first size bytes. A torn write of a longer chunk can leave
// data there, behind the header of the slot's previous chunk.
func (d *capacityDisk) discardTail(run blockRun, size int64) error {
	start, end := getBlockOffset(run.first)+size, getBlockOffset(run.getEnd())
	if offset, err := device.FindData(d.file, start); err != nil || offset >= end {
		return err
	}
	return d.file.Discard(start, end-start)
}
