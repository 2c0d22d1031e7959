package sequencer

import (
	"testing"
	"time"

	"stripeseal/internal/protocol"
)

func TestLateWriteDoesNotFollowAnOverwriteThatMayHaveSupersededALaterOne(t *testing.T) {
	late := &WritePrecondition{ReceivedAt: 9 * time.Second, Timing: protocol.Timing{IsLate: true, StartedAt: 3 * time.Second, Age: 6 * time.Second, Deadline: 4 * time.Second, CallID: 7}}
	for name, test := range map[string]struct {
		history                 KeyHistory
		mayFollow, isSuperseded bool
	}{
		"ended before":       {KeyHistory{StartedBy: time.Second, WaitingAt: 2 * time.Second}, true, false},
		"waited afterwards":  {KeyHistory{StartedBy: time.Second, WaitingAt: 8 * time.Second}, false, true},
		"of the same call":   {KeyHistory{StartedBy: time.Second, WaitingAt: 8 * time.Second, CallID: 7}, true, false},
		"started afterwards": {KeyHistory{StartedBy: 5 * time.Second, WaitingAt: Never}, false, false},
	} {
		if mayFollow, isSuperseded := late.MayFollow(test.history), late.IsSupersededBy(test.history); mayFollow != test.mayFollow || isSuperseded != test.isSuperseded {
			t.Errorf("after a change that %s, MayFollow is %v and IsSupersededBy %v", name, mayFollow, isSuperseded)
		}
	}
}
