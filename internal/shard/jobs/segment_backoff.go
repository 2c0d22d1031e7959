package jobs

import (
	"time"

	"stripeseal/internal/chunkstore"
)

// Repairs and compactions take the most urgent segments first. A segment on which they keep failing would so
// exclude all others, and therefore yields for a time that doubles with each failure.

const maxSegmentBackoff = 5 * time.Minute

// segmentBackoff is the result of the failures of one segment.
type segmentBackoff struct{ delay, retryAt time.Duration }

// recordFailure extends the backoff of a segment. The caller does not hold the runner's lock.
func (c *chunkTracker) recordFailure(id chunkstore.SegmentID) {
	c.runner.lock()
	defer c.runner.unlock()
	if c.state.FindSegment(id) == nil {
		return
	}
	previous, now := c.backoffs[id], c.term.Now()
	if now < previous.retryAt {
		return
	}
	delay := min(max(2*previous.delay, jobRetryDelay), maxSegmentBackoff)
	c.backoffs[id] = segmentBackoff{delay: delay, retryAt: now + delay}
}

// getBackoff returns the time for which a segment still yields to others. The caller holds the runner's lock.
func (c *chunkTracker) getBackoff(id chunkstore.SegmentID) time.Duration {
	return max(c.backoffs[id].retryAt-c.term.Now(), 0)
}
