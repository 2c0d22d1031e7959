package admission

import (
	"sync/atomic"
	"time"
)

const (
	// MinAbandonedTime is how long a request must have waited unread, before a closed connection means that its caller has given up.
	MinAbandonedTime = 250 * time.Millisecond
	// minAbandonedCount such requests within abandonedInterval start the shedding.
	minAbandonedCount = 32
	abandonedInterval = time.Second
	// maxQueuedTime is below the 100 ms from which a write is late, and costs its leader further calls.
	maxQueuedTime = 80 * time.Millisecond
	// The shedding ends after sheddingTimeout with fewer such requests and refusals. A busy gateway always has a few old requests.
	sheddingTimeout = time.Second
)

// Backlog judges the requests that wait in the kernel for a gateway without spare processor time. A Limiter does not see
// those. Once their callers give up and retry, every request would be served too late, so the old ones are refused.
// The zero value refuses none. See journal/decisions/overload.md.
type Backlog struct {
	intervalEnd, abandonedCount atomic.Int64
	sheddingEnd                 atomic.Int64
}

// AddAbandoned records a request whose caller has left after at least MinAbandonedTime.
func (b *Backlog) AddAbandoned(now time.Duration) {
	if end := b.intervalEnd.Load(); int64(now) >= end && b.intervalEnd.CompareAndSwap(end, int64(now+abandonedInterval)) {
		b.abandonedCount.Store(0)
	}
	if b.abandonedCount.Add(1) >= minAbandonedCount {
		b.sheddingEnd.Store(int64(now + sheddingTimeout))
	}
}

// IsShedding reports whether old requests are refused.
func (b *Backlog) IsShedding(now time.Duration) bool { return int64(now) < b.sheddingEnd.Load() }

// AdmitRequest reports whether a request of limiter is served, which has waited unread for at most maxAge. Only if there
// is a sign of a backlog does it call inspectInput, for the exact wait and whether the caller has closed the connection.
func (b *Backlog) AdmitRequest(limiter *Limiter, now, maxAge time.Duration, inspectInput func() (queuedTime time.Duration, isClosed bool)) bool {
	switch {
	case limiter.IsFull():
		return false
	case b.IsShedding(now):
		limiter.startStrictLimit(now) // The backlog would otherwise move into the cluster.
	case maxAge < MinAbandonedTime && !limiter.HasLimit():
		return true
	}
	queuedTime, isClosed := inspectInput()
	if isClosed && queuedTime >= MinAbandonedTime {
		b.AddAbandoned(now)
		return false
	}
	return b.admitQueued(now, queuedTime) && (!isClosed || !limiter.HasLimit())
}

// admitQueued reports whether a request that has waited unread for queuedTime is served.
func (b *Backlog) admitQueued(now, queuedTime time.Duration) bool {
	if queuedTime <= maxQueuedTime || !b.IsShedding(now) {
		return true
	}
	b.AddAbandoned(now)
	return false
}
