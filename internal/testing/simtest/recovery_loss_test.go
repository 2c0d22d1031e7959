package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
)

// reportRejector is the output of an operator who gets the plan, but not the report.
type reportRejector struct{}

func (reportRejector) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("Recovered groups")) {
		return 0, errInjected
	}
	return len(text), nil
}

func (s *recoveryScenario) listChunkIDs(machine *simcluster.Machine) (ids []chunkstore.ChunkID) {
	for _, chunk := range (&trial{Cluster: s.Cluster}).listChunks(machine) {
		ids = append(ids, chunk.ID)
	}
	return ids
}

// countChunks leaves out checkpoints, which a recovery writes.
func (s *recoveryScenario) countChunks() (count int) {
	for _, machine := range s.Machines {
		count += len(slices.DeleteFunc(s.listChunkIDs(machine), func(id chunkstore.ChunkID) bool { return checkpoint.IsPart(id.Segment) }))
	}
	return count
}

// The two survivors were down while a slide was sealed and a tile was deleted. No checkpoint has that either:
// none is found, or the other members fail before it is due.
func TestChunksOfLostEntriesStayUntilTheReport(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 9, ShardCount: 1}
	t.Run("no checkpoint", func(t *testing.T) {
		testChunksOfLostEntries(t, hideCheckpoints(options), 3*time.Second, "its node last ran with a leader")
	})
	t.Run("earlier checkpoint", func(t *testing.T) { testChunksOfLostEntries(t, options, checkpoint.QuietDelay/2, "20") })
}

func testChunksOfLostEntries(t *testing.T, options simcluster.Options, failureDelay time.Duration, lossStart string) {
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, members := s.GetStatus().StagedBytes, s.chooseMembers(1, 5)
		survivors, lost := members[:2], members[2:]
		for _, machine := range survivors {
			machine.Kill()
		}
		s.Sleep(5 * time.Second)
		countBefore := s.countChunks()
		s.putTiles(s.newTiles("late", 200))
		s.Require(s.client.Delete(background, simcluster.Bucket, "old-0/000"))
		s.Sleep(failureDelay)
		for _, machine := range lost {
			machine.Kill()
			machine.WipeSSD()
		}
		startIfStopped(members...)
		count := s.countChunks()
		if count <= countBefore {
			s.Fatalf("the disks have %d chunks, expected more than %d", count, countBefore)
		}
		command := s.newCommand(nil)
		command.Output = reportRejector{}
		if err := command.Recover(background, true); !errors.Is(err, errInjected) {
			s.Fatalf("recover returned %v, expected the error of its output", err)
		}
		s.Sleep(time.Minute)
		if remaining := s.countChunks(); remaining != count {
			s.Fatalf("the disks have %d chunks before the report, expected all %d", remaining, count)
		}
		s.runRecovery(true, "shard 1: changes may be lost since "+lossStart, "CAN RETURN")
		s.Sleep(30 * time.Second)
		if remaining := s.countChunks(); remaining != countBefore {
			s.Fatalf("the disks have %d chunks after the report, expected the %d that the index refers to", remaining, countBefore)
		}
		for _, lostTile := range s.newTiles("late", 200) {
			s.allowed[lostTile.Key] = [][]byte{nil}
		}
		s.verifyRecovered(stagedBytes)
	})
}

func TestRevokedNodeFreesNoChunk(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 9, ShardCount: 1}, func(s *recoveryScenario) {
		absent := s.chooseMembers(1, 3)
		holder := s.Machines[slices.IndexFunc(s.Machines, func(machine *simcluster.Machine) bool {
			return !slices.Contains(absent, machine) && len(s.listChunkIDs(machine)) > 0
		})]
		chunks := chunkstore.NewNodeClient(s.Network.Attach(s.Main, "fenced:1", ""), absent[0].Node.Identity.Incarnation)
		s.Require(chunks.Free(holder.Address, []chunkstore.ChunkID{{}}))
		s.failUnderLoad(absent, func(*simcluster.Machine) {})
		s.runRecovery(true, "fenced permanently")
		ids := s.listChunkIDs(holder)
		if err := chunks.Free(holder.Address, ids); err == nil || len(s.listChunkIDs(holder)) != len(ids) {
			s.Fatalf("a free by a revoked node returned %v, and left %d of %d chunks", err, len(s.listChunkIDs(holder)), len(ids))
		}
	})
}

