package stripe

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
)

// See journal/read-ahead.md for the measurements behind these values.
const (
	// A miss is nearby if an extent within nearbyDistance was requested within nearbyAge.
	nearbyDistance = 384 << 10
	nearbyAge      = 2 * time.Second
	// A miss continues a run if it is at most runDistance after an extent younger than runAge.
	runDistance = 128 << 10
	runAge      = 10 * time.Second
	// A run is sequential from sequentialRunLength, and is read at scan priority from scanRunLength.
	sequentialRunLength = 1 << 20
	scanRunLength       = 4 << 20

	minWindow           = 32 << 10
	maxWindow           = 256 << 10
	maxSequentialWindow = 1 << 20
	// While read-ahead is off, one miss in probeInterval still gets minWindow, to measure its use.
	probeInterval = 32
	// After epochLength reads with read-ahead, the window grows if at least growUsePercent of their
	// read-ahead was used, and shrinks if less than shrinkUsePercent was.
	epochLength      = 24
	growUsePercent   = 42
	shrinkUsePercent = 32
)

// accessPattern classifies a miss by the recent reads around it.
type accessPattern int

const (
	patternIsolated accessPattern = iota
	patternNearby
	patternSequential
	patternCount
)

// readAhead has one controller for each access pattern, for single tiles and for batches apart,
// so that the clients that use no read-ahead do not turn it off for those that do.
type readAhead struct {
	single, batch [patternCount]windowController
	totalBytes    atomic.Int64
}

func newReadAhead() *readAhead {
	result := &readAhead{}
	for pattern, limit := range [patternCount]int{maxWindow, maxWindow, maxSequentialWindow} {
		result.single[pattern].limit, result.batch[pattern].limit = limit, limit
		result.single[pattern].window = limit / 2
	}
	result.batch[patternSequential].window = maxSequentialWindow / 2
	return result
}

// readPlan is how a miss is read.
type readPlan struct {
	window   span
	runStart int
	priority chunkstore.Priority
	// controller is nil if the window has no read-ahead.
	controller *windowController
}

// planRead returns the window, not yet limited to its chunk, for a miss on the required span.
func (r *readAhead) planRead(extents extentList, required span, isBatch bool, now time.Duration) readPlan {
	plan := readPlan{window: required, runStart: required.start, priority: chunkstore.PriorityInteractive}
	pattern := patternIsolated
	for _, e := range extents[extents.findIndex(required.start-nearbyDistance):] {
		if e.start > required.end+nearbyDistance {
			break
		}
		if now-e.createdAt < nearbyAge {
			pattern = patternNearby
		}
		if now-e.createdAt < runAge && e.start <= required.start && required.start-e.end <= runDistance {
			plan.runStart = min(plan.runStart, e.runStart)
		}
	}
	runLength := required.start - plan.runStart
	if runLength >= sequentialRunLength {
		pattern = patternSequential
	}
	if runLength >= scanRunLength {
		plan.priority = chunkstore.PriorityScan
	}
	controller := &r.single[pattern]
	if isBatch {
		controller = &r.batch[pattern]
	}
	if window := controller.chooseWindow(); window > 0 {
		plan.controller = controller
		plan.window.end += window
		if pattern == patternSequential {
			window = runDistance
		}
		plan.window.start -= window
	}
	return plan
}

// trackUsage returns the usage record of a new extent, or nil if it has no read-ahead.
func (r *readAhead) trackUsage(controller *windowController, whole, required span) *readAheadUsage {
	required = span{max(required.start, whole.start), min(required.end, whole.end)}
	if controller == nil || required == whole {
		return nil
	}
	usage := &readAheadUsage{controller: controller, usedBlocks: make([]atomic.Uint64, whole.getLength()/device.BlockSize/64+1)}
	usage.markBlocks(required.start-whole.start, required.end-whole.start)
	aheadBytes := whole.getLength() - required.getLength()
	r.totalBytes.Add(int64(aheadBytes))
	controller.recordReadAhead(aheadBytes)
	return usage
}

// windowController adapts the bytes that are read on each side of a miss.
type windowController struct {
	limit int
	// usedBytes is the read-ahead, of any epoch, that was first used in this epoch.
	usedBytes atomic.Int64

	mutex sync.Mutex
	// window is 0 while read-ahead is off.
	window                int
	missCount             int
	readCount, aheadBytes int
}

func (c *windowController) chooseWindow() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.missCount++; c.window == 0 && c.missCount%probeInterval == 0 {
		return minWindow
	}
	return c.window
}

func (c *windowController) recordReadAhead(aheadBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.aheadBytes += aheadBytes
	// Probes are rare, so their epoch is shorter.
	if c.readCount++; c.readCount < epochLength && (c.window > 0 || c.readCount < epochLength/4) {
		return
	}
	switch usePercent := 100 * int(c.usedBytes.Swap(0)) / c.aheadBytes; {
	case usePercent >= growUsePercent:
		c.window = min(max(c.window*5/4, 2*minWindow), c.limit)
	case usePercent < shrinkUsePercent/4:
		c.window /= 2
	case usePercent < shrinkUsePercent:
		c.window = c.window * 7 / 8
	}
	if c.window < minWindow {
		c.window = 0
	}
	c.readCount, c.aheadBytes = 0, 0
}

// readAheadUsage credits the first use of each block of an extent to its controller.
type readAheadUsage struct {
	controller *windowController
	usedBlocks []atomic.Uint64
}

func (u *readAheadUsage) recordUse(start, end int) {
	if newCount := u.markBlocks(start, end); newCount > 0 {
		u.controller.usedBytes.Add(int64(newCount * device.BlockSize))
	}
}

// markBlocks marks the blocks from byte start to end, and returns how many were not marked before.
func (u *readAheadUsage) markBlocks(start, end int) (newCount int) {
	for block, endBlock := start/device.BlockSize, device.RoundUp(end)/device.BlockSize; block < endBlock; {
		count := min(endBlock-block, 64-block%64)
		mask := ^uint64(0) >> (64 - count) << (block % 64)
		if word := &u.usedBlocks[block/64]; word.Load()&mask != mask {
			newCount += bits.OnesCount64(mask &^ word.Or(mask))
		}
		block += count
	}
	return newCount
}
