package router

import "time"

const (
	// A ping is late after lateFactor times the median ping, within these limits. With a fixed limit, an overload
	// would make every leader look unreachable, and so add relays and queries.
	minPingTimeout = 50 * time.Millisecond
	maxPingTimeout = 350 * time.Millisecond
	lateFactor     = 8
	// Each ping moves the estimate by one part in pingStepDivisor, so the pings of a few stalled nodes hardly do.
	pingStepDivisor = 8
	// pingTimeLifetime without a ping ends the estimate.
	pingTimeLifetime = 5 * time.Second
)

// pingTimeEstimate follows the median time of a router's answered pings.
type pingTimeEstimate struct {
	timeout, expiresAt time.Duration
}

func (e *pingTimeEstimate) addPing(duration, now time.Duration) {
	if e.timeout = e.getTimeout(now); lateFactor*duration > e.timeout {
		e.timeout = min(e.timeout+e.timeout/pingStepDivisor, maxPingTimeout)
	} else {
		e.timeout = max(e.timeout-e.timeout/pingStepDivisor, minPingTimeout)
	}
	e.expiresAt = now + pingTimeLifetime
}

// getTimeout returns how long a request waits for its leader's ping before the other replicas are asked.
func (e *pingTimeEstimate) getTimeout(now time.Duration) time.Duration {
	if now >= e.expiresAt {
		return minPingTimeout
	}
	return e.timeout
}
