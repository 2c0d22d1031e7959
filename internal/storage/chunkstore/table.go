package chunkstore

import (
	"cmp"
	"slices"

	"stripeseal/internal/storage/device"
)

const (
	// reuseSearchLimit bounds the search for a freed extent of the right size.
	reuseSearchLimit = 256
)

// freedExtent is space that holds no chunk but may hold old data.
type freedExtent struct {
	block int
	// size is the number of bytes, from block, that may not be zero.
	size int64
}

type byteRange struct{ offset, size int64 }

// scrubPosition is the progress of the current scrub pass.
type scrubPosition struct {
	// startedAt is in Unix seconds.
	startedAt int64
	block     int
}

// table is the slot table of one disk. It does no I/O and has no lock. Each change appends a
// record to pending, for the log.
type table struct {
	label *Label
	// version is that of new slots and records, and alignment the number of blocks to which it rounds a slot.
	version      byte
	alignment    int
	maxChunkSize int
	index        slotIndex
	// digests has the entries that are slotStored.
	digests digestTable
	// splitRuns has the runs of the split slots, by sequence. Its values do not change.
	splitRuns map[uint32][]blockRun
	// allocator is nil while the table is loaded or rebuilt, until resetAllocator.
	allocator *allocator
	// freed is available for reuse, newest last. discarding is being discarded.
	freed, discarding []freedExtent
	// retained is described in retained.go. freedBlockCount excludes it.
	retained        []freedExtent
	freedBlockCount int
	storedBytes     int64
	// checkpointBytes is the part of storedBytes in parts of checkpoints.
	checkpointBytes int64
	lastSequence    uint32
	scrub           scrubPosition

	// hasCopyArea means that the blocks of the copyArea are neither clean nor in use.
	hasCopyArea bool
	// copyNonce is that of the last copy that was written of this table, or 0.
	copyNonce uint64

	isBlockDevice bool
	// residue has the clean blocks that may hold old data.
	residue *blockSet
	// firstTailSequence is the first slot that may hold old data after its chunk, or 0.
	firstTailSequence uint32
	// eraseCount is the number of erases in progress.
	eraseCount int
	// isDiscardPartial means that the discard in progress leaves residue.
	isDiscardPartial bool

	pending []byte
}

func newTable(label *Label, version byte, maxChunkSize int) *table {
	t := &table{label: label, maxChunkSize: maxChunkSize, splitRuns: map[uint32][]blockRun{}, residue: newBlockSet(), digests: digestTable{}}
	t.setVersion(version)
	return t
}

func (t *table) setVersion(version byte) {
	t.version, t.alignment = version, t.label.getAlignment(version)
}

// countSlotBlocks returns the blocks that size bytes take up.
func (t *table) countSlotBlocks(size int64) int { return roundUpTo(countBlocks(size), t.alignment) }

func (t *table) getFreedRun(extent freedExtent) blockRun {
	return blockRun{first: extent.block, count: t.countSlotBlocks(extent.size)}
}

// getRuns returns the blocks that the slot of entry takes up.
func (t *table) getRuns(entry *slot) []blockRun {
	if entry.isSplit {
		return t.splitRuns[entry.sequence]
	}
	return []blockRun{{first: entry.block, count: t.countSlotBlocks(getStoredSize(int(entry.length)))}}
}

// resetAllocator makes all blocks clean that no slot or freed extent has. No write or discard is in progress.
func (t *table) resetAllocator() {
	used := make([]blockRun, 0, t.index.count+len(t.freed)+1)
	for index := range t.index.entries {
		if entry := &t.index.entries[index]; entry.state != slotUnused {
			used = append(used, t.getRuns(entry)...)
		}
	}
	for _, extent := range t.retained {
		used = append(used, t.getFreedRun(extent))
	}
	if t.hasCopyArea {
		used = append(used, planCopyArea(t.label).blockRun)
	}
	t.freedBlockCount = 0
	for _, extent := range t.freed {
		used = append(used, t.getFreedRun(extent))
		t.freedBlockCount += t.countSlotBlocks(extent.size)
	}
	t.allocator = newAllocator(t.label.getBlockCount(), t.countSlotBlocks(int64(t.maxChunkSize)), used)
}

