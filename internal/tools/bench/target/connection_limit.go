package target

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	initialTLSConnections = 16
	// handshakeInterval is the least time between two additions to the pool of an endpoint.
	handshakeInterval = 10 * time.Millisecond
	// maxSchedulingDelay is the wait for a processor above which the generator itself delays its requests.
	maxSchedulingDelay = 500 * time.Microsecond
)

// connectionLimit bounds the rate at which an endpoint's pool of TLS connections grows. Without it, each request
// of an open loop that finds no idle connection starts a handshake, whose CPU time delays the requests after it.
// A pool does not grow while the generator is short of processor time, since handshakes would then sustain that shortage.
type connectionLimit struct {
	// idle has one element for each connection that is not in use.
	idle       chan struct{}
	growth     <-chan time.Time
	addedCount atomic.Int64
	// measureDelay returns the time for which a runnable goroutine waits.
	measureDelay func() time.Duration
}

func newConnectionLimit(growth <-chan time.Time) *connectionLimit {
	limit := &connectionLimit{idle: make(chan struct{}, maxConnections), growth: growth, measureDelay: measureSchedulingDelay}
	for range initialTLSConnections {
		limit.release()
	}
	return limit
}

// acquire waits until a connection is idle or one may be added.
func (l *connectionLimit) acquire() {
	select {
	case <-l.idle:
		return
	default:
	}
	for {
		select {
		case <-l.idle:
			return
		case <-l.growth:
		}
		if l.measureDelay() <= maxSchedulingDelay {
			break
		}
	}
	if initialTLSConnections+l.addedCount.Add(1) > maxConnections {
		<-l.idle
	}
}

func measureSchedulingDelay() time.Duration {
	start := time.Now()
	runtime.Gosched()
	return time.Since(start)
}

func (l *connectionLimit) release() {
	l.idle <- struct{}{}
}
