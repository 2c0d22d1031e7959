package simtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// runSeeds runs a subtest for each seed of STRIPESEAL_SEEDS, or else from first to last.
func runSeeds(t *testing.T, first, last uint64, runSeed func(t *testing.T, seed uint64)) {
	if os.Getenv("STRIPESEAL_SEEDS") != "" {
		first, last = getSeedRange(t)
	}
	sched.RunLimited(sched.Real{}, int(last-first+1), runtime.GOMAXPROCS(0), func(index int) {
		seed := first + uint64(index)
		runSeedSubtest(t, seed, func(t *testing.T) { runSeed(t, seed) })
	})
}

// recordShape determines the size of a tile's record in a checkpoint, beside that of its content.
type recordShape struct{ tileSize, nameLength, metadataLength int }

// fillWithRecords writes tiles of each shape to a directory of its own, at about 5% of the capacity a second, until
// the cluster is full or has accepted maxBytes. It returns the accepted bytes.
func (r *trial) fillWithRecords(shapes []recordShape, maxBytes int64) (acceptedBytes int64) {
	const batchBytes = 128 << 10
	for acceptedBytes < maxBytes {
		index := r.random.IntN(len(shapes))
		shape := shapes[index]
		tiles := make([]client.Tile, batchBytes/(shape.tileSize+2*shape.nameLength+2*shape.metadataLength))
		for position := range tiles {
			key := fmt.Sprintf("records-%d/%s", index, getRandomName(r.random.Int(), shape.nameLength))
			tiles[position] = r.newTile(key, shape.tileSize)
			if shape.metadataLength > 0 {
				tiles[position].Attributes.Metadata = map[string]string{"note": getRandomName(r.random.Int(), shape.metadataLength)}
			}
		}
		if err := r.observer.putTiles(background, tiles...); errors.Is(err, client.ErrFull) {
			break
		} else if err == nil {
			acceptedBytes += int64(len(tiles) * shape.tileSize)
		}
		r.Sleep(200 * time.Millisecond)
	}
	return acceptedBytes
}

// disturbFullCluster causes an event that needs free space: a base of every shard, a repair, or a purge.
func (r *trial) disturbFullCluster() {
	event := choose(r.random, "restart", "restart", "replaced disk", "purge", "none")
	r.logEvent("%s", event)
	switch event {
	case "restart":
		r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.02)...))
		r.killAll()
		startIfStopped(r.Machines...)
	case "replaced disk":
		r.Machines[0].Kill()
		r.Machines[0].WipeCapacityDisks()
		r.Machines[0].Start()
	case "purge":
		r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.02)...))
		r.verifyPurge()
	}
	r.Sleep(5 * time.Second)
	r.WaitForStatus("full redundancy", time.Minute, func(current *status.Status) bool { return current.IsFullyRedundant })
}

// TestRandomFullClusters fills a cluster whose checkpoints exceed the fixed reserve. Scattered deletes must then make
// space for new tiles.
func TestRandomFullClusters(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 8, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		splitTileCount := choose[int64](random, 0, 0, 2000)
		options := simcluster.Options{
			Seed: seed, NodeCount: choose(random, 5, 5, 6, 8), ShardCount: choose(random, 1, 1, 3), CapacitySize: 6 << 20,
			Settings:  clustermap.Settings{ChunkSize: 32 << 10, ReclaimTime: 20 * time.Second},
			Configure: func(config *node.Config) { config.SplitTileCount = splitTileCount },
		}
		shapes := []recordShape{choose(random, recordShape{1500, 900, 0}, recordShape{4000, 400, 0}, recordShape{6000, 16, 2000})}
		if random.IntN(2) == 0 {
			shapes = append(shapes, recordShape{tileSize: 6000, nameLength: 16})
		}
		runTrial(t, options, func(r *trial) {
			r.logEvent("%d nodes, %d shards, splits at %d tiles, %+v", options.NodeCount, options.ShardCount, splitTileCount, shapes)
			filledBytes := r.fillWithRecords(shapes, int64(options.NodeCount)*options.CapacitySize)
			if warnings := r.GetStatus().Warnings; !containsText(warnings, "full; add capacity") {
				r.Fatalf("the warnings are %q, expected one about the fill level", warnings)
			}
			r.disturbFullCluster()
			r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.4)...))
			missingBytes := filledBytes / 5
			r.waitUntil(func() error {
				if missingBytes -= r.fillWithRecords(shapes, missingBytes); missingBytes > 0 {
					return fmt.Errorf("after 40%% of %d bytes were deleted, the last %d of a further 20%% are refused",
						filledBytes, missingBytes)
				}
				return nil
			})
			r.readAll()
			r.checkHistory()
		})
	})
}
