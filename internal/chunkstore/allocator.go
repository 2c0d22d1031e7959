package chunkstore

import (
	"iter"
	"math/bits"
)

const (
	// unitsPerChunk is the number of slot sizes.
	unitsPerChunk = 16
	// regionUnitCount is the number of units of a region. No slot crosses a region boundary.
	regionUnitCount = 64
)

// allocator tracks the clean units of one disk. It chooses by best fit and then by lowest address,
// so small slots fill the gaps and long runs stay whole. No unit is bound to a slot size.
type allocator struct {
	// fullUnitCount is the size of the largest slot.
	fullUnitCount int
	// clean has a word for each region and a bit for each unit.
	clean []uint64
	// byLongestRun groups the regions by their longest clean run, capped at fullUnitCount.
	byLongestRun []bitSet
	// fullSlotCount is the number of largest slots that fit in the clean runs.
	fullSlotCount int
}

// bitSet finds its lowest member in amortized constant time.
type bitSet struct {
	words []uint64
	// firstWord is a lower bound on the index of the first word that is not zero.
	firstWord int
}

func (s *bitSet) findLowest() (member int, isFound bool) {
	for ; s.firstWord < len(s.words); s.firstWord++ {
		if word := s.words[s.firstWord]; word != 0 {
			return s.firstWord*64 + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}

func newAllocator(unitCount, fullUnitCount int) *allocator {
	regionCount := (unitCount + regionUnitCount - 1) / regionUnitCount
	a := &allocator{fullUnitCount: fullUnitCount, clean: make([]uint64, regionCount), byLongestRun: make([]bitSet, fullUnitCount+1)}
	for index := range a.byLongestRun {
		a.byLongestRun[index].words = make([]uint64, (regionCount+63)/64)
	}
	a.mark(0, unitCount, true)
	return a
}

func makeMask(start, length int) uint64 { return (1<<length - 1) << start }

// findFirstRun returns the lowest run of set bits in word, which is not zero.
func findFirstRun(word uint64) (start, length int) {
	start = bits.TrailingZeros64(word)
	return start, bits.TrailingZeros64(^(word >> start))
}

func (a *allocator) measureRuns(word uint64) (longestRun, fullSlotCount int) {
	for word != 0 {
		start, length := findFirstRun(word)
		longestRun, fullSlotCount = max(longestRun, length), fullSlotCount+length/a.fullUnitCount
		word &^= makeMask(start, length)
	}
	return min(longestRun, a.fullUnitCount), fullSlotCount
}

func (a *allocator) setRegion(region int, word uint64) {
	oldRun, oldCount := a.measureRuns(a.clean[region])
	newRun, newCount := a.measureRuns(word)
	a.clean[region] = word
	a.fullSlotCount += newCount - oldCount
	a.byLongestRun[oldRun].words[region/64] &^= 1 << (region % 64)
	set := &a.byLongestRun[newRun]
	set.words[region/64] |= 1 << (region % 64)
	set.firstWord = min(set.firstWord, region/64)
}

// iterateMasks yields each region that count units from unit touch, and the bits of those units.
func iterateMasks(unit, count int) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for end := unit + count; unit < end; {
			start := unit % regionUnitCount
			length := min(end-unit, regionUnitCount-start)
			if !yield(unit/regionUnitCount, makeMask(start, length)) {
				return
			}
			unit += length
		}
	}
}

// mark sets the state of count units from unit.
func (a *allocator) mark(unit, count int, isClean bool) {
	for region, mask := range iterateMasks(unit, count) {
		word := a.clean[region] &^ mask
		if isClean {
			word |= mask
		}
		a.setRegion(region, word)
	}
}

// allocate takes a run of count clean units, and returns its first unit.
func (a *allocator) allocate(count int) (unit int, isFound bool) {
	for longestRun := count; longestRun <= a.fullUnitCount; longestRun++ {
		region, isFound := a.byLongestRun[longestRun].findLowest()
		if !isFound {
			continue
		}
		bestLength := regionUnitCount + 1
		for word := a.clean[region]; word != 0; {
			start, length := findFirstRun(word)
			if length >= count && length < bestLength {
				unit, bestLength = region*regionUnitCount+start, length
			}
			word &^= makeMask(start, length)
		}
		if unit%a.fullUnitCount != 0 && (unit+bestLength)%a.fullUnitCount == 0 {
			// The unaligned end stays clean, to merge with its neighbor when that is freed.
			unit += bestLength - count
		}
		a.mark(unit, count, false)
		return unit, true
	}
	return 0, false
}

// findClean returns the first clean unit at or after unit.
func (a *allocator) findClean(unit int) (cleanUnit int, isFound bool) {
	for region := unit / regionUnitCount; region < len(a.clean); region++ {
		skipped := max(unit-region*regionUnitCount, 0)
		if word := a.clean[region] &^ makeMask(0, skipped); word != 0 {
			return region*regionUnitCount + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}
