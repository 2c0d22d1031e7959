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
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// Long keys make the checkpoint lag by more than the reserve of a full cluster.
func TestFullClusterReclaimsAlthoughItsCheckpointCannotFit(t *testing.T) {
	checkReclaimWithoutCheckpoint(t, 0)
}

// The parent's checkpoint waits for the first one of its child, which does not fit.
func TestFullClusterReclaimsAlthoughTheCheckpointOfAChildCannotFit(t *testing.T) {
	checkReclaimWithoutCheckpoint(t, 12000)
}

func checkReclaimWithoutCheckpoint(t *testing.T, splitTileCount int64) {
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
		r.Sleep(time.Second)
		r.WaitForStatus("half of the deleted bytes reclaimed", 3*reclaimTime, func(current *status.Status) bool {
			return current.DeadBytes <= int64(len(deletedKeys)*tileSize)/2
		})
		r.waitUntil(putBatch)
	})
}

// partRefuser reports the failures of a partRejector as full disks.
type partRefuser struct{ partRejector }

func (r partRefuser) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := r.partRejector.Call(ctx, address, method, timeout, body...)
	if errors.Is(err, rpc.RemoteError("injected failure of a checkpoint")) {
		return nil, chunkstore.ErrFull
	}
	return response, err
}

func TestRefusedCheckpointFreesOnlyTheSegmentsThatTheLastOneDoesNotNeed(t *testing.T) {
	isFailing := false
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport = partRefuser{partRejector{config.Transport, &isFailing}}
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
		deletedBytes := s.GetStatus().LiveBytes * 3
		s.Sleep(30 * time.Second)
		// The segments of the checkpoint have two thirds of deletedBytes, and may be wholly dead.
		if deadBytes := s.GetStatus().DeadBytes; deadBytes > deletedBytes*4/5 {
			s.Fatalf("%d of %d deleted bytes are dead, expected only those of the checkpoint", deadBytes, deletedBytes)
		}
		loseSSDs(s.Machines)
		isFailing = false
		undo()
		s.requireRecovery(true, "its checkpoint")
		s.verifyAfterUndo(checkpointed.StagedBytes)
	})
}
