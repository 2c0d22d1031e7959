package jobs

import (
	"time"

	"stripeseal/internal/storage/chunkstore"
)

// Repairs and compactions take the most urgent segments first. A segment on which they keep failing would so
// exclude all others, and therefore yields for a time that doubles with each failure.

const maxSegmentBackoff = 5 * time.Minute

// segmentBackoff is the result of the failures of one segment.
type segmentBackoff struct {
	delay, retryAt time.Duration
	// unreadableUntil outlasts the first backoffs, which end before the other unreadable shared segments have been tried.
	unreadableUntil time.Duration
}

// recordFailure extends the backoff of a segment. The caller does not hold the runner's lock.
func (c *chunkTracker) recordFailure(id chunkstore.SegmentID) {
	c.runner.lock()
	defer c.runner.unlock()
	if holder, _ := c.state.FindSegment(id); holder == nil {
		return
	}
	previous, now := c.backoffs[id], c.term.Now()
	if now < previous.retryAt {
		return
	}
	delay := min(max(2*previous.delay, jobRetryDelay), maxSegmentBackoff)
	c.backoffs[id] = segmentBackoff{delay: delay, retryAt: now + delay, unreadableUntil: previous.unreadableUntil}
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
