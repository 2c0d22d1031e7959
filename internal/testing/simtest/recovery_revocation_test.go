package simtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// newNodeCommand returns a command that has the node secret.
func (s *recoveryScenario) newNodeCommand(process *sim.Process, output io.Writer) *recovery.Command {
	return &recovery.Command{
		Scheduler: process, Transport: s.Network.Attach(process, fmt.Sprint("operator-", s.World.Now().Nanoseconds(), ":1"), ""),
		Addresses: s.GetAddresses(), Output: output, NodeSecrets: []string{simcluster.NodeSecret},
	}
}

func (s *recoveryScenario) recoverWithoutNodes(ids ...clustermap.NodeID) {
	s.T.Helper()
	command := s.newNodeCommand(s.Main, io.Discard)
	command.AbandonedNodes = ids
	s.Require(command.Recover(background, true))
	s.client = s.Dial(s.Main, "later-client:1")
}

// isolateThreeMembers cuts off the nodes 1 to 3 and a client, and returns a command on the other side.
func (s *recoveryScenario) isolateThreeMembers() (*client.Client, *recovery.Command) {
	s.waitForCheckpoints()
	const isolatedAddress = "isolated-client:1"
	isolatedClient, addresses := s.Dial(s.Main, isolatedAddress), s.GetAddresses()
	s.Network.Partition(append(slices.Clone(addresses[:3]), isolatedAddress), append(slices.Clone(addresses[3:]), "operator:1", "later-client:1"))
	command := s.newCommand(&strings.Builder{})
	command.Transport, command.Addresses = s.Network.Attach(s.Main, "operator:1", ""), addresses[3:]
	return isolatedClient, command
}

// Three members of the control group and of the shard keep running behind a partition, beyond the repair delay, and restart.
func TestRevokedMembersBehindAPartitionStopServing(t *testing.T) {
	options := simcluster.Options{NodeCount: 9, ShardCount: 1, Settings: clustermap.Settings{RepairDelay: 30 * time.Second}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		isolatedClient, command := s.isolateThreeMembers()
		s.Require(recoverAsPrinted(command, true))
		s.Require(s.Dial(s.Main, "later-client:1").Delete(background, simcluster.Bucket, "old-5/098"))
		requireRefusals := func(when string) {
			if _, err := isolatedClient.Head(background, simcluster.Bucket, "old-5/098"); err == nil {
				s.Fatalf("the revoked members have served a deleted tile %s", when)
			}
			if _, err := isolatedClient.Put(background, simcluster.Bucket, client.Tile{Key: "old-5/new"}); err == nil {
				s.Fatalf("the revoked members have acknowledged a put %s", when)
			}
		}
		requireRefusals("just after the recovery")
		s.Sleep(time.Minute)
		requireRefusals("after the repair delay")
		for _, machine := range s.Machines[:3] {
			machine.Kill()
			machine.Start()
		}
		requireRefusals("after a restart")
	})
}

// firewalledTransport sends no request to the addresses that isBlocked selects.
type firewalledTransport struct {
	rpc.Transport
	isBlocked func(address string) bool
}

func (t firewalledTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if t.isBlocked(address) {
		return nil, rpc.ErrNotSent
	}
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

// The nodes 1 to 3 accept no connection from the others, but reach them as lease voters.
func TestRecoveryRefusesWhileUnresponsiveMembersRenewTheirLeases(t *testing.T) {
	var blocked []string
	options := singleShardOptions
	options.NodeCount, options.Configure = 9, func(config *node.Config) {
		source := config.Location.Address
		config.Transport = firewalledTransport{config.Transport, func(address string) bool {
			return slices.Contains(blocked, address) && !slices.Contains(blocked, source)
		}}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		command := s.newCommand(&strings.Builder{})
		blocked, command.Addresses = s.GetAddresses()[:3], s.GetAddresses()[3:]
		if err := recoverAsPrinted(command, true); err == nil || !strings.Contains(err.Error(), "repair that link") {
			s.Fatalf("recover returned %v, expected a refusal", err)
		}
		for _, machine := range s.Machines[:3] {
			machine.Kill()
		}
		s.Require(recoverAsPrinted(command, true))
		blocked = nil
	})
}

