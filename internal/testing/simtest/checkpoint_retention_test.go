package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// One of five nodes is down, so no stripe of tiles can be written.
func TestPurgeWithANodeDownKeepsACheckpoint(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: longRepairDelay}, func(s *recoveryScenario) {
		s.putTiles(s.newTiles("withdrawn", 1))
		s.deleteTile("old-0/002")
		stagedBytes := s.waitForCheckpoints().StagedBytes
		s.Machines[4].Kill()
		s.Sleep(2 * failoverTime)
		s.deleteTile("withdrawn/000")
		_, err := s.client.Purge(background, simcluster.Bucket, "withdrawn/")
		s.Require(err)
		s.Require(s.client.CreateBucket(background, "second"))
		s.Sleep(3 * time.Second)
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
		if buckets := slices.Sorted(maps.Keys(s.findNewestMap().Buckets)); !slices.Contains(buckets, "second") {
			s.Fatalf("the buckets are %s, expected the second too", strings.Join(buckets, ", "))
		}
	})
}

// partRejector fails each write of a new checkpoint's chunk while isActive is set.
type partRejector struct {
	rpc.Transport
	isActive *bool
}

func (r partRejector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if *r.isActive && method == rpc.MethodWriteChunk {
		if id := chunkstore.ReadChunkID(wire.NewReader(body[0][1:])); checkpoint.IsPart(id.Segment) && id.Write == id.Segment.WriteID {
			return nil, rpc.RemoteError("injected failure of a checkpoint")
		}
	}
	return r.Transport.Call(ctx, address, method, timeout, body...)
}

// Compaction moves a quarter of the tiles while no checkpoint can be written for two minutes. Then the capacity disks are replaced, one by one.
func TestFailingCheckpointsKeepTheSegmentsThatTheLastOneNames(t *testing.T) {
	isFailing := false
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }}
	options.Settings.ReclaimTime = 4 * time.Second
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, undo := s.waitForCheckpoints().StagedBytes, s.allowUndo()
		isFailing = true
		for index, key := range slices.Sorted(maps.Keys(s.allowed)) {
			if index%4 != 0 {
				s.deleteTile(key)
			}
		}
		s.Sleep(2 * time.Minute)
		if current := s.GetStatus(); current.CapacityBytesWritten["compaction"] == 0 || current.CheckpointLagSeconds < 100 {
			s.Fatalf("the writes are %v, and the checkpoint lags by %.0f s; expected a compaction and no checkpoint", current.CapacityBytesWritten, current.CheckpointLagSeconds)
		}
		for _, machine := range s.Machines {
			machine.Kill()
			machine.WipeCapacityDisks()
			machine.Start()
			s.Sleep(30 * time.Second)
		}
		loseSSDs(s.Machines)
		isFailing = false
		undo()
		s.requireRecovery(true, "its checkpoint")
		s.verifyAfterUndo(stagedBytes)
	})
}

// The map compresses to about 200 KB, so one run for it delays the next by over 10 s.
func TestLargeMapIsCheckpointedAfterARevocationAndShowsItsLag(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		for number := range 8 {
			rules := make([]clustermap.LifecycleRule, 100)
			for index := range rules {
				rules[index] = clustermap.LifecycleRule{ID: fmt.Sprint(index), Age: 24 * time.Hour}
				for len(rules[index].Prefix) < 400 {
					rules[index].Prefix += strconv.FormatUint(s.World.Rand.Uint64(), 36)
				}
			}
			bucket := fmt.Sprint("bucket-", number)
			s.Require(errors.Join(s.client.CreateBucket(background, bucket), s.client.SetBucketLifecycle(background, bucket, rules)))
		}
		s.waitForCheckpoints()
		s.Require(s.client.CreateBucket(background, "prompt"))
		s.Sleep(2 * time.Second)
		s.Require(s.client.CreateBucket(background, "delayed"))
		s.Sleep(4 * time.Second)
		lag := s.GetStatus().CheckpointLagSeconds
		s.waitForCheckpoints()
		s.Sleep(time.Minute)
		credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}}
		for _, action := range []control.AdminAction{control.CreateCredential, control.RevokeCredential} {
			_, err := s.Administer(control.AdminRequest{Action: action, AccessKey: "REVOKED", Credential: credential})
			s.Require(err)
			s.Sleep(3 * time.Second)
		}
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		if _, hasReturned := s.findNewestMap().Credentials["REVOKED"]; hasReturned || lag == 0 {
			s.Fatalf("whether the revoked credential has returned is %v, and the lag of the delayed bucket was %.0f s", hasReturned, lag)
		}
	})
}

// The survivors of a compaction, and then those of a purge, are too few to fill a stripe.
func TestRewrittenSurvivorsOutliveEverySSD(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: 4 * time.Second}}, func(s *recoveryScenario) {
		for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
			if !strings.HasPrefix(key, "old-0/01") {
				s.deleteTile(key)
			}
		}
		s.waitForCheckpoints()
		s.deleteTile("old-0/010")
		_, err := s.client.Purge(background, simcluster.Bucket, "old-0/")
		s.Require(err)
		s.waitForCheckpoints()
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.requireOnlyStagedLoss(0)
	})
}

// With one of five nodes down, the segment of the deleted tile cannot be rewritten.
func TestPurgeThatKeepsFailingReturnsItsError(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, Settings: longRepairDelay}, func(s *recoveryScenario) {
		s.Machines[4].Kill()
		s.Sleep(2 * failoverTime)
		err := errors.New("the purge is still running")
		s.Main.Go(func() { _, err = s.client.Purge(background, simcluster.Bucket, "old-0/") })
		s.Sleep(80 * time.Second)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "too few healthy nodes") {
			s.Fatalf("the purge returned %v, expected ErrUnavailable with its cause", err)
		}
	})
}

// The checkpointed map lacks a child that has sealed tiles.
func TestChunksOfAShardThatARecoveryHasLostAreFreed(t *testing.T) {
	isFailing, options := false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = partRejector{config.Transport, &isFailing}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, undo := s.waitForCheckpoints().StagedBytes, s.allowUndo()
		isFailing = true
		s.splitShard()
		s.writeSlides("later")
		loseSSDs(s.Machines)
		isFailing = false
		undo()
		s.requireRecovery(true, "Recovered groups: 2")
		s.verifyAfterUndo(stagedBytes)
	})
}
