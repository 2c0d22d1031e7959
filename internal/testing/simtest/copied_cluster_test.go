package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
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

func (s *damageScenario) checkOldFileCopy(copyFiles func(*device.MemoryDisk) *device.MemoryDisk) {
	target := s.Machines[2]
	oldSSD, oldStore, oldDisk := copyFiles(target.SSD), target.Store.Clone(), copyFiles(target.CapacityDisks[0])
	last := s.putOnThreeMachines()
	target.SSD, target.Store, target.CapacityDisks[0] = oldSSD, oldStore, oldDisk
	startIfStopped(s.Machines[2:]...)
	// A restart does not make the copy count as the original.
	s.Sleep(5 * time.Second)
	target.Kill()
	target.Start()
	s.requireNotAbsent(last.Key)
}

func TestOldFileCopyOfAMachineWaitsForAPeerThatHeardFromIt(t *testing.T) {
	t.Parallel()
	runDamageScenario(t, 5, func(s *damageScenario) { s.checkOldFileCopy((*device.MemoryDisk).CopyFiles) })
}

func TestOldFileCopyWithTheSameInodesWaitsForAPeerThatHeardFromIt(t *testing.T) {
	t.Parallel()
	runDamageScenario(t, 5, func(s *damageScenario) {
		// The node first records a generation.
		target := s.Machines[2]
		target.Kill()
		target.SSD = target.SSD.CopyFilesToSameInodes()
		target.Start()
		s.Sleep(10 * time.Second)
		s.checkOldFileCopy((*device.MemoryDisk).CopyFilesToSameInodes)
	})
}

// The record of version 3.0 has no generation.
func TestFirstGenerationOfAJournalIsNoCopy(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		for _, machine := range s.Machines {
			machine.Kill()
			machine.SSD = machine.SSD.CopyFilesToSameInodes()
		}
		startIfStopped(s.Machines[:3]...)
		s.Sleep(5 * time.Second)
		s.requireAllReadable()
	})
}

// Version 3.0 compares the whole record after a rollback.
func TestGenerationOfAJournalIsNotRecordedBeforeLevel4(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{Level: clustermap.Level3}, func(r *trial, _ *client.Client) {
		machine := r.Machines[0]
		restartWithRecord := func(ssd func() *device.MemoryDisk) string {
			machine.Kill()
			machine.SSD = ssd()
			machine.Start()
			r.Sleep(10 * time.Second)
			record, err := machine.SSD.Clone().Attach(r.Main).ReadFile("replication-file-identity")
			r.Require(err)
			return string(record)
		}
		expected := restartWithRecord(machine.SSD.Clone)
		if actual := restartWithRecord(machine.SSD.CopyFilesToSameInodes); actual != expected {
			r.Fatalf("the record is %q, expected %q", actual, expected)
		}
	})
}
