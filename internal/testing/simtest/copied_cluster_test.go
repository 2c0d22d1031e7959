package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
)

func (s *recoveryScenario) replaceAllSSDsWithCopies() {
	for _, machine := range s.Machines {
		machine.Kill()
		machine.SSD = machine.SSD.CopyFiles()
	}
}

func TestCopiedClusterStartsWithFourNodesAndThenWithThree(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.replaceAllSSDsWithCopies()
		startIfStopped(s.Machines[:4]...)
		s.Sleep(5 * time.Second)
		s.requireAllReadable()
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines[:3]...)
		s.Sleep(5 * time.Second)
		s.requireAllReadable()
	})
}

func TestThreeCopiedNodesServeAfterAForcedRecovery(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.replaceAllSSDsWithCopies()
		startIfStopped(s.Machines[:3]...)
		if s.Sleep(10 * time.Second); s.GetStatus().Health != status.HealthUnavailable {
			s.Fatalf("three copied nodes serve without a fourth")
		}
		s.runRecovery(true, "it continues from node")
		s.requireAllReadable()
	})
}

func TestOldFileCopyOfAMachineWaitsForAPeerThatHeardFromIt(t *testing.T) {
	t.Parallel()
	runDamageScenario(t, 5, func(s *damageScenario) {
		target := s.Machines[2]
		oldSSD, oldStore, oldDisk := target.SSD.CopyFiles(), target.Store.Clone(), target.CapacityDisks[0].CopyFiles()
		last := s.putOnThreeMachines()
		target.SSD, target.Store, target.CapacityDisks[0] = oldSSD, oldStore, oldDisk
		startIfStopped(s.Machines[2:]...)
		// A restart does not make the copy count as the original.
		s.Sleep(5 * time.Second)
		target.Kill()
		target.Start()
		s.requireNotAbsent(last.Key)
	})
}