func TestShardWithLostTilesSplits(t *testing.T) {
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 900 }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, lost := s.GetStatus().StagedBytes, s.chooseMembers(1, 3)
		s.failUnderLoad(lost, (*simcluster.Machine).WipeSSD)
		startIfStopped(lost...)
		s.runRecovery(true, "UNREADABLE TILES")
		s.writeSlides("more")
		s.WaitForStatus("a split", time.Minute, func(*status.Status) bool { return len(s.findNewestMap().Shards) > 1 })
		s.verifyRecovered(stagedBytes)
	})
}

func TestTilesOfStripesBeyondTheirParityAreListed(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.CacheSize, config.PayloadCacheSize = 1, -1 }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		emptied := s.chooseMembers(1, 3)
		for _, machine := range emptied {
			machine.Kill()
			machine.WipeCapacityDisks()
		}
		startIfStopped(emptied...)
		s.Sleep(10 * time.Second)
		unreadable := s.requireListed()
		if len(unreadable) == 0 {
			s.Fatalf("no tile is unreadable without three of five capacity disks")
		}
		// The readable tiles of the broken stripes get their redundancy back.
		for index, key := range unreadable {
			if index%2 == 0 {
				s.deleteTile(key)
			} else {
				s.putTiles([]client.Tile{{Key: key, Data: []byte("scanned again")}})
			}
		}
		s.WaitUntilHealthy()
		for _, machine := range slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return slices.Contains(emptied, machine) }) {
			machine.Destroy()
		}
		s.Sleep(5 * time.Second)
		if unreadable := s.readAll(); len(unreadable) > 0 {
			s.Fatalf("%d tiles are unreadable without the two machines that kept their chunks", len(unreadable))
		}
	})
}

func TestLargeObjectWithLostPiecesIsListedOnceByItsKey(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		content := bytes.Repeat([]byte("large"), 400_000)
		_, err := s.client.PutObject(background, simcluster.Bucket, client.Object{Key: "scans/1.tiff", Content: bytes.NewReader(content)})
		s.Require(err)
		emptied := s.chooseMembers(1, 3)
		s.failUnderLoad(emptied, (*simcluster.Machine).WipeCapacityDisks)
		startIfStopped(emptied...)
		s.Sleep(10 * time.Second)
		var objects []string
		s.Require(s.newCommand(nil).VisitUnreadable(background, func(bucket, key string) {
			if strings.HasPrefix(key, "scans/") {
				objects = append(objects, bucket+" "+key)
			}
		}))
		if expected := []string{simcluster.Bucket + " scans/1.tiff"}; !slices.Equal(objects, expected) {
			s.Fatalf("the listed objects are %q, expected %q", objects, expected)
		}
	})
}

// requireIncompleteObjects deletes the objects with keys one by one, and restarts the control leader in between. The health must count those that remain.
func (s *recoveryScenario) requireIncompleteObjects(keys []string) {
	s.T.Helper()
	s.Require(s.newCommand(nil).VisitUnreadable(background, func(bucket, key string) {
		if !slices.Contains(keys, key) {
			s.Require(s.client.Delete(background, bucket, key))
		}
	}))
	for index, key := range keys {
		s.Sleep(15 * time.Second)
		current, expected := s.GetStatus(), fmt.Sprintf("pieces of %d large objects", len(keys)-index)
		if current.Health == status.HealthOK || !strings.Contains(strings.Join(current.Problems, "\n"), expected) {
			s.Fatalf("the health is %s with the problems %q, although %q lack a piece", current.Health, current.Problems, keys[index:])
		}
		s.Require(s.client.Delete(background, simcluster.Bucket, key))
		if index == len(keys)-1 {
			// The next check finds no bucket.
			s.Require(errors.Join(getError(s.client.DeletePrefix(background, simcluster.Bucket, "", time.Time{})), s.client.DeleteBucket(background, simcluster.Bucket)))
		} else if index%2 == 1 {
			leader := s.Machines[slices.IndexFunc(s.Machines, func(machine *simcluster.Machine) bool {
				return machine.Node != nil && machine.Node.Identity.NodeID == current.ControlLeader
			})]
			leader.Kill()
			s.Sleep(5 * time.Second)
			leader.Start()
		}
	}
	s.WaitUntilHealthy()
	s.Sleep(10 * time.Second)
	if current := s.GetStatus(); current.Health != status.HealthOK {
		s.Fatalf("the health is %s after the deletes, with the problems %q", current.Health, current.Problems)
	}
}
