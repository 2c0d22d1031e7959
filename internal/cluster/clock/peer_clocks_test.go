package clock

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

// Each case has the peer's time at the local times 0, 6, 12 and 18 s, and at an event at 9 s.
func TestConfirmedElapsedTimeIsALowerBound(t *testing.T) {
	for name, test := range map[string]struct {
		wallTimes           [4]time.Duration
		eventTime, expected time.Duration
	}{
		"right":               {[...]time.Duration{0, 6, 12, 18}, 9, 6},
		"stop and equal gain": {[...]time.Duration{0, 6, 12, 18}, 11, 6},
		"fast":                {[...]time.Duration{0, 4, 8, 12}, 6, 4},
		"stopped":             {[...]time.Duration{0, 6, 14, 20}, 11, 6},
		"stopped, then fast":  {[...]time.Duration{0, 6, 12, 16}, 10, 4},
		"fast, with a stop":   {[...]time.Duration{0, 4, 10, 16}, 8, 6},
	} {
		var peer peerClock
		for index, wallTime := range test.wallTimes {
			localTime := time.Duration(index) * 6 * time.Second
			peer.add(peerSample{wallTime * time.Second, localTime, localTime})
		}
		elapsed, exact := peer.getMinElapsed(9*time.Second), (test.wallTimes[3]-test.eventTime)*time.Second
		if elapsed != test.expected*time.Second || elapsed > exact {
			t.Errorf("%s: %v are confirmed, expected %v of %v", name, elapsed, test.expected*time.Second, exact)
		}
	}
}

func TestConfirmationWithoutSamplesEndsAtItsTimeout(t *testing.T) {
	const timeout = 10 * time.Millisecond
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		c := &Clock{config: Config{Scheduler: process}}
		for _, address := range []string{"a", "b", "c"} {
			c.AddSample(address, 0, process.Now())
		}
		sched.Sleep(process, time.Second)
		startedAt := process.Now()
		confirmed := c.ConfirmTimeWithin(startedAt-time.Second, startedAt-time.Second, timeout)
		if now := process.Now(); now-startedAt != timeout || confirmed < startedAt {
			t.Errorf("a time of %v was confirmed after %v, expected no earlier time than %v after %v", confirmed, now-startedAt, startedAt, timeout)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
