package chunkstore

import (
	"bytes"
	"slices"

	"stripeseal/internal/storage/device"
)

// keepHeaderlessSlots copies to rebuilt the slots of previous whose runs are all in unknown, the data without a
// valid header, or in partRuns, the parts of incomplete split slots, and removes them from both. Such a chunk counts
// as damaged, but its tiles may be intact.
func (d *capacityDisk) keepHeaderlessSlots(rebuilt, previous *table, unknown *blockSet, partRuns map[ChunkID][]blockRun) (kept []ChunkID, err error) {
	for entry := range previous.index.iterate(slotStored) {
		id := entry.getID()
		isLost := func(run blockRun) bool { return !unknown.containsRun(run) && !slices.Contains(partRuns[id], run) }
		runs := previous.getRuns(entry)
		if !entry.isSplit {
			runs = rebuilt.getRuns(entry) // The versions of the tables can differ.
		}
		if rebuilt.index.find(id) != nil || slices.ContainsFunc(runs, isLost) || rebuilt.isBlockDevice && !d.hasPartialHeader(entry) {
			continue
		}
		if err := d.restoreSlot(rebuilt, Header{ID: id, Length: int(entry.length)}, runs); err != nil {
			return nil, err
		}
		for _, run := range runs {
			unknown.removeRun(run)
		}
		partRuns[id] = slices.DeleteFunc(partRuns[id], func(run blockRun) bool { return slices.Contains(runs, run) })
		// After a restart, any further chunk would count as intact.
		if kept = append(kept, id); len(kept) == maxSavedDamagedCount {
			break
		}
	}
	return kept, nil
}

// hasPartialHeader reports whether the slot starts with the chunk's ID or the disk's. On a block device it may
// otherwise hold the residue of another chunk, which an erase must reach.
func (d *capacityDisk) hasPartialHeader(entry *slot) bool {
	const chunkIDOffset, diskIDEnd = 4, headerDiskIDOffset + 8
	stored, expected := make([]byte, HeaderSize), make([]byte, HeaderSize)
	d.label.encodeHeader(expected, blockVersion, slotPart{}, Header{ID: entry.getID()})
	matches := func(start, end int) bool { return bytes.Equal(stored[start:end], expected[start:end]) }
	return d.file.ReadAt(stored, getBlockOffset(entry.block), device.CauseMetadata) == nil &&
		(matches(chunkIDOffset, headerDiskIDOffset) || matches(headerDiskIDOffset, diskIDEnd))
}
