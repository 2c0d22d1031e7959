package admission

import (
	"testing"
	"time"
)

func TestBacklogRefusesOldRequestsOnlyWhileCallersGiveUp(t *testing.T) {
	var backlog Backlog
	now := time.Minute
	for range 10 * minAbandonedCount {
		now += abandonedInterval / (minAbandonedCount - 2)
		backlog.AddAbandoned(now)
		checkCondition(t, "admission beside few abandoned requests", backlog.admitQueued(now, time.Minute), true)
	}
	for range minAbandonedCount {
		backlog.AddAbandoned(now)
	}
	for range 5 {
		now += sheddingTimeout / 2
		checkCondition(t, "admission of a new request", backlog.admitQueued(now, maxQueuedTime), true)
		for range minAbandonedCount {
			checkCondition(t, "admission of an old request", backlog.admitQueued(now, 2*maxQueuedTime), false)
		}
	}
	for end := now + 2*sheddingTimeout; now < end; now += sheddingTimeout / 10 {
		backlog.admitQueued(now, 2*maxQueuedTime)
	}
	checkCondition(t, "admission beside few old requests", backlog.admitQueued(now, time.Minute), true)
}
