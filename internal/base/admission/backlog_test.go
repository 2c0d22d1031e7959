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
		checkCondition(t, "admission beside few abandoned requests", backlog.Admit(now, time.Minute), true)
	}
	for range minAbandonedCount {
		backlog.AddAbandoned(now)
	}
	for range 5 {
		now += sheddingTimeout / 2
		checkCondition(t, "admission of a new request", backlog.Admit(now, maxQueuedTime), true)
		checkCondition(t, "admission of an old request", backlog.Admit(now, 2*maxQueuedTime), false)
	}
	checkCondition(t, "admission after the backlog", backlog.Admit(now+sheddingTimeout, time.Minute), true)
}
