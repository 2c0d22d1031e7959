package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

// overwriteSealedTiles stages new content for one tile of each slide, and returns the keys.
func (s *recoveryScenario) overwriteSealedTiles(index int) (keys []string) {
	for slide := range 4 {
		key := fmt.Sprintf("old-%d/%03d", slide, index)
		s.putTiles([]client.Tile{{Key: key, Data: []byte("second")}})
		keys = append(keys, key)
	}
	return keys
}

func (s *recoveryScenario) requireReadable(keys []string) {
	s.T.Helper()
	for _, key := range s.readAll() {
		if slices.Contains(keys, key) {
			s.Fatalf("tile %s has neither content", key)
		}
	}
}

func TestEveryStagedOverwriteOutlivesEverySSD(t *testing.T) {
	t.Parallel()
	smallDiskOptions := singleShardOptions
	smallDiskOptions.CapacitySize = 16 << 20
	for name, test := range map[string]struct {
		options       simcluster.Options
		before, after func(s *recoveryScenario)
	}{
		"after other early seals": {options: singleShardOptions, before: func(s *recoveryScenario) {
			for index := range 4 {
				s.overwriteSealedTiles(10 + index)
				s.waitForCheckpoints()
			}
		}},
		"on nearly full disks": {options: smallDiskOptions, before: func(s *recoveryScenario) {
			isNearlyFull := func(node clustermap.Node) bool { return node.FillPercent >= compaction.PressureFillPercent }
			for index := 0; !slices.ContainsFunc(s.findNewestMap().Nodes, isNearlyFull); index++ {
				s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newObject(fmt.Sprint("filler/", index), make([]byte, 1<<20)))))
				s.Sleep(3 * time.Second)
			}
		}},
		"before a restart": {options: singleShardOptions, after: func(s *recoveryScenario) {
			s.Sleep(500 * time.Millisecond)
			for _, machine := range s.Machines {
				machine.Process.Go(func() { s.Require(machine.Node.Host.TruncateLog()) }) // A start then replays no overwrite.
			}
			s.Sleep(time.Second)
			for _, machine := range s.Machines {
				machine.Kill()
			}
			startIfStopped(s.Machines...)
		}},
		"before a split": {options: splittingOptions, after: (*recoveryScenario).splitShard},
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryScenario(t, test.options, func(s *recoveryScenario) {
				if test.before != nil {
					test.before(s)
				}
				s.Sleep(checkpointTime)
				keys := s.overwriteSealedTiles(2)
				if test.after != nil {
					test.after(s)
				}
				s.restoreFromCheckpoints()
				s.requireReadable(keys)
			})
		})
	}
}

// Four nodes can store a checkpoint, but no stripe of tiles.
func TestOverwriteThatCannotBeSealedIsListedAfterTheLossOfEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.Machines[4].Kill()
		s.Sleep(2 * failoverTime)
		undo := s.allowUndo()
		keys := s.overwriteSealedTiles(2)
		undo()
		s.Sleep(time.Minute)
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint", "changes may be lost since 20")
		s.requireListedUntilPutAgain(keys)
	})
}

// Some overwrites arrive between the early seal and the snapshot of each checkpoint.
func TestOverwritesDuringACheckpointAreListedAfterTheLossOfEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		const key = "old-0/002"
		s.waitForCheckpoints()
		undo := s.allowUndo()
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large")))) // It makes a checkpoint due.
		for deadline := s.Main.Now() + checkpoint.BusyDelay + time.Second; s.Main.Now() < deadline; {
			s.putTiles([]client.Tile{{Key: key, Data: []byte("second")}})
		}
		undo()
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.requireListedUntilPutAgain([]string{key})
	})
}

// The completion copies the only piece into a tile.
func TestSmallMultipartUploadIsSealedOnce(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		expected := s.waitForCheckpoints().CapacityBytesWritten["seal"]
		id, parts, err := uploadParts(background, s.client, "small/0", make([]byte, 3000))
		s.Require(err)
		s.Sleep(3 * time.Minute)
		s.Require(getError(s.client.CompleteUpload(background, simcluster.Bucket, "small/0", id, parts, client.Attributes{}, client.Condition{})))
		if sealedBytes := s.waitForCheckpoints().CapacityBytesWritten["seal"]; sealedBytes != expected {
			s.Fatalf("seals have written %d bytes, expected %d", sealedBytes, expected)
		}
	})
}

func TestSmallLastPartOutlivesEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		id, parts, err := uploadParts(background, s.client, largeObjectKey, make([]byte, client.MinPartSize), []byte("last"))
		s.Require(err)
		s.Require(getError(s.client.CompleteUpload(background, simcluster.Bucket, largeObjectKey, id, parts, client.Attributes{}, client.Condition{})))
		s.restoreFromCheckpoints()
		s.requireLargeObject()
	})
}

// Every two minutes, a run takes 16 KiB and pads a stripe.
func TestSlowOverwritesStayWithinTheAmplificationLimit(t *testing.T) {
	var tiles []client.Tile
	prepare := func(r *trial) { tiles = r.putNumberedTiles("slide", 200, 6000) }
	expectExcessAmplification(t, simcluster.Options{}, prepare, func(r *trial) {
		for _, overwritten := range tiles[:30] {
			r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, overwritten)))
			r.Sleep(20 * time.Second)
		}
	})
}

// After a restart, the write budget admits one seal at a time. Interleaved slides keep more than a stripe staged.
func TestOverwritesOfSeveralStripesAreSealedUnderTheSealLimit(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		s.WaitUntilHealthy()
		s.Sleep(checkpointTime)
		var keys []string
		for index := 2; index < 50; index++ {
			for slide := range 4 {
				overwritten := s.newTiles(fmt.Sprint("old-", slide), index+1)[index:]
				s.putTiles(overwritten)
				keys = append(keys, overwritten[0].Key)
			}
		}
		s.Sleep(checkpoint.BusyDelay + 3*time.Second)
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.requireReadable(keys)
	})
}
