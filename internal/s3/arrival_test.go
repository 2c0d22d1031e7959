package s3

import (
	"testing"
	"time"
)

func TestDeadlineOfRequest(t *testing.T) {
	const second = time.Second
	paused := pause{start: 10 * second, end: 12 * second, backlogEnd: 12*second + maxBacklogTime}
	for _, test := range []struct {
		name                                          string
		idleSince, readAt, lastReadAt, expectedSentAt time.Duration
	}{
		{"after the backlog", second, 13 * second, 13 * second, 13*second - maxTickGap},
		{"in the kernel during the pause", second, paused.end, paused.end, paused.start},
		{"on a connection that was answered during the pause's first tick", 11 * second, paused.end, paused.end, 11 * second},
		{"on a connection that was answered after the pause", paused.end + 5, paused.end + 9, paused.end + 9, paused.end + 5},
		{"read before the pause", second, 9 * second, 9 * second, 9*second - maxTickGap},
		{"with a body that buffers deliver after the pause", second, 9 * second, 14 * second, paused.start},
		{"with a body that outlasts all buffers", second, 9 * second, 30 * second, 30*second - maxTickGap},
		{"with a slow body", second, 13 * second, 15 * second, 15*second - maxTickGap},
	} {
		latestAtRead := paused
		if test.readAt < paused.end {
			latestAtRead = pause{}
		}
		deadline := newArrival(test.idleSince, test.readAt, latestAtRead).getDeadline(test.lastReadAt, paused)
		checkEqual(t, "deadline of a request "+test.name, deadline, test.expectedSentAt+minCallerTimeout)
	}
}

func TestPauseDetector(t *testing.T) {
	const second = time.Second
	detector := pauseDetector{isTicking: true}
	detector.tick(maxTickGap)
	checkEqual(t, "pause between regular ticks", detector.getLatestPause(2*maxTickGap), pause{})
	checkEqual(t, "pause before the next tick", detector.getLatestPause(5*second), pause{maxTickGap, 5 * second, 5*second + maxBacklogTime})
	detector.tick(5 * second)
	detector.tick(7 * second)
	checkEqual(t, "start of a pause within a backlog", detector.getLatestPause(7*second).start, maxTickGap)

	detector.isTicking = true
	detector.lastTick.Store(int64(20 * second))
	detector.addSocket(19*second, 20*second)
	checkEqual(t, "start of a pause in which a connection waited", detector.getLatestPause(20*second).start, 19*second)
}
