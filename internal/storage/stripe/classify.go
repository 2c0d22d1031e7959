package stripe

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/segment"
)

// A read is classified by the shape that it forms with the other recent reads of its credential, in
// the grid of its slide's level. The shard's leader sees all of them, whichever gateway, process or
// request carries them. See journal/decisions/read-isolation.md.

// readShape is what a read appears to be part of. The order is that of rising priority.
type readShape uint8

const (
	// shapeSample has at most one neighbor in each direction, or no coordinates.
	shapeSample readShape = iota
	// shapeScan is in a long row or column.
	shapeScan
	// shapePatch is a small group: the start of a viewport, or the strip that a pan reveals.
	shapePatch
	// shapeViewport is a whole rectangle.
	shapeViewport
)

const (
	// A read belongs to the burst for one to two burstPeriod, and to the trail likewise. If it had a
	// neighbor in the burst, it then belongs to the groups likewise.
	burstPeriod = 128 * time.Millisecond
	groupPeriod = time.Second
	trailPeriod = 2 * time.Second
	// Hits matter only as neighbors of misses, so they are recorded only for activePeriod after one.
	activePeriod = time.Minute

	minPatchLength       = 3
	minViewportTileCount = 20
	// minLatePatchLength is longer, because the groups collect the chance pairs of many bursts.
	minLatePatchLength = 4
	// minScanLength adjacent tiles of a burst are wider than a screen.
	minScanLength = 24
	// minScanTrailCount is of the up to 192 tiles around a read, in its row or its column.
	minScanTrailCount = 40
	// maxViewportBatchSize covers a large screen with four channels.
	maxViewportBatchSize = 512

	trackerPartitionCount = 8
	maxLineBlockCount     = 1 << 14
)

// gridPoint is the position of a tile. plane is a hash that includes the credential.
type gridPoint struct{ plane, column, row uint64 }

func newGridPoint(account uint32, key tile.RoutingKey) gridPoint {
	grid := segment.ParseGridKey(key)
	return gridPoint{plane: hashText(grid.Plane) + uint64(account), column: grid.Column, row: grid.Row}
}

// hashText is FNV-1a. A random seed would make the simulation irreproducible.
func hashText(text string) uint64 {
	hash := uint64(0xcbf29ce484222325)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * 0x100000001b3
	}
	return hash
}

// linePosition is a tile within its row or its column.
type linePosition struct {
	// block identifies 64 tiles of the line. The blocks of a line are consecutive.
	block uint64
	bit   int
}

// getLines returns the position in the row, and that in the column.
func (p gridPoint) getLines() [2]linePosition {
	const multiplier = 0x9e3779b97f4a7c15
	line := p.plane * multiplier
	return [2]linePosition{
		{(line+2*p.row)*multiplier + p.column/64, int(p.column % 64)},
		{(line+2*p.column+1)*multiplier + p.row/64, int(p.row % 64)},
	}
}

// lineSet has a bit for each tile that was read in this period or the one before.
type lineSet struct {
	period            int64
	current, previous map[uint64]uint64
}

func (s *lineSet) advanceTo(period int64) {
	if s.current == nil || period > s.period+1 {
		s.period, s.current, s.previous = period, map[uint64]uint64{}, map[uint64]uint64{}
	} else if period > s.period {
		clear(s.previous)
		s.period, s.current, s.previous = period, s.previous, s.current
	}
}

func (s *lineSet) addTile(position linePosition) {
	if len(s.current) < maxLineBlockCount {
		s.current[position.block] |= 1 << position.bit
	}
}

func (s *lineSet) getBlock(block uint64) uint64 { return s.current[block] | s.previous[block] }

// addGroups adds the tiles of burst that have a neighbor in their line. It ignores the order of the
// blocks, so that the simulation stays reproducible.
func (s *lineSet) addGroups(burst *lineSet, blocks map[uint64]uint64) {
	if len(s.current) >= maxLineBlockCount {
		return
	}
	for block, tiles := range blocks {
		all := burst.getBlock(block)
		neighbors := all<<1 | all>>1 | burst.getBlock(block-1)>>63 | burst.getBlock(block+1)<<63
		if tiles&neighbors != 0 {
			s.current[block] |= tiles & neighbors
		}
	}
}

// measureRuns returns the numbers of adjacent tiles in the row and the column of point, which count as
// including it, up to 64 on each side. getBlock returns the tiles.
func measureRuns(point gridPoint, getBlock func(block uint64) uint64) (width, height int) {
	var runs [2]int
	for index, position := range point.getLines() {
		own := getBlock(position.block)
		after := own>>position.bit | getBlock(position.block+1)<<(64-position.bit)
		before := own<<(64-position.bit) | getBlock(position.block-1)>>position.bit
		runs[index] = bits.TrailingZeros64(^(after | 1)) + bits.LeadingZeros64(^before)
	}
	return runs[0], runs[1]
}

