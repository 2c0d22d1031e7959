package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// Long keys make the checkpoint lag by more than the reserve of a full cluster.
func TestFullClusterReclaimsAlthoughItsCheckpointExceedsTheFixedReserve(t *testing.T) {
	checkReclaimWithLargeCheckpoint(t, 0)
}

// The parent's checkpoint waits for the first one of its child.
func TestFullClusterReclaimsAlthoughTheCheckpointOfAChildExceedsTheFixedReserve(t *testing.T) {
	checkReclaimWithLargeCheckpoint(t, 7000)
}

func checkReclaimWithLargeCheckpoint(t *testing.T, splitTileCount int64) {
	t.Parallel()
	t.Run("short_keys", func(t *testing.T) { checkReclaimAfterDeletes(t, splitTileCount, false) })
	t.Run("long_keys", func(t *testing.T) { checkReclaimAfterDeletes(t, splitTileCount, true) })
}

// If deletesLongKeys, the smaller checkpoint ends the pressure, and compaction then waits for the budget of further puts.
func checkReclaimAfterDeletes(t *testing.T, splitTileCount int64, deletesLongKeys bool) {
	t.Parallel()
	const reclaimTime, tileSize, nameLength, shortKeyLength, batchSize = 20 * time.Second, 1500, 900, 20, 100
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 8 << 20, Settings: clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 32 << 10}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = splitTileCount }
	runTrial(t, options, func(r *trial) {
		store := r.observer.client
		putTilesNamed(r.Cluster, store, 300, 6000, func(index int) string { return fmt.Sprint("first/", index) })
		r.Sleep(10 * time.Second)
		var deletedKeys []string
		isRefilling := false
		putBatch := func() error {
			tiles := make([]client.Tile, batchSize)
			for index := range tiles {
				tiles[index] = client.Tile{Key: "tiles/" + getRandomName(r.random.Int(), nameLength), Data: make([]byte, tileSize)}
				if (index%5 < 2 || isRefilling) && !deletesLongKeys {
					tiles[index].Key = tiles[index].Key[:shortKeyLength]
				}
			}
			results := store.PutBatch(background, simcluster.Bucket, tiles)
			for index, result := range results {
				if index%5 < 2 && result.Err == nil {
					deletedKeys = append(deletedKeys, tiles[index].Key)
				}
			}
			return results[0].Err
		}
		// A split can refuse puts for 6 s although space is left.
		for acceptedAt := r.World.Now(); r.World.Now() < acceptedAt+7*time.Second; r.Sleep(100 * time.Millisecond) {
			if putBatch() == nil {
				acceptedAt = r.World.Now()
			} else {
				r.Sleep(time.Second)
			}
		}
		if hasSplit := r.GetStatus().ShardCount > 1; hasSplit != (splitTileCount > 0) {
			r.Fatalf("hasSplit is %t with splitTileCount %d", hasSplit, splitTileCount)
		}
		for _, result := range store.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			r.Require(result.Err)
		}
		deletedBytes := int64(len(deletedKeys) * tileSize)
		r.Sleep(time.Second)
		r.WaitForStatus("half of the deleted bytes reclaimed, or the end of the pressure after deletes of long keys", 3*reclaimTime, func(current *status.Status) bool {
			hasPressure := clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) >= compaction.PressureFillPercent
			return current.DeadBytes <= deletedBytes/2 || deletesLongKeys && !hasPressure
		})
		isRefilling = true
		deadline, acceptedBytes := r.World.Now()+3*reclaimTime, int64(0)
		for r.Sleep(time.Second); r.GetStatus().DeadBytes > deletedBytes/2 || acceptedBytes < deletedBytes/2; {
			if r.World.Now() > deadline {
				r.Fatalf("of %d deleted bytes, %d are dead and %d were written again; expected half of them reclaimed",
					deletedBytes, r.GetStatus().DeadBytes, acceptedBytes)
			}
			if putBatch() == nil {
				acceptedBytes += batchSize * tileSize
			}
			r.Sleep(500 * time.Millisecond)
		}
	})
}

// The parent and the child both reserve space for the child's checkpoints, until the parent has dropped those records.
// About every second schedule has a seal in that time.
func TestKnownBugSplitRefusesPutsBeforeTheClusterIsFull(t *testing.T) {
	knownbug.ExpectFailure(t, "puts were refused as full, and accepted again", func(t *testing.T) {
		for seed := uint64(0); seed < 16 && !t.Failed(); seed++ {
			checkFirstRefusalAfterASplit(t, seed)
		}
	})
}

func checkFirstRefusalAfterASplit(t *testing.T, seed uint64) {
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, CapacitySize: 7680 << 10, Settings: clustermap.Settings{ChunkSize: 32 << 10}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = 7000 }
	runTrial(t, options, func(r *trial) {
		for err := error(nil); !errors.Is(err, client.ErrFull); r.Sleep(100 * time.Millisecond) {
			tiles := make([]client.Tile, 100)
			for index := range tiles {
				tiles[index] = client.Tile{Key: "tiles/" + getRandomName(r.random.Int(), 900), Data: make([]byte, 1500)}
			}
			err = r.observer.client.PutBatch(background, simcluster.Bucket, tiles)[0].Err
		}
		r.Sleep(10 * time.Second)
		_, err := r.observer.client.Put(background, simcluster.Bucket, r.newTile("tiles/last", 1500))
		if fillPercent := clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes); fillPercent < 92 && err == nil {
			r.Fatalf("puts were refused as full, and accepted again at %d%%", fillPercent)
		}
	})
}

// partRefuser reports the failures of a partRejector as full disks while isFull is set.
type partRefuser struct {
	partRejector
	isFull *bool
}

func (r partRefuser) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := r.partRejector.Call(ctx, address, method, timeout, body...)
	if *r.isFull && errors.Is(err, rpc.RemoteError("injected failure of a checkpoint")) {
		return nil, chunkstore.ErrFull
	}
	return response, err
}

func TestRefusedCheckpointFreesNoCompactedSegment(t *testing.T) {
	isFailing, isFull := false, false
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport = partRefuser{partRejector{config.Transport, &isFailing}, &isFull}
	}}
	options.Settings.ReclaimTime = 4 * time.Second
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		checkpointed, undo := s.waitForCheckpoints(), s.allowUndo()
		isFailing = true
		s.writeSlides("later")
		for index, key := range slices.Sorted(maps.Keys(s.allowed)) {
			if index%4 != 0 {
				s.deleteTile(key)
			}
		}
		// A node that has refused a checkpoint gets no chunk of a compaction either.
		s.WaitForStatus("a compaction", time.Minute, func(current *status.Status) bool {
			return current.CapacityBytesWritten["compaction"] > 0
		})
		isFull = true
		s.Sleep(time.Second)
		expectedBytes := s.GetStatus().DeadBytes
		s.Sleep(30 * time.Second)
		if deadBytes := s.GetStatus().DeadBytes; deadBytes < expectedBytes {
			s.Fatalf("%d bytes are dead, expected all %d until a checkpoint", deadBytes, expectedBytes)
		}
		loseSSDs(s.Machines)
		isFailing, isFull = false, false
		undo()
		s.requireRecovery(true, "its checkpoint")
		s.verifyAfterUndo(checkpointed.StagedBytes)
	})
}
