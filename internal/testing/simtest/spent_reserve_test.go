package simtest

import (
	"errors"
	"math"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// Leaders of version 2 can spend compaction's reserve on parts of shared segments, which frees none of them.
// Chunks of a future term, which no sweep frees, model those parts.
func TestCompactionResumesAfterItsReserveIsSpent(t *testing.T) {
	t.Parallel()
	const reclaimTime, tileCount, tileSize = 20 * time.Second, 1600, 12_000
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 8 << 20, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}
	runTrial(t, options, func(r *trial) {
		tiles := putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, func(index int) string { return "tiles/" + getRandomName(index, 16) })
		r.Sleep(10 * time.Second)
		freeFiller := r.spendCompactionReserve()
		var keys []string
		for index := 0; index < tileCount; index += 2 {
			keys = append(keys, tiles[index].Key)
		}
		for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, keys) {
			r.Require(result.Err)
		}
		r.Sleep(4 * reclaimTime)
		if deadBytes, deletedBytes := r.GetStatus().DeadBytes, int64(len(keys)*tileSize); deadBytes > deletedBytes*3/4 {
			r.Fatalf("%d of %d deleted bytes are still dead, expected at most three quarters", deadBytes, deletedBytes)
		}
		freeFiller()
	})
}

// spendCompactionReserve writes chunks until every node refuses those of compaction.
func (r *trial) spendCompactionReserve() (freeFiller func()) {
	return r.fillCapacityDisks(device.CausePressure)
}

// fillCapacityDisks writes chunks until every node refuses those of cause.
func (r *trial) fillCapacityDisks(cause device.Cause) (freeFiller func()) {
	chunks, data := chunkstore.NewClient(r.Main, r.Network.Attach(r.Main, "filler:1", "")), make([]byte, 32<<10)
	var fillerIDs []chunkstore.ChunkID
	for _, machine := range r.Machines {
		for {
			write := chunkstore.WriteID{Term: math.MaxInt32, Sequence: uint64(len(fillerIDs) + 1)}
			id := chunkstore.ChunkID{Segment: chunkstore.SegmentID{Shard: 1, WriteID: write}, Write: write}
			_, err := chunks.Write(machine.Address, id, [][]byte{data}, wire.Checksum(data), cause)
			if errors.Is(err, chunkstore.ErrFull) {
				break
			}
			r.Require(err)
			fillerIDs = append(fillerIDs, id)
		}
	}
	return func() {
		for _, machine := range r.Machines {
			r.Require(chunks.Free(machine.Address, fillerIDs))
		}
	}
}
