package rounds

import "time"

// burstTime is the cost of the rounds that a Limiter admits without a pause.
const burstTime = 3 * Period

// Limiter is a leaky bucket of rounds, whose costs are durations. Its zero value is ready, and it needs its owner's lock.
type Limiter struct{ drainedAt time.Duration }

// GetDelay returns the time from now until a round is within the limit. It is at most maxDelay after the last AddRound.
func (l *Limiter) GetDelay(now time.Duration) time.Duration { return max(l.drainedAt-burstTime-now, 0) }

// maxDelay slightly exceeds LongPeriod, so that the next long round takes along what waits.
const maxDelay = LongPeriod + 2*time.Millisecond

// AddRound charges a round that starts at now, also if it was not within the limit.
func (l *Limiter) AddRound(now, cost time.Duration) {
	l.drainedAt = min(max(l.drainedAt, now)+cost, now+burstTime+maxDelay)
}
