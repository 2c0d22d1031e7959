package simtest

import (
	"errors"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

// Two of the machines with the chunks of the newest run are off, and blank ones have replaced the others.
func TestRecoveryWaitsForStoppedNodesBesideBlankMachines(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 14
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		holders := s.deleteAndCheckpoint("old-0/002")
		for _, machine := range holders[2:] {
			machine.Destroy()
		}
		loseSSDs(s.Machines)
		for _, machine := range holders[:2] {
			machine.Kill()
		}
		_, firstErr := s.recoverAsNode(true, simcluster.NodeSecret)
		startIfStopped(holders...)
		s.Sleep(failoverTime)
		s.requireRecovery(true)
		if _, err := s.client.Head(background, simcluster.Bucket, "old-0/002"); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head of the deleted tile returned %v, expected ErrNotFound; the first recovery returned %v", err, firstErr)
		}
	})
}

// Two of the machines with the chunks of the newest run are off. The others have formatted new capacity disks since.
func TestRecoveryWaitsForStoppedNodesBesideReplacedDisks(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 14
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		holders := s.deleteAndCheckpoint("old-0/002")
		for _, machine := range s.Machines {
			machine.Kill()
		}
		for _, machine := range holders[2:] {
			machine.WipeCapacityDisks()
		}
		startIfStopped(holders[2:]...)
		s.Sleep(failoverTime)
		loseSSDs(s.Machines)
		for _, machine := range holders[:2] {
			machine.Kill()
		}
		var failures []error
		// The second run sees the labels that the admitted nodes have written again.
		for range 2 {
			failures = append(failures, getError(s.recoverAsNode(true, simcluster.NodeSecret)))
		}
		startIfStopped(holders...)
		s.Sleep(failoverTime)
		s.requireRecovery(true)
		if _, err := s.client.Head(background, simcluster.Bucket, "old-0/002"); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head of the deleted tile returned %v, expected ErrNotFound; the first recoveries returned %v", err, failures)
		}
	})
}

// The only surviving member was cut off before a delete. The four machines with the chunks of its run are off.
func TestRecoveryWaitsForFourStoppedNodesBesideACutOffSurvivor(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 14
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		holders := s.deleteWithoutFirstMachine("old-0/002")
		loseSSDs(s.Machines[1:5])
		for _, machine := range holders {
			machine.Kill()
		}
		s.Network.Heal()
		_, firstErr := s.recoverAsNode(true, simcluster.NodeSecret)
		startIfStopped(holders...)
		s.Sleep(failoverTime)
		s.requireRecovery(true)
		if _, err := s.client.Head(background, simcluster.Bucket, "old-0/002"); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head of the deleted tile returned %v, expected ErrNotFound; with %d nodes off, the first recovery returned %v", err, len(holders), firstErr)
		}
	})
}
