package stripe

import (
	"math/bits"
	"sync"
	"time"

	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
)

// A read is classified by the shape that it forms with the other recent reads of its credential, in
// the grid of its slide's level. The shard's leader sees all of them, whichever gateway, process or
// request carries them. See journal/read-isolation.md.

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
	// A read belongs to the burst for one to two burstPeriod, and to the trail likewise.
	burstPeriod = 128 * time.Millisecond
	trailPeriod = 2 * time.Second

	minPatchLength       = 3
	minViewportTileCount = 20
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

// measureRun returns the number of adjacent tiles that include position, up to 64 on each side.
func (s *lineSet) measureRun(position linePosition) int {
	own := s.getBlock(position.block)
	after := own>>position.bit | s.getBlock(position.block+1)<<(64-position.bit)
	before := own<<(64-position.bit) | s.getBlock(position.block-1)>>position.bit
	return bits.TrailingZeros64(^(after | 1)) + bits.LeadingZeros64(^before)
}

func (s *lineSet) countAround(position linePosition) int {
	return bits.OnesCount64(s.getBlock(position.block-1)) + bits.OnesCount64(s.getBlock(position.block)) + bits.OnesCount64(s.getBlock(position.block+1))
}

type trackerPartition struct {
	mutex        sync.Mutex
	burst, trail lineSet
}

// shapeTracker remembers the recent reads of a node's shards. The zero value is ready for use.
type shapeTracker struct {
	partitions [trackerPartitionCount]trackerPartition
}

// lockPartition returns the partition of point, locked and current.
func (t *shapeTracker) lockPartition(point gridPoint, now time.Duration) *trackerPartition {
	partition := &t.partitions[point.plane%trackerPartitionCount]
	partition.mutex.Lock()
	partition.burst.advanceTo(int64(now / burstPeriod))
	partition.trail.advanceTo(int64(now / trailPeriod))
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
	lines := point.getLines()
	width, height := partition.burst.measureRun(lines[0]), partition.burst.measureRun(lines[1])
	switch length := max(width, height); {
	case length < minPatchLength:
		return shapeSample
	case length >= minScanLength:
		return shapeScan
	case min(width, height) >= minPatchLength && width*height >= minViewportTileCount:
		return shapeViewport
	case max(partition.trail.countAround(lines[0]), partition.trail.countAround(lines[1])) >= minScanTrailCount:
		return shapeScan
	default:
		return shapePatch
	}
}

// classifyReads returns the highest shape of the first, middle and last of reads, which are recorded.
func (t *shapeTracker) classifyReads(account uint32, reads []TileRead, now time.Duration) (shape readShape) {
	if len(reads) > maxViewportBatchSize {
		return shapeScan
	}
	for index := 0; index < len(reads); index += max(1, (len(reads)-1)/2) {
		shape = max(shape, t.classifyTile(account, reads[index].Key, now))
	}
	return shape
}
