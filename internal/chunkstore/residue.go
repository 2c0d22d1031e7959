package chunkstore

import (
	"iter"
	"slices"
)

// A raw block device may have to write the zeros of a discard, which would double its wear. So only
// the header of a freed slot is discarded there, and the rest stays as residue: old data that a later
// chunk or an erase overwrites. While an erase runs, no residue is left. See journal/devices.md.

// residueBatchSize is the number of runs, of at most one region, that an erase discards at a time.
const residueBatchSize = 16

// unitSet has a word for each region and a bit for each unit. The zero value is empty.
type unitSet struct{ bitSet }

func (s *unitSet) addUnits(unit, count int) {
	for region, mask := range iterateMasks(unit, count) {
		if region >= len(s.words) {
			s.words = append(s.words, make([]uint64, region+1-len(s.words))...)
		}
		s.words[region] |= mask
		s.firstWord = min(s.firstWord, region)
	}
}

// removeUnits reports whether any of the units was in the set.
func (s *unitSet) removeUnits(unit, count int) (wasAnyMember bool) {
	for region, mask := range iterateMasks(unit, count) {
		if region < len(s.words) && s.words[region]&mask != 0 {
			s.words[region] &^= mask
			wasAnyMember = true
		}
	}
	return wasAnyMember
}

// iterateRuns yields the first unit and the length of each run within a region, in ascending order.
func (s *unitSet) iterateRuns() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		s.findLowest()
		for region := s.firstWord; region < len(s.words); region++ {
			for word := s.words[region]; word != 0; {
				start, length := findFirstRun(word)
				if word &^= makeMask(start, length); !yield(region*regionUnitCount+start, length) {
					return
				}
			}
		}
	}
}

func (s *unitSet) isEmpty() bool {
	_, isFound := s.findLowest()
	return !isFound
}

func (s *unitSet) clone() unitSet { return unitSet{bitSet{words: slices.Clone(s.words)}} }

// leavesResidue reports whether writes and discards leave old data in place.
func (t *table) leavesResidue() bool { return t.isBlockDevice && t.eraseCount == 0 }

// hasTailResidue reports whether a slot may hold old data after its chunk.
func (t *table) hasTailResidue(entry *slot) bool {
	return t.firstTailSequence != 0 && entry.sequence >= t.firstTailSequence
}

func (t *table) setFirstTailSequence(sequence uint32) {
	if t.firstTailSequence != sequence {
		t.firstTailSequence = sequence
		t.pending = appendTailRecord(t.pending, sequence)
	}
}

func (t *table) addResidue(unit, count int) {
	t.residue.addUnits(unit, count)
	t.pending = appendResidueRecord(t.pending, unit, count)
}

// freeResidue turns some residue into freed extents, and reports whether there was any.
func (t *table) freeResidue() bool {
	runCount := 0
	for unit, count := range t.residue.iterateRuns() {
		extent := freedExtent{unit: unit, size: int64(count) * int64(t.label.UnitSize)}
		t.addFreed(extent)
		t.pending = appendFreedRecord(t.pending, extent)
		if runCount++; runCount == residueBatchSize {
			break
		}
	}
	return runCount > 0
}

// listTails returns the tails with residue of the stored slots in count entries from start.
func (t *table) listTails(start, count int) (tails []byteRange) {
	for index := start; index < min(start+count, len(t.index.entries)); index++ {
		entry := &t.index.entries[index]
		if size := getStoredSize(int(entry.length)); entry.state == slotStored && t.hasTailResidue(entry) && size < t.label.roundToUnits(size) {
			tails = append(tails, byteRange{offset: t.label.getOffset(int(entry.unit)) + size, size: t.label.roundToUnits(size) - size})
		}
	}
	return tails
}
