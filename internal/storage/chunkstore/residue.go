package chunkstore

// A raw block device may have to write the zeros of a discard, which would double its wear. So only
// the header of a freed slot is discarded there, and the rest stays as residue: old data that a later
// chunk or an erase overwrites. While an erase runs, no residue is left. See journal/decisions/devices.md.

// An erase discards residueBatchSize runs at a time, each of at most residueRunSlotCount largest slots.
const residueBatchSize, residueRunSlotCount = 16, 4

// leavesResidue reports whether writes and discards leave old data in place.
func (t *table) leavesResidue() bool { return t.isBlockDevice && t.eraseCount == 0 }

// hasTailResidue reports whether a slot may hold old data after its chunk. One of blockVersion has no tail.
func (t *table) hasTailResidue(entry *slot) bool {
	return t.firstTailSequence != 0 && entry.sequence >= t.firstTailSequence
}

func (t *table) setFirstTailSequence(sequence uint32) {
	if t.firstTailSequence != sequence {
		t.firstTailSequence = sequence
		t.pending = appendTailRecord(t.pending, sequence)
	}
}

func (t *table) addResidue(run blockRun) {
	t.residue.addRun(run)
	t.pending = t.getEncoder().appendResidue(t.pending, run)
}

// freeResidue turns some residue into freed extents, and reports whether there was any.
func (t *table) freeResidue() bool {
	hasResidue := !t.residue.isEmpty()
	for runCount := 0; runCount < residueBatchSize && !t.residue.isEmpty(); runCount++ {
		first, count, _ := t.residue.counts.Min()
		run := blockRun{first: first, count: min(count, residueRunSlotCount*t.allocator.fullBlockCount)}
		extent := freedExtent{block: first, size: run.getSize()}
		t.allocator.clean.removeRun(run)
		t.addFreed(extent)
		t.pending = t.getEncoder().appendFreed(t.pending, extent)
	}
	return hasResidue
}

// listTails returns the tails with residue of the stored slots in count entries from start.
func (t *table) listTails(start, count int) (tails []byteRange) {
	for index := start; index < min(start+count, len(t.index.entries)); index++ {
		entry := &t.index.entries[index]
		if entry.state != slotStored || !t.hasTailResidue(entry) {
			continue
		}
		if size, slotSize := getStoredSize(int(entry.length)), t.getRuns(entry)[0].getSize(); size < slotSize {
			tails = append(tails, byteRange{offset: getBlockOffset(entry.block) + size, size: slotSize - size})
		}
	}
	return tails
}
