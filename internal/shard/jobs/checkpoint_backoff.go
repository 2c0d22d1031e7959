package jobs

import "time"

// maxRefusedRunDelay bounds the time between two attempts, because the map does not show the space of file systems.
const maxRefusedRunDelay = 5 * time.Minute

// refusedRun is the last run that has stored some parts and then found the disks full, as after a loss of capacity.
// Its zero value delays nothing.
type refusedRun struct {
	retryAt, delay time.Duration
	fillPercent    int
	baseBytes      int64
}

// recordRefusal takes the cluster's fill level and the size of a base at the start of the run.
func (r *refusedRun) recordRefusal(now time.Duration, fillPercent int, size checkpointSize) {
	delay := r.delay
	// A run that more space has started before retryAt does not extend the delay.
	if now >= r.retryAt {
		delay = min(4*max(delay, checkpointRetryDelay/2), maxRefusedRunDelay)
	}
	*r = refusedRun{retryAt: now + delay, delay: delay, fillPercent: fillPercent, baseBytes: size.baseBytes}
}

// isWaitingForSpace reports whether a run has found the disks full, and none has succeeded since. The caller holds the
// runner's lock.
func (c *Checkpointer) isWaitingForSpace() bool { return c.refused.delay > 0 }

// delaysRun reports whether another run would probably waste its parts too.
func (r *refusedRun) delaysRun(now time.Duration, fillPercent int, size checkpointSize) bool {
	return now < r.retryAt && fillPercent >= r.fillPercent && size.getMaxBaseBytes() >= r.baseBytes
}
