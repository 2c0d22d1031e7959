package simtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// unfundedLoad is a steady load whose records cost more than its tiles add to the write budget.
type unfundedLoad struct {
	recordShape
	hasOverwrites, isSplit bool
	// restartInterval, unless 0, is the number of rounds between two restarts of a leader.
	restartInterval int
}

// makeUnfundedTiles returns about 200 KB of records and contents.
func (r *trial) makeUnfundedTiles(shape recordShape) []client.Tile {
	tiles := make([]client.Tile, 200_000/(shape.tileSize+shape.nameLength+shape.metadataLength))
	for index := range tiles {
		tiles[index] = r.newTile("flat/"+getRandomName(r.random.Int(), shape.nameLength), shape.tileSize)
		tiles[index].Attributes = r.makeRandomMetadata(shape.metadataLength)
	}
	return tiles
}

// checkRecoveryUnderLoad erases every SSD under the load, and requires all tiles that are older than the bound on the lag.
func checkRecoveryUnderLoad(t *testing.T, seed uint64, load unfundedLoad) {
	// sealTime covers the wait for a full stripe, and the runs themselves.
	const roundTime, roundCount, sealTime = 4 * time.Second, 80, 40 * time.Second
	settings := clustermap.Settings{ReclaimTime: 24 * time.Hour, ChunkSize: 32 << 10}
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, Settings: settings}
	if load.isSplit {
		options.Configure = func(config *node.Config) {
			config.SplitTileCount = int64(roundCount * 120_000 / (load.tileSize + load.nameLength + load.metadataLength))
		}
	}
	runTrial(t, options, func(r *trial) {
		t.Logf("%+v", load)
		var rounds [][]client.Tile
		var storedAt []time.Duration
		for round := range roundCount {
			tiles := r.makeUnfundedTiles(load.recordShape)
			if load.hasOverwrites && round%4 == 3 {
				for index := range tiles {
					tiles[index].Key = rounds[round-2][index].Key
				}
				rounds[round-2] = nil
			}
			for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
				r.Require(result.Err)
			}
			rounds, storedAt = append(rounds, tiles), append(storedAt, r.World.Now())
			if voters := r.findShard(); load.restartInterval > 0 && round%load.restartInterval == 0 && voters != nil {
				voters[0].KillProcess()
				voters[0].Start()
			}
			r.Sleep(roundTime)
		}
		cutoff := r.World.Now() - checkpoint.MaxDelay - sealTime
		loseSSDs(r.Machines)
		recovered := &recoveryScenario{Cluster: r.Cluster}
		recovered.requireRecovery(true, "its checkpoint")
		for round := 0; storedAt[round] < cutoff; round++ {
			for _, expected := range rounds[round] {
				data, info, err := recovered.client.Get(background, simcluster.Bucket, expected.Key)
				if err != nil || !bytes.Equal(data, expected.Data) || info.Attributes.Metadata["label"] != expected.Attributes.Metadata["label"] {
					r.Fatalf("a tile of round %d, stored %v before the cutoff, has %d bytes and the error %v", round, cutoff-storedAt[round], len(data), err)
				}
			}
		}
	})
}

func TestSealedTilesReachACheckpointWhateverTheWriteBudget(t *testing.T) {
	t.Parallel()
	shapes := []recordShape{{6000, 16, 2000}, {400, 16, 200}, {1000, 900, 0}, {6000, 16, 1200}}
	runSeeds(t, 0, 4, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		checkRecoveryUnderLoad(t, seed, unfundedLoad{
			recordShape: shapes[seed%uint64(len(shapes))], hasOverwrites: random.IntN(2) == 0, isSplit: random.IntN(2) == 0,
			restartInterval: choose(random, 0, 12),
		})
	})
}

// The records of the sealed tiles exceed the write budget, so no checkpoint has them yet.
func TestKnownBugNewShardHasNoCheckpoint(t *testing.T) {
	t.Parallel()
	settings := clustermap.Settings{ReclaimTime: 24 * time.Hour, ChunkSize: 32 << 10}
	knownbug.ExpectFailure(t, "it has no readable checkpoint", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Settings: settings}, func(r *trial) {
			r.Sleep(time.Second)
			var tiles []client.Tile
			for index := 0; len(tiles) < 600; index++ {
				// The first shard would also write a checkpoint for the map.
				added := r.newTile(fmt.Sprint("slide-", index/100, "/", index), 6000)
				if r.findNewestMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, added.Key)).ID != checkpoint.MapShard {
					added.Attributes = r.makeRandomMetadata(4000)
					tiles = append(tiles, added)
				}
			}
			r.Require(findResultError(r.observer.client.Upload(background, simcluster.Bucket, tiles)))
			r.Sleep(3 * checkpoint.BusyDelay)
			loseSSDs(r.Machines)
			recovered := &recoveryScenario{Cluster: r.Cluster}
			recovered.requireRecovery(true, "its checkpoint")
		})
	})
}

