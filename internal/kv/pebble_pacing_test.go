package kv

import (
	"testing"
	"time"
)

func TestCompactionPausesOnlyIfNothingWaits(t *testing.T) {
	var pacer compactionPacer
	requirePause := func(when string, workTime, expected time.Duration) {
		t.Helper()
		if pause := pacer.getPause(workTime); pause != expected {
			t.Errorf("%s: the pause after %v is %v, expected %v", when, workTime, pause, expected)
		}
	}
	requirePause("no backlog", time.Millisecond, 3*time.Millisecond)
	requirePause("no backlog", time.Second, maxPause)
	pacer.isBehind.Store(true)
	requirePause("with a backlog", time.Millisecond, 0)
	pacer.isBehind.Store(false)
	pacer.waiterCount.Add(1)
	requirePause("during a purge", time.Millisecond, 0)
}
