package chunkstore

import (
	"cmp"
	"slices"

	"stripeseal/internal/device"
)

const (
	// reuseSearchLimit bounds the search for a freed extent of the right size.
	reuseSearchLimit = 256
)

// freedExtent is space that holds no chunk but may hold old data.
type freedExtent struct {
	unit int
	// size is the number of bytes, from the first unit, that may not be zero.
	size int64
}

type byteRange struct{ offset, size int64 }

// scrubPosition is the progress of the current scrub pass.
type scrubPosition struct {
	// startedAt is in Unix seconds.
	startedAt int64
	unit      int
}

// table is the slot table of one disk. It does no I/O and has no lock. Each change appends a
// record to pending, for the log.
type table struct {
	label     *Label
	index     slotIndex
	allocator *allocator
	// freed is available for reuse, newest last. discarding is being discarded.
	freed, discarding []freedExtent
	freedUnitCount    int
	totalSlotCount    int
	storedBytes       int64
	lastSequence      uint32
	scrub             scrubPosition

	isBlockDevice bool
	// residue has the clean units that may hold old data.
	residue unitSet
	// firstTailSequence is the first slot that may hold old data after its chunk, or 0.
	firstTailSequence uint32
	// eraseCount is the number of erases in progress.
	eraseCount int
	// isDiscardPartial means that the discard in progress leaves residue.
	isDiscardPartial bool

	pending []byte
}

func newTable(label *Label, maxChunkSize int) *table {
	allocator := newAllocator(label.UnitCount, label.countUnits(int64(maxChunkSize)))
	return &table{label: label, allocator: allocator, totalSlotCount: allocator.fullSlotCount}
}

// findStored returns the entry of a durable chunk, or nil.
func (t *table) findStored(id ChunkID) *slot {
	if entry := t.index.find(id); entry != nil && entry.state == slotStored {
		return entry
	}
	return nil
}

// countAvailableSlots returns how many more chunks of the largest size fit.
func (t *table) countAvailableSlots() int {
	return t.allocator.fullSlotCount + t.freedUnitCount/t.allocator.fullUnitCount
}

// findReusable returns the index in freed of an extent for a chunk of length bytes, or -1.
func (t *table) findReusable(length int) int {
	if t.eraseCount > 0 && t.firstTailSequence != 0 {
		// The erase may be discarding the tail of a slot that was freed just now.
		return -1
	}
	unitCount := t.label.countUnits(getStoredSize(length))
	for index := len(t.freed) - 1; index >= max(len(t.freed)-reuseSearchLimit, 0); index-- {
		if t.label.countUnits(t.freed[index].size) == unitCount {
			return index
		}
	}
	return -1
}

// beginWrite allocates a slot for a chunk that is not in the table. The size of the result is
// that of the old data in the slot that the write must replace or discard.
func (t *table) beginWrite(id ChunkID, length int, cause device.Cause) (allocated freedExtent, isFound bool) {
	if !GetReserveLevel(cause).admits(t.countAvailableSlots(), t.totalSlotCount) {
		return allocated, false
	}
	if index := t.findReusable(length); index >= 0 {
		allocated = t.freed[index]
		t.freed = slices.Delete(t.freed, index, index+1)
		t.freedUnitCount -= t.label.countUnits(allocated.size)
	} else if allocated.unit, isFound = t.allocator.allocate(t.label.countUnits(getStoredSize(length))); !isFound {
		return allocated, false
	}
	entry := newSlot(id, allocated.unit, length, slotWriting)
	entry.sequence = t.lastSequence + 1
	if size := getStoredSize(length); t.leavesResidue() {
		allocated.size = 0
		t.setFirstTailSequence(cmp.Or(t.firstTailSequence, entry.sequence))
	} else if t.residue.removeUnits(allocated.unit, t.label.countUnits(size)) {
		allocated.size = t.label.roundToUnits(size)
	}
	t.insert(entry)
	t.pending = appendSlotRecord(t.pending, &entry)
	return allocated, true
}

func (t *table) insert(entry slot) {
	size := getStoredSize(int(entry.length))
	t.index.insert(entry)
	t.allocator.mark(int(entry.unit), t.label.countUnits(size), false)
	t.residue.removeUnits(int(entry.unit), t.label.countUnits(size))
	t.storedBytes += size
	t.lastSequence = max(t.lastSequence, entry.sequence)
}

func (t *table) completeWrite(entry *slot) {
	entry.state = slotStored
	t.pending = entry.getID().Append(append(t.pending, recordCompletion))
}

// getExtent returns the space that may hold data once the chunk of entry is freed.
func (t *table) getExtent(entry *slot) freedExtent {
	extent := freedExtent{unit: int(entry.unit), size: getStoredSize(int(entry.length))}
	// While a slot is written, its tail may not have been discarded yet.
	if entry.state == slotWriting || t.hasTailResidue(entry) {
		extent.size = t.label.roundToUnits(extent.size)
	}
	return extent
}

// remove deletes an entry and returns its space, which stays allocated.
func (t *table) remove(entry *slot) freedExtent {
	extent := t.getExtent(entry)
	t.storedBytes -= getStoredSize(int(entry.length))
	t.index.remove(entry)
	return extent
}

func (t *table) free(entry *slot) {
	t.pending = entry.getID().Append(append(t.pending, recordFree))
	t.addFreed(t.remove(entry))
}

func (t *table) addFreed(extent freedExtent) {
	unitCount := t.label.countUnits(extent.size)
	t.allocator.mark(extent.unit, unitCount, false)
	t.residue.removeUnits(extent.unit, unitCount)
	t.freed = append(t.freed, extent)
	t.freedUnitCount += unitCount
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
		ranges = append(ranges, byteRange{offset: t.label.getOffset(extent.unit), size: extent.size})
	}
	return ranges
}

// completeDiscard makes the extents of beginDiscard clean.
func (t *table) completeDiscard() {
	for _, extent := range t.discarding {
		unitCount := t.label.countUnits(extent.size)
		t.allocator.mark(extent.unit, unitCount, true)
		t.freedUnitCount -= unitCount
		t.pending = appendDiscardRecord(t.pending, extent.unit)
		if t.isDiscardPartial {
			t.addResidue(extent.unit, unitCount)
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
	t.pending = appendScrubRecord(t.pending, position)
}
