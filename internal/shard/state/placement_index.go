package state

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// PlacementIndex finds the data segments that have chunks on given nodes. Each segment has a number, and each node a
// bitmap of these. It is only in memory, and a leader builds it after a failure.
type PlacementIndex struct {
	ids         []chunkstore.SegmentID
	numbers     map[chunkstore.SegmentID]uint
	freeNumbers []uint
	byNode      map[clustermap.NodeID]*bitset.BitSet
	byGeometry  map[segment.Geometry]*bitset.BitSet
	// foreign has the segments with an OwnerShard.
	foreign *bitset.BitSet

	// With isLoading, the index only collects the arguments of replaceSegment.
	isLoading      bool
	pendingChanges [][2]countedSegment
}

func newPlacementIndex() *PlacementIndex {
	return &PlacementIndex{
		numbers: map[chunkstore.SegmentID]uint{}, byNode: map[clustermap.NodeID]*bitset.BitSet{},
		byGeometry: map[segment.Geometry]*bitset.BitSet{}, foreign: &bitset.BitSet{},
	}
}

// indexLoadedSegments returns the index of a table that is not paged.
func (t *segmentTable) indexLoadedSegments() *PlacementIndex {
	built := newPlacementIndex()
	for _, s := range slices.SortedFunc(maps.Values(t.loaded), CompareSegments) {
		built.addSegment(s.counted)
	}
	return built
}

// replaceSegment accounts for a change of a segment. p may be nil.
func (p *PlacementIndex) replaceSegment(before, after countedSegment) {
	switch {
	case p == nil:
	case p.isLoading:
		p.pendingChanges = append(p.pendingChanges, [...]countedSegment{before, after})
	default:
		p.removeSegment(before)
		p.addSegment(after)
	}
}

func setBit[K comparable](bitmaps map[K]*bitset.BitSet, key K, number uint) {
	bitmap := bitmaps[key]
	if bitmap == nil {
		bitmap = &bitset.BitSet{}
		bitmaps[key] = bitmap
	}
	bitmap.Set(number)
}

func (p *PlacementIndex) addSegment(added countedSegment) {
	if !added.isData() {
		return
	}
	number := uint(len(p.ids))
	if last := len(p.freeNumbers) - 1; last >= 0 {
		number, p.freeNumbers = p.freeNumbers[last], p.freeNumbers[:last]
	} else {
		p.ids = append(p.ids, chunkstore.SegmentID{})
	}
	p.ids[number], p.numbers[added.layout.ID] = added.layout.ID, number
	for _, chunk := range added.layout.Chunks {
		setBit(p.byNode, chunk.Node, number)
	}
	setBit(p.byGeometry, added.layout.Geometry, number)
	p.foreign.SetTo(number, added.hasOwner)
}

// removeSegment removes whichever version of the segment the index has.
func (p *PlacementIndex) removeSegment(removed countedSegment) {
	if removed.layout == nil {
		return
	}
	number, isFound := p.numbers[removed.layout.ID]
	if !isFound {
		return
	}
	for _, bitmap := range p.byNode {
		bitmap.Clear(number)
	}
	for _, bitmap := range p.byGeometry {
		bitmap.Clear(number)
	}
	delete(p.numbers, removed.layout.ID)
	p.freeNumbers = append(p.freeNumbers, number)
}

// countShapes returns segmentSummary.shapeCounts under racks, or nil if that needs the PlacementIndex.
func (t *segmentTable) countShapes(racks Racks) map[StripeShape]int {
	if t.summary.hasRacks(racks) {
		return t.summary.shapeCounts
	}
	p := t.placements
	if p == nil && !t.isPaged {
		p = t.indexLoadedSegments()
	}
	if p == nil || p.isLoading {
		return nil
	}
	nodesByRack := map[int][]clustermap.NodeID{}
	for node := range p.byNode {
		nodesByRack[racks.GetRack(node)] = append(nodesByRack[racks.GetRack(node)], node)
	}
	largest := ChunkCounts{index: p}
	for _, nodes := range nodesByRack {
		for level, bitmap := range p.CountChunks(nodes, nil).above {
			largest.getLevel(level).InPlaceUnion(bitmap)
		}
	}
	shapeCounts := map[StripeShape]int{}
	for geometry, members := range p.byGeometry {
		for count := 1; count <= len(largest.above); count++ {
			setUnlessZero(shapeCounts, StripeShape{geometry, count}, int(largest.selectByCount(members, count, count).Count()))
		}
	}
	return shapeCounts
}

