package admission

import "time"

// Source is one kind of latency measurement.
type Source int

const (
	// WriteCommit is the time from the proposal of a small client write to its apply.
	WriteCommit Source = iota
	// QuorumRoundTrip is a confirmation of leadership. It passes the processors, links and
	// connections that a put passes, and exists also on a node that leads no put.
	QuorumRoundTrip
	// GatewayWrite is one attempt of a small write, at its gateway. It shows the delay that this node's work
	// causes on nodes with which it shares no shard.
	GatewayWrite
	sourceCount
)

// toleratedDelays is how much longer than the fastest one a measurement may take before it is late.
// A commit also waits for the journal's commit window and a sync.
var toleratedDelays = [sourceCount]time.Duration{WriteCommit: 10 * time.Millisecond, QuorumRoundTrip: 5 * time.Millisecond, GatewayWrite: 12 * time.Millisecond}

const (
	minFactor = 0.25
	maxFactor = 16
	// minTemporaryFactor replaces minFactor for the first maxTemporaryTime below 1. Congestion that outlasts
	// that has another cause, and must not hold up repair.
	minTemporaryFactor = 1.0 / 16
	maxTemporaryTime   = time.Minute
	// recoveryGain is the step of a factor below 1.
	recoveryGain = 1.25
	// controlInterval is the time between two changes of the factor.
	controlInterval = 250 * time.Millisecond
	// lateShareDivisor is the inverse of the share of late measurements that lowers the factor.
	lateShareDivisor = 200
	// stallDelay in one of stallShareDivisor measurements means that a link or a processor is saturated, where
	// queues would grow until requests stall for seconds. Only that lowers the factor below 1.
	stallDelay        = 50 * time.Millisecond
	stallShareDivisor = 10
	// baselineTime is the age from which the fastest measurement is forgotten.
	baselineTime = 10 * time.Second
)

// controller raises a factor additively while latencies stay near their minimum, and halves it when
// they do not.
type controller struct {
	factor    float64
	baselines [sourceCount]baseline
	// uncongestedAt is when the factor was last 1 or more.
	uncongestedAt time.Duration
	// The counts are those of the interval that ends at intervalEnd.
	intervalEnd                        time.Duration
	sampleCount, lateCount, stallCount int
}

// baseline is the least latency of the current and the previous period.
type baseline struct {
	current, previous, periodEnd time.Duration
}

func (b *baseline) update(latency, now time.Duration) time.Duration {
	if now >= b.periodEnd {
		b.previous = b.current
		if b.periodEnd == 0 {
			b.previous = latency
		}
		b.current, b.periodEnd = latency, now+baselineTime
	}
	b.current = min(b.current, latency)
	return min(b.current, b.previous)
}

// getFactor returns 1 if nothing has been measured lately.
func (c *controller) getFactor(now time.Duration) float64 {
	if now > c.intervalEnd+slowStartTime {
		return 1
	}
	return c.factor
}

func (c *controller) recordLatency(source Source, latency, now time.Duration) {
	c.factor = c.getFactor(now)
	delay := latency - c.baselines[source].update(latency, now)
	c.sampleCount++
	if delay > toleratedDelays[source] {
		c.lateCount++
	}
	if delay > stallDelay {
		c.stallCount++
	}
	if now < c.intervalEnd {
		return
	}
	if c.factor >= 1 {
		c.uncongestedAt = now
	}
	isStalled := c.stallCount*stallShareDivisor > c.sampleCount
	switch {
	case isStalled && now-c.uncongestedAt < maxTemporaryTime:
		c.factor = max(c.factor/2, minTemporaryFactor)
	case isStalled:
		c.factor = max(c.factor/2, minFactor)
	case c.factor < 1:
		c.factor = min(c.factor*recoveryGain, 1)
	case c.lateCount*lateShareDivisor > c.sampleCount:
		c.factor = max(c.factor/2, 1)
	default:
		c.factor = min(c.factor+1, maxFactor)
	}
	c.intervalEnd = now + controlInterval
	c.sampleCount, c.lateCount, c.stallCount = 0, 0, 0
}
