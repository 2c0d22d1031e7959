package stripe

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// See journal/decisions/read-ahead.md for the measurements behind these values.
const (
	// A miss is nearby if an extent within nearbyDistance was requested within nearbyAge.
	nearbyDistance = 384 << 10
	// A miss continues a run if it is at most runDistance after an extent younger than runAge.
	runDistance = 128 << 10
	// A run is sequential from sequentialRunLength.
	sequentialRunLength = 1 << 20

	// The rest of a longer miss's blocks is mostly parts of tiles, so without read-ahead it is not cached.
	minUnalignedLength = 1 << 10

	minWindow           = 96 << 10
	maxWindow           = 256 << 10
	maxSequentialWindow = 1 << 20
	// After epochLength reads, the window grows if at least growUsePercent of their read-ahead
	// was used, and shrinks if less than shrinkUsePercent was.
	epochLength      = 24
	growUsePercent   = 42
	shrinkUsePercent = 32
)

var (
	nearbyAge = missTime{2 * time.Second, 256}
	runAge    = missTime{10 * time.Second, 1024}
	// followerAge is short, so that random misses do not turn read-ahead on by chance.
	followerAge = missTime{2 * time.Second, 64}
)

// missTime is a time or an age, both on the clock and in misses of the cache. At thousands of
// random misses a second, every miss has a neighbor that is recent by the clock alone.
type missTime struct {
	clock     time.Duration
	missCount int64
}

// isWithin reports whether t is less than age before now, by both measures.
func (t missTime) isWithin(age, now missTime) bool {
	return now.clock-t.clock < age.clock && now.missCount-t.missCount < age.missCount
}

// patternPolicy has the limits of one accessPattern.
type patternPolicy struct {
	maxWindow int
	// Read-ahead is turned off if less than offUsePercent of it is used. It is turned on if
	// onFollowedPercent of the reads are followed by a miss within minWindow.
	offUsePercent, onFollowedPercent int
}

// The isolated pattern is strict, because it has all random samples, and because a viewport
// without its read-ahead still gets that of the nearby pattern, for one more seek.
var patternPolicies = [patternCount]patternPolicy{
	patternIsolated:   {maxWindow: maxWindow, offUsePercent: 22, onFollowedPercent: 65},
	patternNearby:     {maxWindow: maxWindow, offUsePercent: 8, onFollowedPercent: 30},
	patternSequential: {maxWindow: maxSequentialWindow, offUsePercent: 8, onFollowedPercent: 30},
}

// accessPattern classifies a miss by the recent reads around it.
type accessPattern int

const (
	patternIsolated accessPattern = iota
	patternNearby
	patternSequential
	patternCount
)

// readAhead has one controller for each access pattern, for samples, other single tiles and batches apart,
// so that the clients that use no read-ahead do not turn it off for those that do.
type readAhead struct {
	sample, single, batch [patternCount]windowController
	totalBytes            atomic.Int64
	missCount             atomic.Int64
}

func newReadAhead() *readAhead {
	result := &readAhead{}
	for pattern, policy := range patternPolicies {
		result.single[pattern].patternPolicy, result.batch[pattern].patternPolicy = policy, policy
		result.sample[pattern].patternPolicy = policy
		result.single[pattern].window = policy.maxWindow / 2
	}
	result.sample[patternSequential].window = maxSequentialWindow / 2
	result.batch[patternSequential].window = maxSequentialWindow / 2
	return result
}

// readPlan is how a miss is read.
type readPlan struct {
	window       span
	runStart     int
	controller   *windowController
	hasReadAhead bool
}

