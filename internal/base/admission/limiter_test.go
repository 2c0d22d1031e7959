package admission

import (
	"fmt"
	"testing"
	"time"
)

func checkCondition(t *testing.T, description string, actual, expected bool) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: %v, expected %v", description, actual, expected)
	}
}

// requestQueue is a cluster that serves a gateway's requests in arrival order, one millisecond at a time.
type requestQueue struct {
	limiter    Limiter
	now        time.Duration
	startTimes []time.Duration
}

// runMillisecond returns the number of refused requests.
func (q *requestQueue) runMillisecond(offeredCount, capacity int, isSuccess bool) (refusedCount int) {
	q.now += time.Millisecond
	for range offeredCount {
		if q.limiter.IsFull() {
			refusedCount++
			continue
		}
		q.limiter.StartRequest(q.now, 0)
		q.startTimes = append(q.startTimes, q.now)
	}
	for range min(capacity, len(q.startTimes)) {
		q.limiter.FinishRequest(q.startTimes[0], q.now, isSuccess)
		q.startTimes = q.startTimes[1:]
	}
	return refusedCount
}

func TestLimitRefusesOnlyAGrowingBacklog(t *testing.T) {
	var queue requestQueue
	for _, phase := range []struct {
		name                   string
		duration               time.Duration
		offeredCount, capacity int
		isFailing, isRefusing  bool
	}{
		{name: "normal load", duration: 5 * time.Second, offeredCount: 2, capacity: 3},
		{name: "a failover", duration: 1500 * time.Millisecond, offeredCount: 2},
		{name: "its backlog", duration: time.Second, offeredCount: 2, capacity: 3},
		{name: "a second failover", duration: 1500 * time.Millisecond, offeredCount: 2},
		{name: "a slow closed loop", duration: 10 * time.Second, offeredCount: 2, capacity: 2},
		{name: "an unavailable shard", duration: 5 * time.Second, offeredCount: 2, capacity: 1, isFailing: true},
		{name: "its recovery", duration: 10 * time.Second, offeredCount: 2, capacity: 4},
		{name: "the first second of an overload", duration: time.Second, offeredCount: 4, capacity: 2, isRefusing: true},
		{name: "an overload", duration: 10 * time.Second, offeredCount: 4, capacity: 2, isRefusing: true},
		{name: "its end", duration: 15 * time.Second, offeredCount: 1, capacity: 2},
		{name: "an outage", duration: 5 * time.Second, offeredCount: 1, isRefusing: true},
		{name: "the first second after it", duration: time.Second, offeredCount: 1, capacity: 2, isRefusing: true},
		{name: "the time after that", duration: 15 * time.Second, offeredCount: 1, capacity: 2},
	} {
		refusedCount := 0
		for range phase.duration / time.Millisecond {
			refusedCount += queue.runMillisecond(phase.offeredCount, phase.capacity, !phase.isFailing)
		}
		checkCondition(t, "refusals in "+phase.name, refusedCount > 0, phase.isRefusing)
		waitTime := time.Duration(len(queue.startTimes)/2) * time.Millisecond
		if phase.isRefusing && phase.capacity > 0 && phase.duration > time.Second && (waitTime < targetTime/2 || waitTime > 2*targetTime) {
			t.Errorf("after %s, a request waits for %v, expected about %v", phase.name, waitTime, targetTime)
		}
	}
	checkCondition(t, "limit at the end", queue.limiter.HasLimit(), false)
}

func TestLimitEndsOnceTheGatewayIsIdle(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		var queue requestQueue
		for range 2000 {
			queue.runMillisecond(4, 2, true)
		}
		for len(queue.startTimes) > 0 {
			queue.runMillisecond(0, 2, true)
		}
		queue.now += idleTime
		checkCondition(t, fmt.Sprint("refusals in a burst after ", idleTime), queue.runMillisecond(2000, 0, true) > 0, idleTime == 0)
	}
}

func TestBurstIsLimitedOnlyAfterALongPauseOfTheGateway(t *testing.T) {
	for _, pauseTime := range []time.Duration{0, 1500 * time.Millisecond, 5 * time.Second} {
		var limiter Limiter
		for range 1000 {
			limiter.StartRequest(time.Minute, pauseTime)
		}
		checkCondition(t, fmt.Sprint("refusals after a pause of ", pauseTime), limiter.IsFull(), pauseTime > maxFailoverTime)
	}
}

