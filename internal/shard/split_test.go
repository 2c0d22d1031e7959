package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func (m *model) newFlatTiles(count int) []client.Tile {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		tiles[index] = m.newTile(fmt.Sprintf("tiles/%016x", m.random.Uint64()), 200+m.random.IntN(4000))
	}
	return tiles
}

func (m *model) waitForShardCount(count int) *status.Status {
	m.T.Helper()
	return m.WaitForStatus(fmt.Sprintf("%d healthy shards", count), time.Minute, func(current *status.Status) bool {
		return current.ShardCount >= count && current.Health == status.HealthOK
	})
}

func TestSplitBySizeLendsSegments(t *testing.T) {
	configure := func(config *node.Config) { config.SplitTileCount = 1000 }
	runModel(t, simcluster.Options{NodeCount: 10, ShardCount: 1, Configure: configure}, func(m *model) {
		for range 35 {
			m.put(m.newFlatTiles(100)...)
			m.Sleep(100 * time.Millisecond)
		}
		if current := m.waitForShardCount(4); current.CapacityBytesWritten["compaction"] > 0 {
			m.Fatalf("splits rewrote %d bytes", current.CapacityBytesWritten["compaction"])
		}
		m.verify()
		m.restartAll()
		for _, index := range []int{0, 2} {
			m.Machines[index].Destroy()
			m.Machines[index+1].Destroy()
			m.verify()
			m.Machines[index].Start()
			m.Machines[index+1].Start()
			m.WaitUntilHealthy()
		}
		contents := m.deleteSample("", 200)
		_, err := m.client.Purge(background, simcluster.Bucket, "tiles/")
		m.Require(err)
		m.requireErased(contents)
		m.verify()
		m.deletePrefix("tiles/")
		if current := m.waitUntilReclaimed(time.Minute); current.SegmentCount > 0 {
			m.Fatalf("%d segments remain", current.SegmentCount)
		}
		m.verify()
	})
}

func TestShardBoundariesHoldNoKey(t *testing.T) {
	configure := func(config *node.Config) { config.SplitTileCount = 200 }
	runModel(t, simcluster.Options{ShardCount: 1, Configure: configure}, func(m *model) {
		var slides []string
		for range 10 {
			tiles := m.newFlatTiles(50)
			for range 50 {
				slide := fmt.Sprintf("%016x", m.random.Uint64())
				slides, tiles = append(slides, slide), append(tiles, m.newTile(slide+"/tile", 200))
			}
			m.put(tiles...)
		}
		m.waitForShardCount(7)
		slices.Sort(slides)
		// Adjacent random names may share three bytes, and then no shorter boundary separates them.
		isShortestSeparator := func(boundary string) bool {
			index, _ := slices.BinarySearch(slides, boundary)
			return index > 0 && index < len(slides) && strings.HasPrefix(slides[index], boundary) && strings.HasPrefix(slides[index-1], boundary[:len(boundary)-1])
		}
		for _, shard := range m.Machines[0].Node.Agent.GetMap().Shards {
			rest := strings.TrimPrefix(string(shard.Range.Start), string(tile.NewRoutingKey(simcluster.Bucket, "tiles/")))
			if rest = strings.TrimPrefix(rest, string(tile.NewCatalogKey(simcluster.Bucket, ""))); len(rest) > 3 && !isShortestSeparator(rest) {
				m.Fatalf("shard %d starts at %q, expected at most 3 bytes of a hash, a tile's name or a slide's name", shard.ID, shard.Range.Start)
			}
		}
		m.verify()
		m.deletePrefix("")
		m.verify()
	})
}

// The puts do not pause, and the disks are slow, so a seal is running when each split begins.
func TestSplitDuringASealLeavesNoDeadSpace(t *testing.T) {
	configure := func(config *node.Config) { config.SplitTileCount = 4000 }
	options := simcluster.Options{NodeCount: 10, ShardCount: 1, IsThrottled: true, Settings: clustermap.Settings{ChunkSize: 1 << 20}, Configure: configure}
	runModel(t, options, func(m *model) {
		for len(m.Machines[0].Node.Agent.GetMap().Shards) < 2 {
			m.put(m.newFlatTiles(100)...)
		}
		m.Sleep(2 * time.Second)
		if current := m.verify(); current.CapacityBytesWritten["compaction"] > 0 || current.DeadBytes > 0 {
			m.Fatalf("splits rewrote %d bytes and left %d dead", current.CapacityBytesWritten["compaction"], current.DeadBytes)
		}
	})
}

func TestSplitByLoadNeedsASteadyKeyRange(t *testing.T) {
	configure := func(config *node.Config) { config.SplitLoad = 2000 }
	runModel(t, simcluster.Options{ShardCount: 1, Configure: configure}, func(m *model) {
		for index := range 8000 {
			m.put(m.newTile(fmt.Sprintf("ascending/k%06d", index), 100))
		}
		if current := m.verify(); current.ShardCount != 1 {
			m.Fatalf("ascending keys made %d shards", current.ShardCount)
		}
		for deadline := m.World.Now() + 8*time.Second; m.World.Now() < deadline; m.Sleep(20 * time.Millisecond) {
			m.put(m.newFlatTiles(16)...)
		}
		m.waitForShardCount(2)
		m.verify()
	})
}

// Each seed kills the parent's first leader and another machine at another time of the split.
func TestFlatWritesSplitIntoManyParts(t *testing.T) {
	configure := func(config *node.Config) { config.SplitLoad = 4000 }
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runModel(t, simcluster.Options{Seed: seed, NodeCount: 9, ShardCount: 1, Configure: configure}, func(m *model) {
				var restarted sched.Event
				m.Main.Go(func() {
					for len(m.Machines[8].Node.Agent.GetMap().PendingShards) == 0 {
						m.Sleep(time.Millisecond)
					}
					if count := len(m.Machines[8].Node.Agent.GetMap().PendingShards); count < 3 {
						t.Errorf("the split has %d children, expected at least 3", count)
					}
					m.Sleep(time.Duration(seed) * 12 * time.Millisecond)
					victims := []*simcluster.Machine{m.Machines[0], m.Machines[1+seed%7]}
					for _, victim := range victims {
						victim.Kill()
					}
					m.Sleep(time.Second)
					for _, victim := range victims {
						victim.Start()
					}
					restarted.Set()
				})
				for deadline := m.World.Now() + 10*time.Second; !restarted.IsSet() && m.World.Now() < deadline; m.Sleep(20 * time.Millisecond) {
					m.put(m.newFlatTiles(50)...)
				}
				m.waitForShardCount(4)
				m.verify()
			})
		})
	}
}
