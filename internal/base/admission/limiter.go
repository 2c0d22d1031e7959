package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A limit starts once most requests have exceeded targetTime in consecutive intervals, while those in
	// flight have grown by a quarter. The backlog of a failover shrinks, and that of a closed loop is constant.
	targetTime    = 250 * time.Millisecond
	limitInterval = 100 * time.Millisecond
	// maxUnlimitedCount requests in flight never start a limit that way.
	maxUnlimitedCount = 512
	// Growth during minFailoverTime without any success does not count.
	minFailoverTime = 500 * time.Millisecond
	// A limit also starts if minStalledCount requests are in flight, and none has finished for maxFailoverTime. The
	// callers of such a backlog would time out and retry faster than it is served. A host that withholds its
	// processors causes stalls of up to maxShortStallTime, which need minShortStalledCount.
	maxFailoverTime, maxShortStallTime    = 2 * time.Second, 4 * time.Second
	minStalledCount, minShortStalledCount = 256, 2048
	// A limit is strict after such a stall, or once callers give up. Any other is at least minLimit, because a few slow
	// shards would fill a lower one, and the requests of all others would be refused.
	minStrictLimit, minLimit = 32, 256
	// A limit ends after limitTimeout without a sign of overload, so that a later short stall causes no refusal. It
	// also ends after limitIdleTimeout without a request.
	limitTimeout     = time.Second
	limitIdleTimeout = 2 * time.Second
	// maxGrowthFactor bounds the rise of a limit in one interval, unless the successes of that justify more.
	maxGrowthFactor = 8
	// A limit is lasting after lastingTime. A longer queue than targetTime then saves no refusal, and only costs time and memory.
	lastingTime = 2 * time.Second
)

// Limiter limits a gateway's requests of one kind in flight to what completes within targetTime, but only while the
// cluster is overloaded. Its zero value has no limit. See journal/decisions/overload.md.
type Limiter struct {
	// IsCongested, unless nil, must return true for requests to count as slow. It must not block.
	IsCongested func() bool
	// TargetTime, unless 0, replaces targetTime while no limit is strict or lasting.
	TargetTime time.Duration

	isStrict, isLasting atomic.Bool
	// isReached means that the requests in flight have reached the limit in this interval.
	isReached atomic.Bool

	// limit is 0 while there is none.
	limit, inFlightCount atomic.Int64
	// Failed requests are not counted, so that an unavailable shard does not limit the others.
	successCount, slowCount atomic.Int64
	// longestTime is that of the interval's slowest success. Only a limiter with a limit measures it.
	longestTime atomic.Int64
	// intervalStart is the time of a success. finishedAt is that of the last result, or the end of an idle time.
	intervalStart, finishedAt atomic.Int64
	// The requests that have waited in the kernel during the last stall arrive until backlogEnd. They start a limit from maxBacklogCount.
	maxBacklogCount, backlogEnd atomic.Int64

	// overloadedAt is the last time at which the limit was reached or requested, or an interval was slow.
	overloadedAt atomic.Int64

	// mutex orders the changes of limit.
	mutex sync.Mutex
	// slowInFlightCount is 0, or the least inFlightCount at the ends of the consecutive slow intervals.
	slowInFlightCount int64
	// unlimitedAt is the end of the last interval that began without a limit.
	unlimitedAt time.Duration
}

// HasLimit reports whether the cluster is overloaded, or has lately been.
func (l *Limiter) HasLimit() bool { return l.limit.Load() > 0 }

// IsFull reports whether a new request must be refused.
func (l *Limiter) IsFull() bool {
	limit := l.limit.Load()
	return limit > 0 && l.inFlightCount.Load() >= limit
}

// StartRequest follows the receipt of the body, so that slow callers do not count. The request has waited for up to
// queuedTime before the gateway read it. FinishRequest must follow.
func (l *Limiter) StartRequest(now, queuedTime time.Duration) {
	count, finishedAt := l.inFlightCount.Add(1), time.Duration(l.finishedAt.Load())
	if count == 1 && now-finishedAt > time.Millisecond {
		if now-finishedAt > limitIdleTimeout {
			l.resetLimit(0)
		}
		finishedAt = max(finishedAt, now-queuedTime)
		l.finishedAt.Store(int64(finishedAt))
	}
	stallTime := now - finishedAt
	if stallTime > maxFailoverTime && count >= getMinStalledCount(stallTime) || now < time.Duration(l.backlogEnd.Load()) && count >= l.maxBacklogCount.Load() {
		l.startStrictLimit(now)
	} else if limit := l.limit.Load(); limit > 0 && count >= limit {
		l.isReached.Store(true)
		l.overloadedAt.Store(int64(now))
	}
}

