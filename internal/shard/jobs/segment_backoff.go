package jobs

import (
	"errors"
	"time"

	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/stripe"
)

// Repairs and compactions take the most urgent segments first. A segment on which they keep failing would so
// exclude all others, and therefore yields for a time that doubles with each failure.

const maxSegmentBackoff = 5 * time.Minute

// segmentBackoff is the result of the failures of one segment.
type segmentBackoff struct {
	delay, retryAt time.Duration
	// unreadableUntil outlasts the first backoffs, which end before the other unreadable shared segments have been tried.
	unreadableUntil time.Duration
	// delaysCompaction is false if only the destinations of a repair have failed. A compaction frees the space that they lack.
	delaysCompaction bool
}

// recordFailure extends the backoff of a segment. The caller does not hold the runner's lock.
func (c *chunkTracker) recordFailure(id chunkstore.SegmentID) { c.extendBackoff(id, true) }

// recordRepairFailure is recordFailure for a repair that has returned err.
func (c *chunkTracker) recordRepairFailure(id chunkstore.SegmentID, err error) {
	c.extendBackoff(id, !errors.Is(err, stripe.ErrTooFewNodes))
}

func (c *chunkTracker) extendBackoff(id chunkstore.SegmentID, delaysCompaction bool) {
	c.runner.lock()
	defer c.runner.unlock()
	if holder, _ := c.state.FindSegment(id); holder == nil {
		return
	}
	backoff, now := c.backoffs[id], c.term.Now()
	if now >= backoff.retryAt {
		backoff.delay = min(max(2*backoff.delay, jobRetryDelay), maxSegmentBackoff)
		backoff.retryAt, backoff.delaysCompaction = now+backoff.delay, false
	}
	backoff.delaysCompaction = backoff.delaysCompaction || delaysCompaction
	c.backoffs[id] = backoff
}

// recordReadFailure is recordFailure for a compaction that cannot read the segment.
func (c *chunkTracker) recordReadFailure(id chunkstore.SegmentID) {
	c.recordFailure(id)
	c.runner.lock()
	defer c.runner.unlock()
	if backoff, isFound := c.backoffs[id]; isFound {
		backoff.unreadableUntil = backoff.retryAt + evacuationTimeout
		c.backoffs[id] = backoff
	}
}

// isUnreadable reports a recent recordReadFailure. The caller holds the runner's lock.
func (c *chunkTracker) isUnreadable(id chunkstore.SegmentID) bool {
	return c.term.Now() < c.backoffs[id].unreadableUntil
}

// getBackoff returns the time for which a segment still yields to others. The caller holds the runner's lock.
func (c *chunkTracker) getBackoff(id chunkstore.SegmentID) time.Duration {
	return max(c.backoffs[id].retryAt-c.term.Now(), 0)
}

// isCompactionDelayed reports whether a compaction must skip the segment. The caller holds the runner's lock.
func (c *chunkTracker) isCompactionDelayed(id chunkstore.SegmentID) bool {
	return c.backoffs[id].delaysCompaction && c.getBackoff(id) > 0
}