// findStored returns the entry of a durable chunk, or nil.
func (t *table) findStored(id ChunkID) *slot {
	if entry := t.index.find(id); entry != nil && entry.state == slotStored {
		return entry
	}
	return nil
}

// countAvailableBlocks returns the space that chunks of the largest size can use.
func (t *table) countAvailableBlocks() int {
	if fullCount := t.allocator.fullBlockCount; t.version == unitVersion {
		return (t.allocator.fullSlotCount + t.freedBlockCount/fullCount) * fullCount
	}
	return t.allocator.cleanCount + t.freedBlockCount
}

// findReusable returns the index in freed of an extent for a chunk of length bytes, or -1.
func (t *table) findReusable(length int) int {
	if t.eraseCount > 0 && t.firstTailSequence != 0 {
		// The erase may be discarding the tail of a slot that was freed just now.
		return -1
	}
	blockCount := t.countSlotBlocks(getStoredSize(length))
	for index := len(t.freed) - 1; index >= max(len(t.freed)-reuseSearchLimit, 0); index-- {
		if t.countSlotBlocks(t.freed[index].size) == blockCount {
			return index
		}
	}
	return -1
}

// allocation is the slot of a write.
type allocation struct {
	version byte
	runs    []blockRun
	// replacesData means that the slot may hold old data. The write must discard what it does not
	// overwrite of the first dirtySize bytes.
	replacesData bool
	dirtySize    int64
	// lookahead is the result of findLookahead.
	lookahead blockRun
}

// allocateSlot prefers a freed extent, and then one clean run. Its runs are nil if it finds no space.
func (t *table) allocateSlot(length int, maySplit bool) allocation {
	allocated := allocation{version: t.version}
	if index := t.findReusable(length); index >= 0 {
		reused := t.freed[index]
		t.freed = slices.Delete(t.freed, index, index+1)
		t.freedBlockCount -= t.countSlotBlocks(reused.size)
		allocated.runs, allocated.replacesData, allocated.dirtySize = []blockRun{t.getFreedRun(reused)}, true, reused.size
	} else if maySplit && t.version >= blockVersion {
		allocated.runs = t.allocator.allocateSplit(length)
	} else if run, isFound := t.allocator.allocate(t.countSlotBlocks(getStoredSize(length))); isFound {
		allocated.runs = []blockRun{run}
	}
	for _, run := range allocated.runs {
		if t.residue.removeRun(run) {
			allocated.replacesData, allocated.dirtySize = true, run.getSize()
		}
	}
	if t.version >= blockVersion || t.leavesResidue() {
		allocated.dirtySize = 0
	}
	return allocated
}

// beginWrite allocates a slot for a chunk that is not in the table.
func (t *table) beginWrite(id ChunkID, length int, maySplit bool) (allocated allocation, isFound bool) {
	allocated = t.allocateSlot(length, maySplit)
	if allocated.runs == nil {
		return allocated, false
	}
	allocated.lookahead = t.findLookahead(allocated.runs[0])
	entry := newSlot(id, allocated.runs[0].first, length, slotWriting)
	entry.sequence = t.lastSequence + 1
	if t.version == unitVersion && t.leavesResidue() {
		t.setFirstTailSequence(cmp.Or(t.firstTailSequence, entry.sequence))
	}
	t.insert(entry, allocated.runs)
	t.pending = t.getEncoder().appendSlot(t.pending, &entry, t.splitRuns[entry.sequence])
	return allocated, true
}

// insert adds entry. Its slot is split if there are several runs.
func (t *table) insert(entry slot, runs []blockRun) {
	entry.isSplit = len(runs) > 1
	if entry.isSplit {
		t.splitRuns[entry.sequence] = runs
	}
	t.index.insert(entry)
	if entry.state == slotStored {
		t.digests.addChunk(entry.getID(), 1)
	}
	for _, run := range t.getRuns(&entry) {
		t.residue.removeRun(run)
	}
	t.addStoredBytes(&entry, t.sumStoredBytes(&entry))
	t.lastSequence = max(t.lastSequence, entry.sequence)
}

