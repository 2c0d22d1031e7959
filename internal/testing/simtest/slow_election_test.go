package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// The voters' syncs end at the same instant, and each startDelay gives another phase of their ticks.
func TestElectionOnSlowSSDsTakesOneTerm(t *testing.T) {
	for startDelay := time.Duration(0); startDelay < time.Second; startDelay += 70 * time.Millisecond {
		t.Run(fmt.Sprint(startDelay), func(t *testing.T) {
			runScenario(t, simcluster.Options{}, func(r *trial) {
				r.Sleep(startDelay)
				voters := r.findShard()
				oldTerm := voters[0].Node.Shards.GetReports()[0].Term
				for _, voter := range voters {
					voter.SSD.InjectDelay(400 * time.Millisecond)
				}
				voters[0].Kill()
				voters[1].Kill()
				for r.findShard() == nil {
					r.Sleep(10 * time.Millisecond)
				}
				if term := r.findShard()[0].Node.Shards.GetReports()[0].Term; term != oldTerm+1 {
					r.Fatalf("the new leader has term %d, expected %d", term, oldTerm+1)
				}
				for _, voter := range voters {
					voter.SSD.InjectDelay(0)
				}
				startIfStopped(voters...)
			})
		})
	}
}
