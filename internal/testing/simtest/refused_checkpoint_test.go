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
	const reclaimTime, tileSize, nameLength, batchSize = 20 * time.Second, 1500, 900, 100
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 8 << 20, Settings: clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 32 << 10}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = splitTileCount }
	runTrial(t, options, func(r *trial) {
		store := r.observer.client
		putTilesNamed(r.Cluster, store, 300, 6000, func(index int) string { return fmt.Sprint("first/", index) })
		r.Sleep(10 * time.Second)
		var deletedKeys []string
		putBatch := func() error {
			tiles := make([]client.Tile, batchSize)
			for index := range tiles {
				tiles[index] = client.Tile{Key: "tiles/" + getRandomName(r.random.Int(), nameLength), Data: make([]byte, tileSize)}
				if index%5 < 2 {
					deletedKeys = append(deletedKeys, tiles[index].Key)
				}
			}
			return store.PutBatch(background, simcluster.Bucket, tiles)[0].Err
		}
		for putBatch() == nil {
			r.Sleep(100 * time.Millisecond)
		}
		if hasSplit := r.GetStatus().ShardCount > 1; hasSplit != (splitTileCount > 0) {
			r.Fatalf("hasSplit is %t with splitTileCount %d", hasSplit, splitTileCount)
		}
		for _, result := range store.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			r.Require(result.Err)
		}
		// The smaller checkpoint can end the pressure. Without puts, compaction may then stop only for the write budget.
		deletedBytes := int64(len(deletedKeys) * tileSize)
		r.Sleep(time.Second)
		r.WaitForStatus("half of the deleted bytes reclaimed, or a spent budget without pressure", 3*reclaimTime, func(current *status.Status) bool {
			hasPressure := clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) >= compaction.PressureFillPercent
			return current.DeadBytes <= deletedBytes/2 || !hasPressure && current.CapacityAmplification >= 1.9
		})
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
