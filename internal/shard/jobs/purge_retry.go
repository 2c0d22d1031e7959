package jobs

import "time"

const (
	// purgeRetryTime is for how long after a failure a purge is started again.
	purgeRetryTime = 20 * time.Second
	// maxPurgeRetryPeriodCount ends a purge whose attempts all fail slowly.
	maxPurgeRetryPeriodCount = 3
)

// purgeRetry decides whether a failed purge is started again.
type purgeRetry struct {
	periodCount           int
	deadline, restartedAt time.Duration
	needsRestart, isFinal bool
}

// recordFailure starts a new retry period if the failed attempt has run for a whole one.
func (r *purgeRetry) recordFailure(now time.Duration) {
	if r.isFinal {
		return
	}
	if r.periodCount == 0 || now-r.restartedAt >= purgeRetryTime && r.periodCount < maxPurgeRetryPeriodCount {
		r.periodCount, r.deadline = r.periodCount+1, now+purgeRetryTime
	}
	r.needsRestart, r.isFinal = now < r.deadline, now >= r.deadline
}

// startAttempt reports whether the poll at now must start another attempt.
func (r *purgeRetry) startAttempt(now time.Duration) bool {
	if !r.needsRestart {
		return false
	}
	r.needsRestart, r.restartedAt = false, now
	return true
}