func TestRecoveryRefusesWhileHalfOfTheNodesMayServe(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 6
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		_, command := s.isolateThreeMembers()
		if err := command.Recover(background, true); err == nil || !strings.Contains(err.Error(), "behind a partition") {
			s.Fatalf("recover returned %v, expected a refusal", err)
		}
		for _, machine := range s.Machines[:3] {
			machine.Kill()
		}
		s.recoverWithoutNodes(1, 2, 3)
		s.deleteTile("old-5/098")
	})
}

func TestNodesThatAllReturnToTheirOldSSDsDoNotServe(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		var removed []simcluster.Machine
		for _, machine := range s.Machines {
			machine.Kill()
			removed = append(removed, *machine)
		}
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.deleteTile("old-0/002")
		exchangeSSDs := func() {
			for index, machine := range s.Machines {
				machine.Kill()
				other := &removed[index]
				machine.SSD, machine.Store, other.SSD, other.Store = other.SSD, other.Store, machine.SSD, machine.Store
			}
			startIfStopped(s.Machines...)
		}
		exchangeSSDs()
		s.Sleep(5 * time.Second)
		for _, machine := range s.Machines {
			if !errors.Is(machine.Failure, chunkstore.ErrIncompatible) {
				s.Fatalf("the failure of %s is %v, expected a refusal to start", machine.Address, machine.Failure)
			}
		}
		exchangeSSDs()
		s.verifyRecovered(stagedBytes)
	})
}

// deleteAndCheckpoint returns the machines that have the chunks of the run with the delete.
func (s *recoveryScenario) deleteAndCheckpoint(key string) []*simcluster.Machine {
	s.waitForCheckpoints()
	var earlier []chunkstore.ChunkID
	for _, machine := range s.Machines {
		earlier = append(earlier, s.listChunkIDs(machine)...)
	}
	s.deleteTile(key)
	s.waitForCheckpoints()
	return slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool {
		return !slices.ContainsFunc(s.listChunkIDs(machine), func(id chunkstore.ChunkID) bool { return !slices.Contains(earlier, id) })
	})
}

// replaceWithSmallBase leaves only the slide "new", and a base of one data chunk, which is readable without any three nodes.
func (s *recoveryScenario) replaceWithSmallBase() {
	s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "old", time.Time{})))
	s.Require(getError(s.client.Purge(background, simcluster.Bucket, "old")))
	s.putTiles(s.newTiles("new", 60))
}

func TestRecoveryFindsTheNewestCheckpointWithoutThreeOfItsNodes(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 9
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.replaceWithSmallBase()
		holders := s.deleteAndCheckpoint("new/002")
		loseSSDs(s.Machines)
		for _, machine := range holders[:3] {
			machine.Kill()
		}
		s.requireRecovery(true, "Recovered groups")
		startIfStopped(holders...)
		s.Sleep(failoverTime)
		if _, err := s.client.Head(background, simcluster.Bucket, "new/002"); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head of the deleted tile returned %v, expected ErrNotFound", err)
		}
	})
}

// The machines that have the chunks of the newest run stay off during the recovery.
func TestRecoveryFindsACheckpointThatIsWhollyOnStoppedNodes(t *testing.T) {
	options := singleShardOptions
	options.NodeCount = 9
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		holders := s.deleteAndCheckpoint("old-0/002")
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

// Machines without any labeled disk stand for destroyed ones.
func TestRecoveryNeedsNoFlagForBlankReplacementMachines(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines[2:] {
			machine.Destroy()
		}
		startIfStopped(s.Machines...)
		s.runRecovery(true, "Recovered groups: 2")
	})
}
