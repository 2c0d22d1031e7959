package s3

import (
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// A limit starts once most puts have exceeded targetPutTime in consecutive intervals, while the puts in
	// flight have grown by a quarter. The backlog of a failover shrinks, and that of a closed loop is constant.
	targetPutTime    = 250 * time.Millisecond
	putLimitInterval = 100 * time.Millisecond
	minPutLimit      = 256
	// maxUnlimitedCount puts in flight never start a limit.
	maxUnlimitedCount = 512
	// Growth during minFailoverTime without any success does not count.
	minFailoverTime = 500 * time.Millisecond
	// Only puts raise the limit, so it ends after putLimitIdleTimeout without any.
	putLimitIdleTimeout = 2 * time.Second
	// A refused body of up to maxDiscardedSize costs less to read than a new connection.
	maxDiscardedSize = 256 << 10
)

var errTooManyPuts = newError(http.StatusServiceUnavailable, "SlowDown", "the cluster is overloaded, and the gateway has too many puts in flight")

// putLimiter limits a gateway's puts in flight while the cluster is overloaded. A put that waits until
// the router refuses it costs the node about as much as one that is served. See journal/decisions/overload.md.
type putLimiter struct {
	mutex          sync.Mutex
	inFlightCount  int
	lastFinishedAt time.Duration
	// limit is 0 while there is none.
	limit int

	intervalStart time.Duration
	// Failed puts are not counted, so that an unavailable shard does not limit the others.
	successCount, slowCount int
	// slowInFlightCount is 0, or the least inFlightCount at the ends of the consecutive slow intervals.
	slowInFlightCount int
}

func (l *putLimiter) isFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limit > 0 && l.inFlightCount >= l.limit
}

// startPut follows the receipt of the body, so that slow callers do not count.
func (l *putLimiter) startPut(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inFlightCount == 0 && now-l.lastFinishedAt > putLimitIdleTimeout {
		l.limit, l.slowInFlightCount = 0, 0
	}
	l.inFlightCount++
}

func (l *putLimiter) finishPut(startedAt, now time.Duration, isSuccess bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastFinishedAt = now
	if l.inFlightCount--; !isSuccess {
		return
	}
	if l.successCount++; now-startedAt > targetPutTime {
		l.slowCount++
	}
	elapsed := now - l.intervalStart
	if elapsed < putLimitInterval {
		return
	}
	switch {
	case 2*l.slowCount <= l.successCount:
		l.slowInFlightCount = 0
		l.limit += l.limit / 32
		if l.limit > defaultMaxConnections {
			l.limit = 0
		}
	case l.limit == 0 && elapsed > minFailoverTime:
		l.slowInFlightCount = l.inFlightCount
	case l.limit > 0 || l.slowInFlightCount > 0 && l.inFlightCount > max(l.slowInFlightCount*5/4, maxUnlimitedCount):
		// This many would complete within the target time.
		l.limit = max(int(time.Duration(l.successCount)*targetPutTime/elapsed), minPutLimit)
	case l.slowInFlightCount == 0 || l.inFlightCount < l.slowInFlightCount:
		l.slowInFlightCount = l.inFlightCount
	}
	l.intervalStart, l.successCount, l.slowCount = now, 0, 0
}

// checkPutLimit precedes authentication, which would be a fifth of the cost of a refusal.
func (r *request) checkPutLimit() error {
	if r.Method != http.MethodPut || r.key == "" || !r.server.puts.isFull() {
		return nil
	}
	if size := r.exchange.Request.Header.ContentLength(); size > 0 && size <= maxDiscardedSize && !r.Headers.Has("expect") {
		_, err := io.Copy(io.Discard, r.exchange.RequestBodyStream())
		r.connection.hasUnreadBody.Store(err != nil)
	}
	return errTooManyPuts
}
