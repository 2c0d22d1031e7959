package kv

import (
	"testing"
	"time"

	"stripeseal/internal/admission"
	"stripeseal/internal/sched"
)

type stoppedClock struct{ sched.Real }

func (stoppedClock) Now() time.Duration { return time.Second }

func TestCompactionPausesOnlyIfNothingWaits(t *testing.T) {
	pacer := compactionPacer{governor: admission.NewGovernor(stoppedClock{})}
	pacer.governor.RecordActivity()
	requirePause := func(when string, workTime, expected time.Duration) {
		t.Helper()
		if pause := pacer.getPause(workTime); pause.Round(time.Microsecond) != expected {
			t.Errorf("%s: the pause after %v is %v, expected %v", when, workTime, pause, expected)
		}
	}
	requirePause("no backlog", time.Millisecond, 3*time.Millisecond)
	requirePause("no backlog", time.Second, 20*time.Millisecond)
	pacer.isBehind.Store(true)
	requirePause("with a backlog", time.Millisecond, 0)
	pacer.isBehind.Store(false)
	pacer.waiterCount.Add(1)
	requirePause("during a purge", time.Millisecond, 0)
}