// The runs need more than their share of the write budget, and each turnover outlasts the bound on their lag.
func TestRunsPastTheirDeadlineStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	mix := steadyMix{slideCount: 20, tileCount: 400, tileSize: 6000, metadataSize: 900, roundTime: 15 * time.Second}
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Hour, ChunkSize: 128 << 10}}
	runTrial(t, options, func(r *trial) {
		before := r.GetStatus()
		for round := range 2 * mix.slideCount {
			r.runMixRound(mix, round)
			if lag := r.GetStatus().CheckpointLagSeconds; lag > (checkpoint.MaxDelay + checkpointTime).Seconds() {
				r.Fatalf("the checkpoint lags by %.0f s in round %d", lag, round)
			}
		}
		r.requireAmplificationLimit(before)
	})
}

// As a debt, the runs would exceed all that the tiles have earned.
func TestRunsPastTheirDeadlineLeaveCompactionItsBudget(t *testing.T) {
	t.Parallel()
	const reclaimTime = 5 * time.Minute
	mix := steadyMix{tileCount: 400, tileSize: 6000, metadataSize: 2000}
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 128 << 10}}
	runTrial(t, options, func(r *trial) {
		var keys []string
		for slide := range 16 {
			keys = append(keys, r.putMixSlide(mix, slide)...)
			r.Sleep(10 * time.Second)
		}
		r.Sleep(checkpoint.MaxDelay)
		r.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		r.deleteKeysPaced(keys[:len(keys)*94/100], 15*time.Second)
		r.WaitForStatus("the reclaim of the deleted tiles", reclaimTime, func(current *status.Status) bool {
			return current.DeadBytes <= int64(len(keys)*mix.tileSize/20)
		})
	})
}

// The deletes earn no run and never pause, and no term lasts for checkpoint.MaxDelay.
func TestLeaderChangesDoNotProlongTheWaitOfATrickleOfDeletes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: time.Hour, ChunkSize: 32 << 10}}, func(r *trial) {
		keys := r.putMixSlide(steadyMix{tileCount: 1000, tileSize: 1000}, 0)
		r.Sleep(checkpointTime)
		for index, key := range keys[:300] {
			r.deleteKeyBatch([]string{key})
			if voters := r.findShard(); index%40 == 39 && voters != nil {
				if lag := r.GetStatus().CheckpointLagSeconds; lag > (checkpoint.MaxDelay + checkpointTime).Seconds() {
					r.Fatalf("the checkpoint lags by %.0f s", lag)
				}
				voters[0].KillProcess()
				voters[0].Start()
			}
			r.Sleep(time.Second)
		}
	})
}

// checkDirectoryForEachTile lets each tile outlive the bound on the lag, so the runs have both its record and its tombstone.
func checkDirectoryForEachTile(t *testing.T, tileSize int) {
	var liveKeys []string
	replaceTiles := func(r *trial) {
		expiredKeys := liveKeys
		liveKeys = nil
		for range 32 {
			tiles := make([]client.Tile, 250)
			for index := range tiles {
				tiles[index] = r.newTile("study/"+getRandomName(r.random.Int(), 32)+"/data", tileSize)
				liveKeys = append(liveKeys, tiles[index].Key)
			}
			for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
				r.Require(result.Err)
			}
		}
		for batch := range slices.Chunk(expiredKeys, 250) {
			r.deleteKeyBatch(batch)
		}
		r.Sleep(checkpoint.MaxDelay + checkpointTime)
	}
	options := simcluster.Options{Settings: clustermap.Settings{ReclaimTime: 24 * time.Hour, ChunkSize: 256 << 10}}
	checkAmplification(t, options, replaceTiles, func(r *trial) {
		for range 3 {
			replaceTiles(r)
		}
	})
}

func TestCheckpointsOfADirectoryForEachTileStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkDirectoryForEachTile(t, 600)
}

func TestCheckpointsOfADirectoryForEachTinyTileStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `amplification is [\d.]+x, expected at most 2.0x`, func(t *testing.T) { checkDirectoryForEachTile(t, 300) })
}
