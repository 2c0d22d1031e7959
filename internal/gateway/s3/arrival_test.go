package s3

import (
	"testing"
	"time"
)

func TestEarliestArrival(t *testing.T) {
	const second = time.Second
	paused := pause{start: 10 * second, end: 12 * second, backlogEnd: 12*second + maxBacklogTime}
	checkEqual(t, "arrival after the backlog", getEarliestArrival(13*second, paused), 13*second-maxTickGap)
	checkEqual(t, "arrival in the backlog", getEarliestArrival(paused.backlogEnd, paused), paused.start)
	checkEqual(t, "arrival during the pause", getEarliestArrival(paused.end, paused), paused.start)
	checkEqual(t, "arrival before the pause", getEarliestArrival(9*second, paused), 9*second-maxTickGap)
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
