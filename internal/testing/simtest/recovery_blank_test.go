package simtest

import (
	"errors"
	"slices"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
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
	checkRecoveryBesideReplacedDisks(t, false)
}

// This release has written the checkpoints, but the machines with new disks still ran an earlier one.
func TestKnownBugRecoveryIgnoresStoppedNodesBesideDisksThatAnEarlierReleaseHasReplaced(t *testing.T) {
	knownbug.ExpectFailure(t, "a head of the deleted tile returned <nil>", func(t *testing.T) { checkRecoveryBesideReplacedDisks(t, true) })
}

// eraseFormatTime stops machine, and gives its capacity disks the label of an earlier release.
func (s *recoveryScenario) eraseFormatTime(machine *simcluster.Machine) {
	// Together with its own checksum, the field does not change that of the label.
	const fieldOffset, fieldSize = 4016, 12
	machine.Kill()
	for _, disk := range machine.CapacityDisks {
		file, err := disk.Attach(s.Main).Open(simcluster.CapacityFileName)
		s.Require(err)
		block := device.AllocateBuffer(device.BlockSize)
		s.Require(file.ReadAt(block, 0, device.CauseMetadata))
		clear(block[fieldOffset:][:fieldSize])
		s.Require(errors.Join(file.WriteAt(block, 0, device.CauseMetadata), file.Sync()))
		label, err := chunkstore.ReadLabel(file)
		if s.Require(errors.Join(err, file.Close())); label.FormatTime != 0 {
			s.Fatalf("the label has the FormatTime %d, expected 0", label.FormatTime)
		}
	}
}

func checkRecoveryBesideReplacedDisks(t *testing.T, erasesFormatTime bool) {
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
		if erasesFormatTime {
			for _, machine := range holders[2:] {
				s.eraseFormatTime(machine)
			}
		}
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
		s.waitForCheckpoints()
		s.Network.Partition(s.GetAddresses()[:1], s.GetAddresses()[1:])
		s.Sleep(2 * failoverTime)
		earlier := map[*simcluster.Machine]int{}
		for _, machine := range s.Machines {
			earlier[machine] = len(s.listChunkIDs(machine))
		}
		s.deleteTile("old-0/002")
		s.Sleep(checkpoint.MaxDelay + checkpointTime)
		holders := slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return len(s.listChunkIDs(machine)) <= earlier[machine] })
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