// isViewport reports whether runs of these lengths form a rectangle that is no band of a scan.
func isViewport(width, height int) bool {
	return min(width, height) >= minPatchLength && max(width, height) < minScanLength && width*height >= minViewportTileCount
}

func (s *lineSet) countAround(position linePosition) int {
	return bits.OnesCount64(s.getBlock(position.block-1)) + bits.OnesCount64(s.getBlock(position.block)) + bits.OnesCount64(s.getBlock(position.block+1))
}

type trackerPartition struct {
	mutex                sync.Mutex
	burst, groups, trail lineSet
}

func (p *trackerPartition) advanceTo(now time.Duration) {
	p.groups.advanceTo(int64(now / groupPeriod))
	p.trail.advanceTo(int64(now / trailPeriod))
	period := int64(now / burstPeriod)
	if age := period - p.burst.period; age > 0 && age <= int64(2*groupPeriod/burstPeriod) {
		p.groups.addGroups(&p.burst, p.burst.previous)
		if age > 1 {
			p.groups.addGroups(&p.burst, p.burst.current)
		}
	}
	p.burst.advanceTo(period)
}

// isInViewportOnScan reports whether point is where a scan's row or column crosses a viewport. A
// neighbor is then in the viewport alone.
func (p *trackerPartition) isInViewportOnScan(point gridPoint, isRow bool) bool {
	for _, step := range [...]uint64{1, math.MaxUint64} {
		neighbor := point
		if isRow {
			neighbor.row += step
		} else {
			neighbor.column += step
		}
		if isViewport(measureRuns(neighbor, p.burst.getBlock)) {
			return true
		}
	}
	return false
}

func (p *trackerPartition) classifyPoint(point gridPoint) readShape {
	width, height := measureRuns(point, p.burst.getBlock)
	if max(width, height) >= minPatchLength {
		return p.classifyRuns(point, width, height)
	}
	// The rest of its viewport may have arrived in an earlier burst.
	width, height = measureRuns(point, func(block uint64) uint64 { return p.burst.getBlock(block) | p.groups.getBlock(block) })
	if max(width, height) < minLatePatchLength {
		return shapeSample
	}
	if shape := p.classifyRuns(point, width, height); shape != shapeScan {
		return shape
	}
	return shapeSample
}

func (p *trackerPartition) classifyRuns(point gridPoint, width, height int) readShape {
	lines := point.getLines()
	switch {
	case isViewport(width, height), max(width, height) >= minScanLength && p.isInViewportOnScan(point, width > height):
		return shapeViewport
	case max(width, height) >= minScanLength, max(p.trail.countAround(lines[0]), p.trail.countAround(lines[1])) >= minScanTrailCount:
		return shapeScan
	default:
		return shapePatch
	}
}

// shapeTracker remembers the recent reads of a node's shards. The zero value is ready for use.
type shapeTracker struct {
	partitions [trackerPartitionCount]trackerPartition
	// activeUntil is activePeriod after the last miss.
	activeUntil atomic.Int64
}

// lockPartition returns the partition of point, locked and current.
func (t *shapeTracker) lockPartition(point gridPoint, now time.Duration) *trackerPartition {
	partition := &t.partitions[point.plane%trackerPartitionCount]
	partition.mutex.Lock()
	partition.advanceTo(now)
	return partition
}

// recordReads is idempotent.
func (t *shapeTracker) recordReads(account uint32, reads []TileRead, now time.Duration) {
	if len(reads) > maxViewportBatchSize {
		return
	}
	for index := range reads {
		point := newGridPoint(account, reads[index].Key)
		partition := t.lockPartition(point, now)
		for _, position := range point.getLines() {
			partition.burst.addTile(position)
			partition.trail.addTile(position)
		}
		partition.mutex.Unlock()
	}
}

func (t *shapeTracker) classifyTile(account uint32, key tile.RoutingKey, now time.Duration) readShape {
	point := newGridPoint(account, key)
	partition := t.lockPartition(point, now)
	defer partition.mutex.Unlock()
	return partition.classifyPoint(point)
}

// classifyReads returns the median shape of the first, middle and last of reads, which are recorded. One sample
// of a batch may lie in a viewport by chance, and must not put all the others ahead of viewers.
func (t *shapeTracker) classifyReads(account uint32, reads []TileRead, now time.Duration) readShape {
	if len(reads) > maxViewportBatchSize {
		return shapeScan
	}
	classify := func(index int) readShape { return t.classifyTile(account, reads[index].Key, now) }
	if len(reads) == 1 {
		return classify(0)
	}
	first, last := classify(0), classify(len(reads)-1)
	if first == last || len(reads) == 2 {
		return max(first, last)
	}
	return min(max(classify(len(reads)/2), min(first, last)), max(first, last))
}
