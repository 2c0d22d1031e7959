package simtest

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

func TestRecoveryEmptiesAShardWithSegmentsOnlyIfItIsAbandoned(t *testing.T) {
	runRecoveryScenario(t, hideCheckpoints(simcluster.Options{NodeCount: 10}), func(s *recoveryScenario) {
		chunkCount := s.countChunks()
		loseSSDs(s.chooseMembers(1, 5))
		for range 2 {
			s.requireRefusal("shard 1 is not recovered")
			if s.Sleep(time.Minute); s.countChunks() < chunkCount {
				s.Fatalf("the disks have %d chunks, expected all %d", s.countChunks(), chunkCount)
			}
		}
		command := s.newCommand(&strings.Builder{})
		command.AbandonedShards = []clustermap.ShardID{1}
		s.Require(command.Recover(background, true))
		s.WaitUntilHealthy()
	})
}

func TestRecoveryReadsTheMapWithTheAcceptedNodeSecret(t *testing.T) {
	var secret string
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.GetAcceptedNodeSecret = config.GetNodeSecret
		config.GetNodeSecret = func() string { return simcluster.NodeSecret + secret }
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines[:3])
		secret = ", rotated"
		s.runRecovery(true, "Recovered groups")
		s.verifyRecovered(stagedBytes)
		secret = ""
	})
}

// The payloads of sealed tiles in each set-aside journal exceed the capacity of the new one.
func TestRecoverySalvagesOnlyRetainedPayloads(t *testing.T) {
	isJournalSmall := false
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		if isJournalSmall {
			config.JournalCapacity = 8 << 20
		}
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		for index := range 800 {
			s.putTiles([]client.Tile{{Key: fmt.Sprint("burst/", index), Data: bytes.Repeat([]byte{byte(index)}, 40<<10)}})
		}
		s.waitForCheckpoints()
		isJournalSmall = true
		for _, machine := range s.Machines[:3] {
			s.Require(machine.Store.Attach(s.Main).Flush())
			machine.Kill()
			machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
		}
		startIfStopped(s.Machines...)
		s.runRecovery(true, "Recovered groups")
		isJournalSmall = false
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(0)
	})
}

// A member stops with the payload of a staged tile. The shard's checkpoint is newer than its log.
func TestRestoreKeepsTheStagedTilesOfOutdatedMembers(t *testing.T) {
	t.Parallel()
	for _, isSetAside := range []bool{false, true} {
		t.Run(fmt.Sprint("set-aside-", isSetAside), func(t *testing.T) {
			runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
				s.waitForCheckpoints()
				leader, others := s.findShardLeader()
				others[0].Kill()
				others[1].Kill()
				s.Sleep(2 * failoverTime)
				s.putTiles(s.newTiles("staged", 1)) // Three members store it whole.
				startIfStopped(others...)
				s.WaitUntilHealthy()
				s.Require(leader.Store.Attach(s.Main).Flush())
				if leader.Kill(); isSetAside {
					leader.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
				}
				s.Sleep(2 * failoverTime)
				s.deleteTile("old-0/002")
				s.Sleep(checkpoint.MaxDelay + checkpointTime)
				loseSSDs(others)
				leader.Start()
				s.Sleep(time.Second)
				s.requireRecovery(true, "it continues from its checkpoint")
				s.WaitUntilHealthy()
				if slices.Contains(s.requireListed(), "staged/000") {
					s.Fatalf("the staged tile is lost, although its payload has survived")
				}
				s.verifyAfterUndo(math.MaxInt64)
			})
		})
	}
}

// The rotation follows a comparison of the map with its checkpoint, and the old secret is no longer accepted.
func TestRotatedNodeSecretReachesTheCheckpointOfTheMap(t *testing.T) {
	var secret string
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.GetNodeSecret = func() string { return simcluster.NodeSecret + secret }
	}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.Require(s.client.CreateBucket(background, "second"))
		s.Sleep(1500 * time.Millisecond)
		secret += ", rotated"
		s.Sleep(2 * time.Second)
		loseSSDs(s.Machines)
		s.Require(getError(s.recoverAsNode(true, simcluster.NodeSecret+secret)))
	})
}