func getMinStalledCount(stallTime time.Duration) int64 {
	if stallTime <= maxShortStallTime {
		return minShortStalledCount
	}
	return minStalledCount
}

// startStrictLimit starts the least limit, or prolongs the present one if that is strict.
func (l *Limiter) startStrictLimit(now time.Duration) {
	if l.overloadedAt.Store(int64(now)); !l.isStrict.Load() {
		l.resetLimit(minStrictLimit)
	}
}

func (l *Limiter) getTargetTime() time.Duration {
	if l.TargetTime == 0 || l.isStrict.Load() || l.isLasting.Load() {
		return targetTime
	}
	return l.TargetTime
}

func (l *Limiter) getMinLimit() int64 {
	if l.isStrict.Load() {
		return minStrictLimit
	}
	return minLimit
}

func (l *Limiter) resetLimit(limit int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit.Store(limit)
	l.isStrict.Store(limit > 0)
	l.isLasting.Store(false)
	l.slowInFlightCount = 0
}

// FinishRequest takes the time of StartRequest as startedAt.
func (l *Limiter) FinishRequest(startedAt, now time.Duration, isSuccess bool) {
	if gap := now - time.Duration(l.finishedAt.Load()); gap > time.Millisecond {
		if l.finishedAt.Store(int64(now)); gap > maxFailoverTime {
			l.maxBacklogCount.Store(max(l.inFlightCount.Load()*5/4+1, getMinStalledCount(gap)))
			l.backlogEnd.Store(int64(now + maxFailoverTime))
		}
	}
	l.inFlightCount.Add(-1)
	if !isSuccess {
		if l.HasLimit() && now-time.Duration(l.overloadedAt.Load()) > limitTimeout {
			l.resetLimit(0)
		}
		return
	}
	if l.HasLimit() && int64(now-startedAt) > l.longestTime.Load() {
		l.longestTime.Store(int64(now - startedAt))
	}
	if l.successCount.Add(1); now-startedAt > l.getTargetTime() {
		l.slowCount.Add(1)
	}
	start := l.intervalStart.Load()
	if elapsed := now - time.Duration(start); elapsed >= limitInterval && l.intervalStart.CompareAndSwap(start, int64(now)) {
		l.endInterval(now, elapsed)
	}
}

func (l *Limiter) endInterval(now, elapsed time.Duration) {
	successCount, longestTime := l.successCount.Swap(0), l.longestTime.Swap(0)
	isReached := l.isReached.Swap(false)
	isSlow := 2*l.slowCount.Swap(0) > successCount && (l.IsCongested == nil || l.IsCongested())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit, inFlightCount := l.limit.Load(), l.inFlightCount.Load()
	if limit == 0 {
		l.unlimitedAt = now
	}
	// This many would complete within the target time.
	timelyCount := successCount * int64(l.getTargetTime()) / int64(elapsed)
	switch {
	case !isSlow:
		if l.slowInFlightCount = 0; limit > 0 {
			// Bursts reach a limit with few successes. If those were all prompt, a multiple of them would be timely too.
			growthFactor := int64(1)
			if isReached && longestTime > 0 {
				growthFactor = min(int64(l.getTargetTime())/2/longestTime, maxGrowthFactor)
			}
			limit = max(limit+limit/32, timelyCount, limit*growthFactor)
		}
		if now-time.Duration(l.overloadedAt.Load()) > limitTimeout {
			limit = 0
			l.isStrict.Store(false)
		}
	case limit == 0 && elapsed > minFailoverTime:
		l.slowInFlightCount = inFlightCount
	case limit > 0 || l.slowInFlightCount > 0 && inFlightCount > max(l.slowInFlightCount*5/4, maxUnlimitedCount):
		limit = max(timelyCount, l.getMinLimit())
		l.overloadedAt.Store(int64(now))
	case l.slowInFlightCount == 0 || inFlightCount < l.slowInFlightCount:
		l.slowInFlightCount = inFlightCount
	}
	l.limit.Store(limit)
	l.isLasting.Store(limit > 0 && now-l.unlimitedAt >= lastingTime)
}
