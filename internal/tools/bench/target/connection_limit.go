package target

import (
	"sync/atomic"
	"time"
)

const (
	initialTLSConnections = 16
	// handshakeInterval is the least time between two additions to the pool of an endpoint.
	handshakeInterval = 10 * time.Millisecond
)

// connectionLimit bounds the rate at which an endpoint's pool of TLS connections grows. Without it, each request
// of an open loop that finds no idle connection starts a handshake, whose CPU time delays the requests after it.
type connectionLimit struct {
	// idle has one element for each connection that is not in use.
	idle       chan struct{}
	growth     <-chan time.Time
	addedCount atomic.Int64
}

func newConnectionLimit(growth <-chan time.Time) *connectionLimit {
	limit := &connectionLimit{idle: make(chan struct{}, maxConnections), growth: growth}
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
	select {
	case <-l.idle:
	case <-l.growth:
		if initialTLSConnections+l.addedCount.Add(1) > maxConnections {
			<-l.idle
		}
	}
}

func (l *connectionLimit) release() {
	l.idle <- struct{}{}
}
