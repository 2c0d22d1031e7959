package chunkstore

import (
	"cmp"

	"github.com/RaduBerinde/btreemap"
)

// allocator tracks the clean blocks of one disk. It chooses by best fit and then by lowest address,
// so small slots fill the gaps and long runs stay whole. See journal/decisions/slots.md.
type allocator struct {
	// fullBlockCount is the size of the largest slot.
	fullBlockCount int
	clean          *blockSet
	// byCount has the runs of clean, shortest first.
	byCount    *btreemap.BTreeMap[blockRun, struct{}]
	cleanCount int
	// fullSlotCount is the number of largest slots that fit in the clean runs.
	fullSlotCount int
}

// newAllocator returns an allocator in which all blocks outside used are clean. It overwrites used.
func newAllocator(blockCount, fullBlockCount int, used []blockRun) *allocator {
	a := &allocator{fullBlockCount: fullBlockCount, clean: newBlockSet()}
	a.byCount = btreemap.New[blockRun, struct{}](treeDegree, func(left, right blockRun) int {
		return cmp.Or(left.count-right.count, left.first-right.first)
	})
	a.clean.onChange = a.countRun
	end := 0
	for _, run := range append(sortRuns(used, blockCount), blockRun{first: blockCount}) {
		a.clean.setRun(blockRun{first: end, count: run.first - end}, true)
		end = max(end, run.getEnd())
	}
	return a
}

// sortRuns returns runs by their first block, which is at most maxBlock, and overwrites them. It is a radix sort, which
// for the millions of slots of a disk is several times as fast as slices.SortFunc.
func sortRuns(runs []blockRun, maxBlock int) []blockRun {
	const digitBits = 11
	sorted := make([]blockRun, len(runs), len(runs)+1)
	for shift := 0; maxBlock>>shift > 0; shift += digitBits {
		var starts [1<<digitBits + 1]int
		for _, run := range runs {
			starts[run.first>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			starts[digit+1] += starts[digit]
		}
		for _, run := range runs {
			start := &starts[run.first>>shift%(1<<digitBits)]
			sorted[*start] = run
			*start++
		}
		runs, sorted = sorted, runs
	}
	return runs
}

func (a *allocator) countRun(run blockRun, isAdded bool) {
	sign := 1
	if isAdded {
		a.byCount.ReplaceOrInsert(run, struct{}{})
	} else {
		a.byCount.Delete(run)
		sign = -1
	}
	a.cleanCount += sign * run.count
	a.fullSlotCount += sign * (run.count / a.fullBlockCount)
}

// findFit returns the start of the shortest clean run that has count blocks.
func (a *allocator) findFit(count int) (fit blockRun, isFound bool) {
	for run := range a.byCount.Ascend(btreemap.GE(blockRun{count: count}), btreemap.Max[blockRun]()) {
		return blockRun{first: run.first, count: count}, true
	}
	return blockRun{}, false
}

// allocate takes a run of count clean blocks.
func (a *allocator) allocate(count int) (run blockRun, isFound bool) {
	run, isFound = a.findFit(count)
	a.clean.removeRun(run)
	return run, isFound
}

// allocateSplit takes the fewest runs that hold length bytes of data and a header each, or returns nil.
// The data fills all but the last.
func (a *allocator) allocateSplit(length int) (runs []blockRun) {
	for a.cleanCount > 0 {
		if last, isFound := a.allocate(countStoredBlocks(length)); isFound {
			return append(runs, last)
		}
		longest, _, _ := a.byCount.Max()
		a.clean.removeRun(longest)
		runs = append(runs, longest)
		length -= getDataCapacity(longest)
	}
	for _, run := range runs {
		a.clean.addRun(run)
	}
	return nil
}