func TestSmallBacklogOfAShortStallIsServed(t *testing.T) {
	var queue requestQueue
	refusedCount := 0
	for millisecond := range 6000 {
		capacity := 5
		if millisecond >= 1000 && millisecond < 4000 {
			capacity = 0
		}
		refusedCount += queue.runMillisecond(millisecond%2, capacity, true)
	}
	checkCondition(t, "refusals of 500 requests a second, with a stall of 3 s", refusedCount > 0, false)
}

func TestShortStallSoonAfterAnOverloadCausesNoRefusal(t *testing.T) {
	var queue requestQueue
	for range 2000 {
		queue.runMillisecond(4, 2, true)
	}
	for range 2000 {
		queue.runMillisecond(1, 2, true)
	}
	refusedCount := 0
	for millisecond := range 3000 {
		refusedCount += queue.runMillisecond(1, min(millisecond/1000*2, 2), true)
	}
	checkCondition(t, "refusals in a stall of 1 s", refusedCount > 0, false)
}

func TestBacklogWithinTheTargetTimeIsServed(t *testing.T) {
	queue := requestQueue{limiter: Limiter{TargetTime: time.Second}}
	refusedCount := 0
	for millisecond := range 6000 {
		// For 1.5 s, the cluster serves two thirds of the load.
		refusedCount += queue.runMillisecond(3, 2+2*min(millisecond/1500, 1), true)
	}
	checkCondition(t, "refusals in a short overload", refusedCount > 0, false)
	for range 10_000 {
		refusedCount += queue.runMillisecond(4, 2, true)
	}
	checkCondition(t, "a bounded backlog in a lasting overload", refusedCount > 0 && len(queue.startTimes) < 2*2000, true)
}

func TestLastingOverloadShortensTheBacklog(t *testing.T) {
	const capacity = 2
	queue := requestQueue{limiter: Limiter{TargetTime: time.Second}}
	for range 10_000 {
		queue.runMillisecond(2*capacity, capacity, true)
	}
	if waitTime := time.Duration(len(queue.startTimes)/capacity) * time.Millisecond; waitTime > 2*targetTime {
		t.Errorf("a request waits for %v, expected about %v", waitTime, targetTime)
	}
}

func TestOnlyAStrictLimitFallsBelowTheLeastOne(t *testing.T) {
	for _, isStrict := range []bool{false, true} {
		var queue requestQueue
		for millisecond := range 10_000 {
			if isStrict {
				queue.limiter.startStrictLimit(queue.now)
			}
			queue.runMillisecond(1, max(1-millisecond%10, 0), true)
		}
		if count := len(queue.startTimes); (count < minLimit-1) != isStrict {
			t.Errorf("%d requests are in flight, and the limit is strict: %v", count, isStrict)
		}
	}
}

func TestLimitEndsUnderPromptBursts(t *testing.T) {
	for _, test := range []struct {
		burstSize int
		isSuccess bool
	}{{150, true}, {1500, true}, {20, false}} {
		var queue requestQueue
		queue.limiter.startStrictLimit(0)
		for queue.now < 3*time.Second {
			queue.runMillisecond(test.burstSize, 0, test.isSuccess)
			for range 499 {
				queue.runMillisecond(0, 50, test.isSuccess)
			}
		}
		checkCondition(t, fmt.Sprintf("limit after 3 s of bursts with %+v", test), queue.limiter.HasLimit(), false)
	}
}

func TestPromptRequestsBelowTheLimitDoNotMultiplyIt(t *testing.T) {
	var queue requestQueue
	queue.limiter.startStrictLimit(0)
	for queue.now < limitTimeout*9/10 {
		queue.runMillisecond(1, 0, true)
		for range 49 {
			queue.runMillisecond(0, 1, true)
		}
	}
	if limit := queue.limiter.limit.Load(); limit > 2*minStrictLimit {
		t.Errorf("the limit is %d, expected at most %d", limit, 2*minStrictLimit)
	}
}