func (t *table) addStoredBytes(entry *slot, size int64) {
	t.storedBytes += size
	if entry.getID().Segment.IsCheckpointPart() {
		t.checkpointBytes += size
	}
}

func (t *table) sumStoredBytes(entry *slot) (size int64) {
	for part := range iterateParts(t.getRuns(entry), int(entry.length)) {
		size += getStoredSize(part.length)
	}
	return size
}

func (t *table) markStored(entry *slot) {
	if entry.state != slotStored {
		entry.state = slotStored
		t.digests.addChunk(entry.getID(), 1)
	}
}

func (t *table) completeWrite(entry *slot) {
	t.markStored(entry)
	t.pending = entry.getID().Append(append(t.pending, recordCompletion))
}

// remove deletes an entry and returns the space that may hold its data, which stays allocated.
func (t *table) remove(entry *slot) (extents []freedExtent) {
	for _, run := range t.getRuns(entry) {
		extent := freedExtent{block: run.first, size: run.getSize()}
		// While a slot is written, its tail may not have been discarded yet.
		if !entry.isSplit && entry.state != slotWriting && !t.hasTailResidue(entry) {
			extent.size = getStoredSize(int(entry.length))
		}
		extents = append(extents, extent)
	}
	t.addStoredBytes(entry, -t.sumStoredBytes(entry))
	if entry.isSplit {
		delete(t.splitRuns, entry.sequence)
	}
	if entry.state == slotStored {
		t.digests.addChunk(entry.getID(), -1)
	}
	t.index.remove(entry)
	return extents
}

func (t *table) free(entry *slot) {
	t.pending = entry.getID().Append(append(t.pending, recordFree))
	t.addFreed(t.remove(entry)...)
}

// addFreed adds extents that are not clean.
func (t *table) addFreed(extents ...freedExtent) {
	for _, extent := range extents {
		t.residue.removeRun(t.getFreedRun(extent))
		t.freed = append(t.freed, extent)
		t.freedBlockCount += t.countSlotBlocks(extent.size)
	}
}

// addFreedRuns is addFreed for runs that may hold data in all their blocks.
func (t *table) addFreedRuns(runs ...blockRun) {
	for _, run := range runs {
		t.addFreed(freedExtent{block: run.first, size: run.getSize()})
	}
}

// beginDiscard withdraws up to limit of the oldest freed extents from reuse, and returns what must be
// discarded of them. They still count as available.
func (t *table) beginDiscard(limit int) (ranges []byteRange) {
	count := min(limit, len(t.freed))
	t.discarding, t.freed, t.isDiscardPartial = slices.Clone(t.freed[:count]), t.freed[count:], t.leavesResidue()
	for _, extent := range t.discarding {
		if t.isDiscardPartial {
			extent.size = device.BlockSize
		}
		ranges = append(ranges, byteRange{offset: getBlockOffset(extent.block), size: extent.size})
	}
	return ranges
}

// completeDiscard makes the extents of beginDiscard clean.
func (t *table) completeDiscard() {
	for _, extent := range t.discarding {
		run := t.getFreedRun(extent)
		t.allocator.clean.addRun(run)
		t.freedBlockCount -= run.count
		t.pending = t.getEncoder().appendDiscard(t.pending, extent.block)
		if t.isDiscardPartial {
			t.addResidue(run)
		}
	}
	t.discarding = nil
}

// cancelDiscard reverses beginDiscard.
func (t *table) cancelDiscard() {
	t.freed, t.discarding = slices.Concat(t.discarding, t.freed), nil
}

func (t *table) setScrubPosition(position scrubPosition) {
	t.scrub = position
	t.pending = t.getEncoder().appendScrub(t.pending, position)
}