// planRead returns the plan for a miss on the required span of chunk. The caller holds the lock
// of extents.
func (r *readAhead) planRead(extents extentList, chunk, required span, shape readShape, isBatch bool, now missTime) readPlan {
	plan := readPlan{window: required, runStart: required.start}
	pattern := patternIsolated
	for _, e := range extents[extents.findIndex(required.start-nearbyDistance):] {
		if e.start > required.end+nearbyDistance {
			break
		}
		if e.createdAt.isWithin(nearbyAge, now) {
			pattern = patternNearby
			if e.awaitingFollower != nil && e.createdAt.isWithin(followerAge, now) && e.start >= chunk.start && e.end <= chunk.end &&
				max(required.start-e.end, e.start-required.end) < minWindow {
				e.awaitingFollower.followedCount.Add(1)
				e.awaitingFollower = nil
			}
		}
		if e.createdAt.isWithin(runAge, now) && e.start <= required.start && required.start-e.end <= runDistance {
			plan.runStart = min(plan.runStart, e.runStart)
		}
	}
	if required.start-plan.runStart >= sequentialRunLength {
		pattern = patternSequential
	}
	switch {
	case isBatch:
		plan.controller = &r.batch[pattern]
	case shape == shapeSample:
		plan.controller = &r.sample[pattern]
	default:
		plan.controller = &r.single[pattern]
	}
	if window := plan.controller.chooseWindow(); window > 0 {
		plan.hasReadAhead = true
		plan.window.end += window
		if pattern == patternSequential {
			window = min(window, runDistance)
		}
		plan.window.start -= window
	}
	if plan.hasReadAhead || required.getLength() < minUnalignedLength {
		plan.window = alignToBlocks(chunk, plan.window)
	}
	return plan
}

// alignToBlocks limits window to chunk, and extends it to the disk blocks that a read of it
// transfers anyway.
func alignToBlocks(chunk, window span) span {
	slotStart := chunk.start - chunkstore.HeaderSize
	return span{
		start: max(chunk.start, window.start-(window.start-slotStart)%device.BlockSize),
		end:   min(chunk.end, slotStart+device.RoundUp(window.end-slotStart)),
	}
}

// trackExtent prepares a new extent to give feedback to the controller of plan.
func (r *readAhead) trackExtent(e *extent, plan readPlan, required span) {
	if !plan.hasReadAhead {
		e.awaitingFollower = plan.controller
		return
	}
	required = span{max(required.start, e.start), min(required.end, e.end)}
	if required == e.span {
		return
	}
	e.usage = &readAheadUsage{
		missCount: &r.missCount, expiry: e.createdAt.missCount + runAge.missCount,
		controller: plan.controller, aheadBytes: e.getLength() - required.getLength(),
		usedBlocks: make([]atomic.Uint64, e.getLength()/device.BlockSize/64+1),
	}
	e.usage.markBlocks(required.start-e.start, required.end-e.start)
	r.totalBytes.Add(int64(e.usage.aheadBytes))
}

// windowController adapts the bytes that are read on each side of a miss.
type windowController struct {
	patternPolicy
	// usedBytes is the read-ahead that was used. It and aheadBytes halve with each epoch.
	usedBytes atomic.Int64
	// followedCount is the number of reads without read-ahead that a nearby miss has followed.
	followedCount atomic.Int64

	mutex sync.Mutex
	// window is 0 while read-ahead is off.
	window                int
	readCount, aheadBytes int
}

func (c *windowController) chooseWindow() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.window > 0 {
		return c.window
	}
	if c.readCount++; c.readCount >= epochLength {
		if 100*int(c.followedCount.Swap(0)) >= c.onFollowedPercent*c.readCount {
			c.window = minWindow
		}
		c.readCount, c.aheadBytes = 0, 0
		c.usedBytes.Store(0)
	}
	return c.window
}

// recordReadAhead counts a read when it completes. Counted at its start, read-ahead would seem
// unused while disk queues grow, and turning it off would lengthen them further.
func (c *windowController) recordReadAhead(aheadBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.window == 0 {
		return
	}
	c.aheadBytes += aheadBytes
	if c.readCount++; c.readCount < epochLength {
		return
	}
	usedBytes := c.usedBytes.Load()
	switch usePercent := 100 * int(usedBytes) / c.aheadBytes; {
	case usePercent >= growUsePercent:
		c.window = min(c.window*5/4, c.maxWindow)
	case usePercent < c.offUsePercent:
		c.window = 0
		c.followedCount.Store(0)
	case usePercent < shrinkUsePercent:
		c.window = max(c.window*7/8, minWindow)
	}
	c.readCount, c.aheadBytes = 0, c.aheadBytes/2
	c.usedBytes.Add(-usedBytes / 2)
}

// readAheadUsage credits the first use of each block of an extent to its controller.
type readAheadUsage struct {
	controller *windowController
	aheadBytes int
	usedBlocks []atomic.Uint64
	// A use counts until missCount reaches expiry, because random reads use every block in the end.
	missCount *atomic.Int64
	expiry    int64
}

func (u *readAheadUsage) recordUse(start, end int) {
	if u.missCount.Load() >= u.expiry {
		return
	}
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
