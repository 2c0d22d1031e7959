package chunkstore

import (
	"cmp"
	"iter"

	"github.com/RaduBerinde/btreemap"

	"stripeseal/internal/storage/device"
)

const treeDegree = 32

// blockRun is a range of blocks of one disk. Block 0 follows the label.
type blockRun struct{ first, count int }

func (r blockRun) getEnd() int { return r.first + r.count }

func (r blockRun) getSize() int64 { return int64(r.count) * device.BlockSize }

// blockSet is a set of blocks, held as maximal runs.
type blockSet struct {
	// counts has the length of each run, by its first block.
	counts *btreemap.BTreeMap[int, int]
	// onChange, if not nil, is called for each run that appears or disappears.
	onChange func(run blockRun, isAdded bool)
}

func newBlockSet() *blockSet {
	return &blockSet{counts: btreemap.New[int, int](treeDegree, cmp.Compare)}
}

func (s *blockSet) setRun(run blockRun, isAdded bool) {
	if run.count <= 0 {
		return
	}
	if isAdded {
		s.counts.ReplaceOrInsert(run.first, run.count)
	} else {
		s.counts.Delete(run.first)
	}
	if s.onChange != nil {
		s.onChange(run, isAdded)
	}
}

// findLast returns the last run that starts at or before block.
func (s *blockSet) findLast(block int) (run blockRun, isFound bool) {
	s.counts.DescendFunc(btreemap.LE(block), btreemap.Min[int](), func(first, count int) bool {
		run, isFound = blockRun{first: first, count: count}, true
		return false
	})
	return run, isFound
}

func (s *blockSet) containsRun(run blockRun) bool {
	enclosing, isFound := s.findLast(run.first)
	return isFound && enclosing.getEnd() >= run.getEnd()
}

func (s *blockSet) overlapsRun(run blockRun) bool {
	last, isFound := s.findLast(run.getEnd() - 1)
	return isFound && last.getEnd() > run.first
}

// findMember returns the first member at or after block.
func (s *blockSet) findMember(block int) (member int, isFound bool) {
	if run, isFound := s.findLast(block); isFound && run.getEnd() > block {
		return block, true
	}
	for first := range s.counts.Ascend(btreemap.GT(block), btreemap.Max[int]()) {
		return first, true
	}
	return 0, false
}

func (s *blockSet) addRun(added blockRun) {
	for {
		neighbor, isFound := s.findLast(added.getEnd())
		if !isFound || neighbor.getEnd() < added.first {
			s.setRun(added, true)
			return
		}
		s.setRun(neighbor, false)
		first := min(neighbor.first, added.first)
		added = blockRun{first: first, count: max(neighbor.getEnd(), added.getEnd()) - first}
	}
}

// removeRun reports whether any of the blocks was in the set.
func (s *blockSet) removeRun(removed blockRun) (wasAnyMember bool) {
	for removed.count > 0 {
		run, isFound := s.findLast(removed.getEnd() - 1)
		if !isFound || run.getEnd() <= removed.first {
			break
		}
		s.setRun(run, false)
		s.setRun(blockRun{first: run.first, count: removed.first - run.first}, true)
		s.setRun(blockRun{first: removed.getEnd(), count: run.getEnd() - removed.getEnd()}, true)
		wasAnyMember = true
	}
	return wasAnyMember
}

// iterateRuns yields the runs in ascending order. The set must not change meanwhile.
func (s *blockSet) iterateRuns() iter.Seq[blockRun] {
	return func(yield func(blockRun) bool) {
		s.counts.AscendFunc(btreemap.Min[int](), btreemap.Max[int](), func(first, count int) bool {
			return yield(blockRun{first: first, count: count})
		})
	}
}

func (s *blockSet) isEmpty() bool { return s.counts.Len() == 0 }
