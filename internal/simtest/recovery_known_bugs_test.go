package simtest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/checkpoint"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

func expectRecoveryFailure(t *testing.T, failurePattern string, options simcluster.Options, scenario func(s *recoveryScenario)) {
	knownbug.ExpectFailure(t, failurePattern, func(t *testing.T) { runRecoveryScenario(t, options, scenario) })
}

var singleShardOptions = simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: longRepairDelay}

// findShardLeader returns the machine that leads the only shard, and all others.
func (s *recoveryScenario) findShardLeader() (leader *simcluster.Machine, others []*simcluster.Machine) {
	index := slices.IndexFunc(s.GetStatus().Nodes, func(node status.Node) bool { return node.LeaderCount > 0 })
	return s.Machines[index], slices.Delete(slices.Clone(s.Machines), index, index+1)
}

// The pieces of the first content are freed before a checkpoint has the second.
func TestOverwrittenLargeObjectOutlivesEverySSD(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	expectRecoveryFailure(t, "the object has neither content: .*too few chunks", options, func(s *recoveryScenario) {
		_, err := s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))
		s.Require(err)
		s.writeSlides("filler") // It seals the last piece.
		s.waitForCheckpoints()
		isFailing = true
		_, err = s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))
		s.Require(err)
		s.Sleep(checkpoint.BusyDelay)
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		if err := s.readLargeObject(); err != nil {
			s.Fatalf("the object has neither content: %v", err)
		}
	})
}

func TestHealthReturnsAfterARecoveryUndoesDeletes(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	expectRecoveryFailure(t, "the health is unavailable", options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		isFailing = true
		for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
			s.deleteTile(key)
		}
		s.Sleep(checkpoint.BusyDelay)
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		s.Sleep(time.Minute)
		if health := s.GetStatus().Health; health != status.HealthOK {
			s.Fatalf("the health is %s, expected ok", health)
		}
	})
}

// The only survivor is a leader that was cut off with a delete in its log, which it never committed.
func TestRecoveryDeletesNoHeldTile(t *testing.T) {
	expectRecoveryFailure(t, "tile old-0/002 gave a wrong answer", singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		leader, others := s.findShardLeader()
		s.Network.Partition([]string{leader.Address}, listAddresses(others))
		ctx, cancel := context.WithCancel(background)
		s.Main.Go(func() { _ = s.client.Delete(ctx, simcluster.Bucket, "old-0/002") })
		s.Sleep(50 * time.Millisecond)
		cancel()
		leader.Kill()
		s.Sleep(2 * failoverTime)
		s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation", Prefix: "old-0/"}))
		_, _, err := s.client.Get(background, simcluster.Bucket, "old-0/002")
		s.Require(err)
		s.Sleep(checkpointTime)
		loseSSDs(others)
		s.Network.Heal()
		leader.Start()
		s.requireRecovery(true, "Recovered groups")
		s.readAll()
	})
}

// Three members of the control group and of the shard keep running behind a partition.
func TestFencedMembersBehindAPartitionServeNoClient(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 9
	expectRecoveryFailure(t, "the fenced members have served a deleted tile", options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		const isolatedAddress = "isolated-client:1"
		isolatedClient, addresses := s.Dial(s.Main, isolatedAddress), s.GetAddresses()
		s.Network.Partition(append(slices.Clone(addresses[:3]), isolatedAddress), append(slices.Clone(addresses[3:]), "operator:1", "later-client:1"))
		command := s.newCommand(&strings.Builder{})
		command.Transport, command.Addresses = s.Network.Attach(s.Main, "operator:1", ""), addresses[3:]
		s.Require(command.Recover(background, true))
		s.Require(s.Dial(s.Main, "later-client:1").Delete(background, simcluster.Bucket, "old-5/098"))
		s.Sleep(time.Minute)
		if _, err := isolatedClient.Head(background, simcluster.Bucket, "old-5/098"); err == nil {
			s.Fatalf("the fenced members have served a deleted tile")
		}
	})
}

// All chunks of the newest run are on three of nine machines, which stay off during the recovery.
func TestRecoveryFindsACheckpointThatIsWhollyOnStoppedNodes(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 9
	expectRecoveryFailure(t, "the checkpointed delete is undone", options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		var earlier []chunkstore.ChunkID
		for _, machine := range s.Machines {
			earlier = append(earlier, s.listChunkIDs(machine)...)
		}
		s.deleteTile("old-0/002")
		s.waitForCheckpoints()
		holders := slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool {
			return !slices.ContainsFunc(s.listChunkIDs(machine), func(id chunkstore.ChunkID) bool { return !slices.Contains(earlier, id) })
		})
		loseSSDs(s.Machines)
		for _, machine := range holders {
			machine.Kill()
		}
		_, err := s.recoverAsNode(true, simcluster.NodeSecret)
		startIfStopped(holders...)
		s.Sleep(failoverTime)
		s.requireRecovery(true)
		if _, headErr := s.client.Head(background, simcluster.Bucket, "old-0/002"); headErr == nil {
			s.Fatalf("the checkpointed delete is undone, and the first recovery returned %v", err)
		}
	})
}
