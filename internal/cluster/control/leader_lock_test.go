package control

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

// The group calls its leader with group.mutex held. If those calls waited for leader.mutex, any reader
// of the group's state that holds leader.mutex would deadlock the control leader.
func TestGroupDoesNotWaitForTheMutexOfItsLeader(t *testing.T) {
	for name, call := range map[string]func(*leader){
		"finishProposal": func(l *leader) { l.finishProposal(1) },
		"stop":           (*leader).stop,
	} {
		t.Run(name, func(t *testing.T) {
			pending := &proposal{sequence: 1}
			current := &leader{monitorSignal: sched.Real{}.NewSignal(), publishSignal: sched.Real{}.NewSignal()}
			current.proposal.Store(pending)
			current.mutex.Lock()
			defer current.mutex.Unlock()
			go call(current)
			if !pending.done.Wait(t.Context(), sched.Real{}, 10*time.Second) {
				t.Fatal("the proposal is not done while leader.mutex is held")
			}
		})
	}
}
