package simtest

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

const indexedReclaimTime, indexedUndeletePeriod = 8 * time.Second, 36 * time.Second

// fullIndexedCluster is a cluster of indexed tiles, whose records would need several times the disks' fixed reserve.
type fullIndexedCluster struct {
	*trial
	mix        steadyMix
	slideCount int
	// keys is in random order.
	keys []string
}

func runIndexedCluster(t *testing.T, metadataSize int, scenario func(c *fullIndexedCluster)) {
	t.Parallel()
	runSeeds(t, 0, 0, func(t *testing.T, seed uint64) {
		settings := clustermap.Settings{ReclaimTime: indexedReclaimTime, SlideIndexDelay: time.Second, ChunkSize: 32 << 10}
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 12, ShardCount: 2, CapacitySize: 6 << 20, Settings: settings}, func(r *trial) {
			scenario(&fullIndexedCluster{trial: r, mix: steadyMix{tileCount: 200, tileSize: 6000, metadataSize: metadataSize}})
		})
	})
}

func (c *fullIndexedCluster) putNextSlide() []string {
	keys := c.putMixSlide(c.mix, c.slideCount)
	c.slideCount++
	c.Sleep(time.Second)
	return keys
}

func (c *fullIndexedCluster) fillDisks() {
	for c.GetStatus().FullShardCount == 0 {
		c.keys = append(c.keys, c.putNextSlide()...)
	}
	c.random.Shuffle(len(c.keys), func(a, b int) { c.keys[a], c.keys[b] = c.keys[b], c.keys[a] })
}

func (c *fullIndexedCluster) deleteMostTiles() {
	c.deleteKeysPaced(c.keys[:len(c.keys)*6/10], 30*time.Second)
}

func (c *fullIndexedCluster) requirePutsAfterExpiry() {
	c.WaitForStatus("the expiry of the retained tiles", 3*indexedUndeletePeriod, func(current *status.Status) bool { return current.RetainedBytes == 0 })
	c.requirePuts()
}

// requirePuts requires space for a fifth of the first tiles.
func (c *fullIndexedCluster) requirePuts() {
	deadline := c.World.Now() + 6*indexedReclaimTime
	for storedCount := 0; storedCount < len(c.keys)/5; storedCount += len(c.putNextSlide()) {
		if current := c.GetStatus(); c.World.Now() > deadline {
			c.Fatalf("%d tiles were accepted, with %d dead bytes and checkpoints of %d", storedCount, current.DeadBytes, current.CheckpointBytes)
		}
	}
}

func TestFullClusterReclaimsAfterAnUndeletePeriod(t *testing.T) {
	runIndexedCluster(t, 2000, func(c *fullIndexedCluster) {
		c.setMixUndeletePeriod(indexedUndeletePeriod)
		c.fillDisks()
		c.deleteMostTiles()
		c.requirePutsAfterExpiry()
	})
}

// The frees of the other bucket wait for a checkpoint that has the versions.
func TestFullClusterReclaimsAnotherBucketDuringAnUndeletePeriod(t *testing.T) {
	runIndexedCluster(t, 2000, func(c *fullIndexedCluster) {
		const otherBucket, otherTileCount = "other", 3000
		c.Require(c.observer.client.CreateBucket(background, otherBucket))
		tiles := make([]client.Tile, otherTileCount)
		var otherKeys []string
		for index := range tiles {
			if tiles[index] = (client.Tile{Key: getMixKey(index/200, index), Data: make([]byte, c.mix.tileSize)}); index%4 != 0 {
				otherKeys = append(otherKeys, tiles[index].Key)
			}
		}
		for _, result := range c.observer.client.PutBatch(background, otherBucket, tiles) {
			c.Require(result.Err)
		}
		c.setMixUndeletePeriod(time.Hour)
		c.fillDisks()
		c.deleteKeysPaced(c.keys, 10*time.Second)
		for _, result := range c.observer.client.DeleteBatch(background, otherBucket, otherKeys) {
			c.Require(result.Err)
		}
		c.requirePuts()
	})
}

// The disks have reserved nothing for the versions.
func TestFullClusterReclaimsAfterAnUndeletePeriodThatIsSetLate(t *testing.T) {
	runIndexedCluster(t, 2000, func(c *fullIndexedCluster) {
		c.fillDisks()
		c.setMixUndeletePeriod(indexedUndeletePeriod)
		c.deleteMostTiles()
		c.requirePutsAfterExpiry()
	})
}

func TestFullClusterReclaimsAfterItsTilesAreRelabeled(t *testing.T) {
	runIndexedCluster(t, 0, func(c *fullIndexedCluster) {
		c.fillDisks()
		for index, key := range c.keys[len(c.keys)*6/10:] {
			_, err := c.observer.client.SetAttributes(background, simcluster.Bucket, key, c.makeRandomMetadata(2000), client.Condition{})
			if errors.Is(err, client.ErrFull) {
				break
			}
			if c.Require(err); index%100 == 0 {
				c.Sleep(time.Second)
			}
		}
		c.deleteMostTiles()
		c.requirePutsAfterExpiry()
	})
}

// TestRandomFullIndexedClusters draws the size of the records, the time of the period, splits and restarts.
func TestRandomFullIndexedClusters(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 2, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		splitTileCount := choose[int64](random, 0, 0, 1000)
		options := simcluster.Options{
			Seed: seed, NodeCount: choose(random, 5, 6, 8), ShardCount: choose(random, 1, 3), CapacitySize: 6 << 20,
			Settings:  clustermap.Settings{ReclaimTime: indexedReclaimTime, SlideIndexDelay: time.Second, ChunkSize: 32 << 10},
			Configure: func(config *node.Config) { config.SplitTileCount = splitTileCount },
		}
		mix := steadyMix{tileCount: 100, tileSize: 6000, metadataSize: choose(random, 0, 600, 2000)}
		period, restart := choose(random, "early", "early", "late", "none"), choose(random, "before", "after", "none")
		runTrial(t, options, func(r *trial) {
			r.logEvent("%d nodes, %d shards, splits at %d tiles, %d bytes of metadata, period %s, restart %s",
				options.NodeCount, options.ShardCount, splitTileCount, mix.metadataSize, period, restart)
			c := &fullIndexedCluster{trial: r, mix: mix}
			setPeriodIf := func(isDue bool) {
				if isDue {
					c.setMixUndeletePeriod(indexedUndeletePeriod)
				}
			}
			// A shutdown of all nodes would delay the expiry by minutes.
			restartIf := func(isDue bool) {
				for _, machine := range c.Machines {
					if isDue {
						machine.Kill()
						machine.Start()
						c.Sleep(3 * time.Second)
					}
				}
			}
			setPeriodIf(period == "early")
			c.fillDisks()
			setPeriodIf(period == "late")
			restartIf(restart == "before")
			c.deleteMostTiles()
			restartIf(restart == "after")
			c.requirePutsAfterExpiry()
		})
	})
}
