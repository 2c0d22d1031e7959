package simtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

var singleShardOptions = simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: longRepairDelay}

// findShardLeader returns the machine that leads the only shard, and all others.
func (s *recoveryScenario) findShardLeader() (leader *simcluster.Machine, others []*simcluster.Machine) {
	index := slices.IndexFunc(s.GetStatus().Nodes, func(node status.Node) bool { return node.LeaderCount > 0 })
	return s.Machines[index], slices.Delete(slices.Clone(s.Machines), index, index+1)
}

// deleteWithoutFirstMachine cuts off the first machine, deletes key, and returns the machines with chunks of the next checkpoint.
func (s *recoveryScenario) deleteWithoutFirstMachine(key string) []*simcluster.Machine {
	s.waitForCheckpoints()
	s.Network.Partition(s.GetAddresses()[:1], s.GetAddresses()[1:])
	s.Sleep(2 * failoverTime)
	earlier := map[*simcluster.Machine]int{}
	for _, machine := range s.Machines {
		earlier[machine] = len(s.listChunkIDs(machine))
	}
	s.deleteTile(key)
	s.Sleep(checkpoint.MaxDelay + checkpointTime)
	return slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return len(s.listChunkIDs(machine)) <= earlier[machine] })
}

// requireDeleteAfterReturn runs a recovery before and after it starts machines, and requires that key stays deleted.
func (s *recoveryScenario) requireDeleteAfterReturn(machines []*simcluster.Machine, key string) {
	s.T.Helper()
	_, _ = s.recoverAsNode(true, simcluster.NodeSecret) // A refusal is right.
	startIfStopped(machines...)
	s.Sleep(failoverTime)
	s.requireRecovery(true)
	if _, err := s.client.Head(background, simcluster.Bucket, key); err == nil {
		s.Fatalf("the checkpointed delete is undone")
	}
}

// Two members are cut off before a delete, whose checkpoint is on the other three. Those stay off during the recovery.
func TestRecoveryFindsTheCheckpointThatACutOffSurvivorLacks(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 7
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.Network.Partition(s.GetAddresses()[:3], s.GetAddresses()[3:])
		s.Sleep(2 * failoverTime)
		s.deleteTile("old-0/002")
		s.Sleep(checkpoint.MaxDelay + checkpointTime)
		for _, machine := range s.Machines[:3] {
			machine.Kill()
			machine.WipeSSD()
		}
		s.Network.Heal()
		_, _ = s.recoverAsNode(true, simcluster.NodeSecret) // A refusal is right.
		startIfStopped(s.Machines...)
		s.Sleep(failoverTime)
		s.requireRecovery(true)
		s.WaitUntilHealthy()
		s.readAll()
	})
}

// Three members that are cut off checkpoint a delete on their own disks before their leases end, and stay off during the recovery.
func TestRecoveryFindsTheNarrowCheckpointOfThreeCutOffNodes(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 9
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.replaceWithSmallBase()
		isolatedClient, _ := s.isolateThreeMembers()
		s.Sleep(4 * time.Second)
		s.Require(isolatedClient.Delete(background, simcluster.Bucket, "new/002"))
		s.Sleep(checkpoint.MaxDelay + checkpointTime)
		loseSSDs(s.Machines)
		for _, machine := range s.Machines[:3] {
			machine.Kill()
		}
		s.Network.Heal()
		s.requireDeleteAfterReturn(s.Machines, "new/002")
	})
}

// Two of the machines with the chunks of the newest run are off. The others start without the disk that has theirs.
func TestRecoveryWaitsForStoppedNodesBesideRemovedDisks(t *testing.T) {
	options := singleShardOptions
	options.NodeCount, options.CapacityDiskCount = 14, 2
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		earlierBytes := map[*device.MemoryDisk]int64{}
		for _, machine := range s.Machines {
			for _, disk := range machine.CapacityDisks {
				earlierBytes[disk] = disk.GetCounters().Written[device.CauseCheckpoint]
			}
		}
		holders := s.deleteAndCheckpoint("old-0/002")
		for _, machine := range holders[2:] {
			machine.Kill()
			machine.CapacityDisks = slices.DeleteFunc(machine.CapacityDisks, func(disk *device.MemoryDisk) bool {
				return disk.GetCounters().Written[device.CauseCheckpoint] > earlierBytes[disk]
			})
		}
		loseSSDs(s.Machines)
		for _, machine := range holders[:2] {
			machine.Kill()
		}
		s.requireDeleteAfterReturn(holders, "old-0/002")
	})
}

// The only surviving member was cut off before a delete. Two machines with chunks of its run are off, and the others have new disks.
func TestRecoveryWaitsForStoppedNodesBesideReplacedDisksAndACutOffSurvivor(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 14
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		holders := s.deleteWithoutFirstMachine("old-0/002")
		for _, machine := range s.Machines[1:] {
			machine.Kill()
		}
		for _, machine := range holders[2:] {
			machine.WipeCapacityDisks()
		}
		loseSSDs(s.Machines[1:5])
		startIfStopped(s.Machines...)
		s.Sleep(failoverTime)
		for _, machine := range holders[:2] {
			machine.Kill()
		}
		s.Network.Heal()
		s.requireDeleteAfterReturn(holders, "old-0/002")
	})
}

func TestRefusalForOneStoppedNodePrintsTheCommandAndChangesNothing(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 7
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		loseSSDs(s.Machines[:3])
		s.Machines[5].Kill()
		s.Machines[6].Kill()
		var output strings.Builder
		command := s.newCommand(&output)
		command.CommandLine, command.AbandonedNodes = "stripeseal recover --abandon-node 6", []clustermap.NodeID{6}
		const expected = "\n  stripeseal recover --abandon-node 6 --abandon-node 7"
		if s.Require(command.Recover(background, false)); !strings.HasSuffix(output.String(), expected+"\n") {
			s.Fatalf("the plan does not end with %q:\n%s", expected, &output)
		}
		if err := command.Recover(background, true); err == nil || !strings.HasSuffix(err.Error(), expected) {
			s.Fatalf("recover returned %v, expected a refusal that ends with %q", err, expected)
		}
		if generation := s.findNewestMap().Control.Recovery.Generation; generation != 0 {
			s.Fatalf("the refused recovery has started generation %d of the control group", generation)
		}
		s.recoverWithoutNodes(6, 7)
	})
}
