package s3

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/sched"
)

func TestPutLimitFollowsTheLatency(t *testing.T) {
	const putsPerSecond, slow, fast = 2000, 2 * targetPutTime, targetPutTime / 2
	var limiter putLimiter
	var now time.Duration
	for _, phase := range []struct {
		name              string
		duration, latency time.Duration
		isSuccess         bool
		expectedLimit     int
	}{
		{"normal load", 5 * time.Second, fast, true, 0},
		{"the backlog of a failover", 1500 * time.Millisecond, slow, true, 0},
		{"normal load again", time.Second, fast, true, 0},
		{"a second failover", 1500 * time.Millisecond, slow, true, 0},
		{"an unavailable shard", 10 * time.Second, slow, false, 0},
		{"an overload", 3 * time.Second, slow, true, int(putsPerSecond * targetPutTime / time.Second)},
		{"its end", 10 * time.Second, fast, true, 0},
	} {
		for end := now + phase.duration; now < end; {
			now += time.Second / putsPerSecond
			limiter.startPut(now - phase.latency)
			limiter.finishPut(now-phase.latency, now, phase.isSuccess)
		}
		checkEqual(t, "limit after "+phase.name, limiter.limit, phase.expectedLimit)
	}
}

func TestPutLimitEndsOnceTheGatewayIsIdle(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		var limiter putLimiter
		var now time.Duration
		for range slowIntervalCount {
			limiter.startPut(now)
			limiter.finishPut(now, now+2*targetPutTime, true)
			now += 2 * targetPutTime
		}
		for range minPutLimit {
			limiter.startPut(now + idleTime)
		}
		checkEqual(t, fmt.Sprint("isFull in a burst after ", idleTime), limiter.isFull(), idleTime == 0)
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