// ChunkCounts has a number of chunks for each data segment. A segment's margin is its parity count less that number.
type ChunkCounts struct {
	index *PlacementIndex
	// above[n] has the segments with more than n chunks.
	above []*bitset.BitSet
}

func (c *ChunkCounts) getLevel(level int) *bitset.BitSet {
	if level == len(c.above) {
		c.above = append(c.above, &bitset.BitSet{})
	}
	return c.above[level]
}

// CountChunks counts the chunks on nodes, and one more for each element of segments.
func (p *PlacementIndex) CountChunks(nodes []clustermap.NodeID, segments []chunkstore.SegmentID) *ChunkCounts {
	counts := &ChunkCounts{index: p}
	for _, node := range nodes {
		for level, carry := 0, p.byNode[node]; carry != nil && carry.Any(); level++ {
			bitmap := counts.getLevel(level)
			next := bitmap.Intersection(carry)
			bitmap.InPlaceUnion(carry)
			carry = next
		}
	}
	for _, id := range segments {
		if number, isFound := p.numbers[id]; isFound {
			level := 0
			for counts.getLevel(level).Test(number) {
				level++
			}
			counts.above[level].Set(number)
		}
	}
	return counts
}

// selectByCount returns the members that have from minCount to maxCount chunks.
func (c *ChunkCounts) selectByCount(members *bitset.BitSet, minCount, maxCount int) *bitset.BitSet {
	if max(minCount, 0) > min(maxCount, len(c.above)) {
		return &bitset.BitSet{}
	}
	selected := members.Clone()
	if minCount > 0 {
		selected.InPlaceIntersection(c.above[minCount-1])
	}
	if maxCount < len(c.above) {
		selected.InPlaceDifference(c.above[maxCount])
	}
	return selected
}

// GetMinMargin returns math.MaxInt8 if there is no data segment.
func (c *ChunkCounts) GetMinMargin() int {
	margin := math.MaxInt8
	for geometry, members := range c.index.byGeometry {
		count := 0
		for count < len(c.above) && members.IntersectionCardinality(c.above[count]) > 0 {
			count++
		}
		if members.Any() {
			margin = min(margin, geometry.ParityCount-count)
		}
	}
	return margin
}

// SelectByMargin returns the segments that have a margin from minMargin to maxMargin.
func (c *ChunkCounts) SelectByMargin(minMargin, maxMargin int) SegmentSet {
	selected := SegmentSet{c.index, &bitset.BitSet{}}
	for geometry, members := range c.index.byGeometry {
		selected.bitmap.InPlaceUnion(c.selectByCount(members, geometry.ParityCount-maxMargin, geometry.ParityCount-minMargin))
	}
	return selected
}

// SelectAffected returns the segments that have a counted chunk.
func (c *ChunkCounts) SelectAffected() SegmentSet { return SegmentSet{c.index, c.getLevel(0)} }

// SegmentSet is some segments of a PlacementIndex.
type SegmentSet struct {
	index  *PlacementIndex
	bitmap *bitset.BitSet
}

// GetCount returns the number of segments.
func (s SegmentSet) GetCount() int { return int(s.bitmap.Count()) }

// Intersect returns the segments that are also in other.
func (s SegmentSet) Intersect(other SegmentSet) SegmentSet {
	return SegmentSet{s.index, s.bitmap.Intersection(other.bitmap)}
}

// SplitByOwner returns the segments that the shard owns, and the others.
func (s SegmentSet) SplitByOwner() (owned, foreign SegmentSet) {
	return SegmentSet{s.index, s.bitmap.Difference(s.index.foreign)}, SegmentSet{s.index, s.bitmap.Intersection(s.index.foreign)}
}

// VisitFrom yields all segments in a fixed cyclic order, from the one at offset modulo their count.
func (s SegmentSet) VisitFrom(offset uint64) iter.Seq[chunkstore.SegmentID] {
	return func(yield func(chunkstore.SegmentID) bool) {
		count := s.bitmap.Count()
		number := s.bitmap.Select(uint(offset % uint64(max(count, 1))))
		for isFound := false; count > 0 && yield(s.index.ids[number]); count-- {
			if number, isFound = s.bitmap.NextSet(number + 1); !isFound {
				number, _ = s.bitmap.NextSet(0)
			}
		}
	}
}
