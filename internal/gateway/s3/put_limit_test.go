package s3

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

// putQueue is a cluster that serves a gateway's puts in arrival order, one millisecond at a time.
type putQueue struct {
	limiter    putLimiter
	now        time.Duration
	startTimes []time.Duration
}

// runMillisecond returns the number of refused puts.
func (q *putQueue) runMillisecond(offeredCount, capacity int, isSuccess bool) (refusedCount int) {
	q.now += time.Millisecond
	for range offeredCount {
		if q.limiter.isFull() {
			refusedCount++
			continue
		}
		q.limiter.startPut(q.now)
		q.startTimes = append(q.startTimes, q.now)
	}
	for range min(capacity, len(q.startTimes)) {
		q.limiter.finishPut(q.startTimes[0], q.now, isSuccess)
		q.startTimes = q.startTimes[1:]
	}
	return refusedCount
}

func TestPutLimitRefusesOnlyAGrowingBacklog(t *testing.T) {
	var queue putQueue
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
	} {
		refusedCount := 0
		for range phase.duration / time.Millisecond {
			refusedCount += queue.runMillisecond(phase.offeredCount, phase.capacity, !phase.isFailing)
		}
		checkEqual(t, "refusals in "+phase.name, refusedCount > 0, phase.isRefusing)
		waitTime := time.Duration(len(queue.startTimes)/2) * time.Millisecond
		if phase.isRefusing && phase.duration > time.Second && (waitTime < targetPutTime/2 || waitTime > 2*targetPutTime) {
			t.Errorf("after %s, a put waits for %v, expected about %v", phase.name, waitTime, targetPutTime)
		}
	}
	checkEqual(t, "limit at the end", queue.limiter.limit, 0)
}

func TestPutLimitEndsOnceTheGatewayIsIdle(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		var queue putQueue
		for range 2000 {
			queue.runMillisecond(4, 2, true)
		}
		for len(queue.startTimes) > 0 {
			queue.runMillisecond(0, 2, true)
		}
		queue.now += idleTime
		checkEqual(t, fmt.Sprint("refusals in a burst after ", idleTime), queue.runMillisecond(2000, 0, true) > 0, idleTime == 0)
	}
}

func TestPutBeyondTheLimitIsRefusedAndKeepsItsConnection(t *testing.T) {
	gateway := startGateway(t, Config{})
	limiter := &gateway.server.puts
	limiter.mutex.Lock()
	limiter.limit, limiter.lastFinishedAt = 1, sched.Forever
	limiter.mutex.Unlock()
	limiter.startPut(0)

	socket, body := gateway.dial(), strings.Repeat("a", 2*maxHeaderSize)
	length := fmt.Sprint("content-length: ", len(body))
	put := gateway.formatHead(adminKey, "PUT", "/tiles/key", length) + body
	checkEqual(t, "put beyond the limit", gateway.sendOn(socket, put).outcome, "503 SlowDown")
	checkEqual(t, "get of the refused tile", gateway.sendOn(socket, gateway.formatHead(adminKey, "GET", "/tiles/key")).outcome, "404 NoSuchKey")
	waiting := gateway.formatHead(adminKey, "PUT", "/tiles/key", length, "expect: 100-continue")
	checkEqual(t, "put that withholds its body", gateway.sendText(waiting).outcome, "503 SlowDown")

	limiter.finishPut(0, sched.Forever, false)
	for range 2 {
		checkEqual(t, "put within the limit", gateway.sendOn(socket, put).outcome, "200")
	}
}
