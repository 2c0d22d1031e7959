package router

import "time"

const (
	// A call is late after lateFactor times the median of its kind, within these limits. With a fixed limit, an
	// overload would make every leader look unreachable, and so add pings, relays and queries.
	minAdaptiveTimeout = 50 * time.Millisecond
	maxAdaptiveTimeout = 350 * time.Millisecond
	lateFactor         = 8
	// Each call moves the timeout by one part in timeoutStepDivisor, so those of a few stalled nodes hardly do.
	timeoutStepDivisor = 8
	// timeoutLifetime without a call resets the timeout.
	timeoutLifetime = 5 * time.Second
)

// adaptiveTimeout follows the median time of one kind of answered calls.
type adaptiveTimeout struct {
	timeout, expiresAt time.Duration
}

func (a *adaptiveTimeout) addCall(duration, now time.Duration) {
	if a.timeout = a.getTimeout(now); lateFactor*duration > a.timeout {
		a.timeout = min(a.timeout+a.timeout/timeoutStepDivisor, maxAdaptiveTimeout)
	} else {
		a.timeout = max(a.timeout-a.timeout/timeoutStepDivisor, minAdaptiveTimeout)
	}
	a.expiresAt = now + timeoutLifetime
}

func (a *adaptiveTimeout) getTimeout(now time.Duration) time.Duration {
	if now >= a.expiresAt {
		return minAdaptiveTimeout
	}
	return a.timeout
}
