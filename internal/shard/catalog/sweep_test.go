package catalog

import (
	"math"
	"testing"
	"time"
)

func TestPauseBetweenPassesFollowsTheCurrentReclaimTime(t *testing.T) {
	sweeper := NewSweeper(nil, 0)
	sweeper.finishStep("", 0, time.Hour)
	if sweeper.isStepDue(1000*time.Hour, math.MaxInt64) {
		t.Error("a pass is due within the longest reclaim time")
	}
	if !sweeper.isStepDue(2*time.Hour, time.Hour) {
		t.Error("no pass is due after a reclaim time of 1h")
	}
}
