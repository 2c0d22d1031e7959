package clock

import "stripeseal/internal/base/sched"

// A time daemon that slews toward a wrong time also speeds up the monotonic clock. The verified time follows that by
// at most one part in slewDivisor, which is enough to correct any oscillator.
const slewDivisor = 2000

// removeSlew returns v without what the monotonic clock has gained beyond that limit since v was stored. v may be nil.
func (v *verifiedOffset) removeSlew(scheduler sched.Scheduler) *verifiedOffset {
	if v == nil {
		return nil
	}
	// The raw interval encloses the other one, so a delay between two readings is no gain.
	elapsed := scheduler.Now() - v.storedAt
	rawElapsed := scheduler.RawNow() - v.rawStoredAt
	return &verifiedOffset{epoch: v.epoch, isProvisional: v.isProvisional, offset: v.offset - max(elapsed-rawElapsed-rawElapsed/slewDivisor, 0)}
}

// storeVerified publishes next, which is nil or not yet shared. It requires the mutex.
func (c *Clock) storeVerified(next *verifiedOffset) {
	if next != nil {
		next.rawStoredAt = c.config.Scheduler.RawNow()
		next.storedAt = c.config.Scheduler.Now()
	}
	c.verified.Store(next)
}
