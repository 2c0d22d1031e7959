package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestCopyOfASuspendedSSDIsAcceptedUnlessItLacksAPut(t *testing.T) {
	t.Parallel()
	for _, isComplete := range []bool{true, false} {
		runDamageScenario(t, 5, func(s *damageScenario) {
			s.stopLastTwoMachines()
			target := s.Machines[2]
			copiedSSD, copiedStore := target.SSD.Clone(), target.Store.Clone()
			s.Require(getError(s.client.Put(background, simcluster.Bucket, client.Tile{Key: "slide/last", Data: []byte("content")})))
			target.Node.Host.SetSuspended(true)
			if isComplete {
				s.Sleep(2 * time.Second)
				copiedSSD, copiedStore = target.SSD.Clone(), target.Store.Clone()
				s.Sleep(3 * time.Second)
			}
			s.Machines[0].Kill()
			s.Machines[1].Kill()
			s.saveFinalPosition(target)
			target.Kill()
			target.SSD, target.Store = copiedSSD, copiedStore
			startIfStopped(s.Machines[2:]...)
			s.requireNotAbsent("slide/last")
			if isComplete {
				_, _, err := s.client.Get(background, simcluster.Bucket, "slide/last")
				s.Require(err)
			}
		})
	}
}
