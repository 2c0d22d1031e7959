package s3

import (
	"testing"
	"time"
)

func TestReadDelayFollowsTheFastestReadAndSparesAClosedLoop(t *testing.T) {
	const openLoopIdleTime, closedLoopIdleTime = time.Second, 3 * time.Millisecond
	for _, test := range []struct{ minLatency, idleTime, expected time.Duration }{
		{900 * time.Microsecond, openLoopIdleTime, 0},
		{1500 * time.Microsecond, openLoopIdleTime, 3 * time.Millisecond},
		{time.Second, openLoopIdleTime, maxReadDelay},
		{time.Second, closedLoopIdleTime, 0},
	} {
		var delays readDelays
		for index := range time.Duration(2 * latencySampleCount) {
			delays.recordLatency(test.minLatency * (1 + index%10))
		}
		if delay := delays.getBurstDuration(0, time.Hour, test.idleTime); delay != test.expected {
			t.Errorf("%+v: the delay is %v", test, delay)
		}
	}
}

func TestFirstReadOfAViewportMayWaitOnABusyConnection(t *testing.T) {
	delays := readDelays{delay: maxReadDelay}
	for index := range time.Duration(100) {
		now := index * 200 * time.Millisecond
		if delay := delays.getBurstDuration(0, now, time.Millisecond); index > 3 && delay != maxReadDelay {
			t.Fatalf("the first read of viewport %d has the delay %v, expected %v", index, delay, maxReadDelay)
		}
		delays.getBurstDuration(0, now, time.Second)
	}
}
