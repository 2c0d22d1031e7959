package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/lifecycle"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// putTilesNamed stores count tiles of size bytes, whose keys getKey returns.
func putTilesNamed(c *simcluster.Cluster, store *client.Client, count, size int, getKey func(index int) string) []client.Tile {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		tiles[index] = client.Tile{Key: getKey(index), Data: bytes.Repeat([]byte{byte(index), byte(index >> 8)}, size/2)}
	}
	for batch := range slices.Chunk(tiles, 250) {
		for _, result := range store.PutBatch(background, simcluster.Bucket, batch) {
			c.Require(result.Err)
		}
	}
	return tiles
}

// getRandomName returns length hexadecimal digits that share nothing with those of another index.
func getRandomName(index, length int) string {
	var name strings.Builder
	for state := uint64(index); name.Len() < length; {
		state = (state+1)*0x9e3779b97f4a7c15 ^ state>>29
		fmt.Fprintf(&name, "%016x", state)
	}
	return name.String()[:length]
}

func TestLongKeysOfTinyTilesStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]string{"directories": "%s/%s/frames/1", "flat": "%s/%s"} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 64 << 10}}, func(c *simcluster.Cluster) {
				store := c.Initialize()
				tiles := putTilesNamed(c, store, 3000, 300, func(index int) string {
					return fmt.Sprintf(format, fmt.Sprint("study-", index/7%2), getRandomName(index, 900))
				})
				c.Sleep(3 * time.Second)
				sealed := c.GetStatus()
				if ratio := float64(sealed.CapacityBytesWritten[device.CauseSeal.String()]) / float64(sealed.LiveBytes-sealed.StagedBytes); ratio > 1.9 || ratio < 1.6 || sealed.StagedBytes > sealed.LiveBytes/2 {
					c.Fatalf("seals wrote %.2f bytes for each byte, and %d of %d bytes are staged", ratio, sealed.StagedBytes, sealed.LiveBytes)
				}
				// The purge has to find the dead and the live tiles by partial keys.
				_, err := store.DeletePrefix(background, simcluster.Bucket, "study-0/", time.Time{})
				c.Require(err)
				_, err = store.Purge(background, simcluster.Bucket, "study-0/")
				c.Require(err)
				c.WaitForStatus("no dead bytes", time.Second, func(current *status.Status) bool { return current.DeadBytes == 0 })
				for _, expected := range tiles {
					actual, _, err := store.Get(background, simcluster.Bucket, expected.Key)
					if isKept := strings.HasPrefix(expected.Key, "study-1/"); isKept != (err == nil) || isKept && !bytes.Equal(actual, expected.Data) {
						c.Fatalf("get of %.30q returns %d bytes and error %v", expected.Key, len(actual), err)
					}
				}
			})
		})
	}
}

func TestPrefixDeleteOfManyDirectoriesSharesLogEntries(t *testing.T) {
	const tileCount = 3000
	simcluster.Run(t, simcluster.Options{}, func(c *simcluster.Cluster) {
		store := c.Initialize()
		putTilesNamed(c, store, tileCount, 200, func(index int) string { return "study/" + getRandomName(index, 32) + "/data" })
		putTilesNamed(c, store, 100, 200, func(index int) string { return fmt.Sprint("study/large/", index) })
		putTilesNamed(c, store, 10, 200, func(index int) string { return fmt.Sprintf("study2/name-%d/data", index) })
		c.Sleep(3 * time.Second)
		before := c.GetStatus().SSDBytesWritten[device.CauseJournal.String()]
		deletedCount, err := store.DeletePrefix(background, simcluster.Bucket, "study/", time.Time{})
		c.Require(err)
		size := c.GetStatus().SSDBytesWritten[device.CauseJournal.String()] - before
		page, err := store.List(background, simcluster.Bucket, client.ListOptions{})
		if c.Require(err); deletedCount != tileCount+100 || len(page.Tiles) != 10 || size > 600*tileCount {
			c.Fatalf("deleted %d tiles with %d journal bytes, and %d remain", deletedCount, size, len(page.Tiles))
		}
	})
}

func TestIdleLifecycleRuleVisitsNothing(t *testing.T) {
	const tileCount = 2000
	visitCount := 0
	options := newCountingOptions(&visitCount)
	options.Settings.ReclaimTime = time.Minute
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		store := c.Initialize()
		countTiles := func() int {
			page, err := store.List(background, simcluster.Bucket, client.ListOptions{Limit: 3 * tileCount})
			c.Require(err)
			return len(page.Tiles)
		}
		putTilesNamed(c, store, tileCount, 8, func(index int) string { return getRandomName(index, 32) + "/data" })
		c.Sleep(20 * time.Second)
		putTilesNamed(c, store, tileCount, 8, func(index int) string { return fmt.Sprintf("slide-%d/%d", index/200, index) })
		c.Require(store.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: 40 * time.Second}}))
		c.Sleep(5 * time.Second)
		visitCount = 0
		if c.Sleep(10 * time.Second); visitCount > tileCount/10 {
			c.Fatalf("ten rounds without an expired tile visited %d index entries", visitCount)
		}
		if c.Sleep(10 * time.Second); countTiles() != tileCount {
			c.Fatalf("%d tiles remain after the first %d have expired", countTiles(), tileCount)
		}
		putTilesNamed(c, store, 1, 8, func(int) string { return "slide-0/late" })
		if c.Sleep(20 * time.Second); countTiles() != 1 {
			c.Fatalf("%d tiles remain, expected the late one", countTiles())
		}
		if c.Sleep(25 * time.Second); countTiles() != 0 {
			c.Fatalf("the late tile has not expired")
		}
	})
}

func TestExpiryAfterAShardOutageVisitsOnlyTheFailedShards(t *testing.T) {
	const tileCount = 3000
	visitCount := 0
	options := newCountingOptions(&visitCount)
	options.NodeCount, options.ShardCount = 12, 12
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		store := c.Initialize()
		putTilesNamed(c, store, tileCount, 8, func(index int) string { return getRandomName(index, 32) + "/data" })
		c.Sleep(2 * time.Second)
		cutoff := c.Main.WallTime()
		c.Sleep(2 * time.Second)
		putTilesNamed(c, store, tileCount, 8, func(index int) string { return getRandomName(index, 32) + "/kept" })
		// Three nodes of a shard's five stop it, and the catalog's shard has none of them.
		clusterMap := c.Machines[0].Node.Agent.GetMap()
		catalogNodes := clusterMap.FindShard(tile.NewCatalogKey(simcluster.Bucket, "")).Nodes
		var stopped []*simcluster.Machine
		for _, shard := range clusterMap.Shards {
			others := slices.DeleteFunc(slices.Clone(shard.Nodes), func(id clustermap.NodeID) bool { return slices.Contains(catalogNodes, id) })
			for index := 0; len(others) == clustermap.VoterCount && len(stopped) < clustermap.QuorumSize; index++ {
				stopped = append(stopped, c.Machines[slices.Index(c.GetAddresses(), clusterMap.GetNode(others[index]).Address)])
			}
		}
		for _, machine := range stopped {
			machine.KillProcess()
		}
		expirer := lifecycle.NewExpirer(c.Machines[0].Node.Agent, func(cutoff time.Time) lifecycle.Deletion {
			return client.NewExpiryDeletion(store, simcluster.Bucket, "", cutoff)
		})
		firstCount, err := expirer.RunRound(background, cutoff, c.Main.WallTime())
		if err == nil || firstCount < tileCount/2 {
			c.Fatalf("the round during the outage deleted %d tiles, with error %v", firstCount, err)
		}
		for _, machine := range stopped {
			machine.Start()
		}
		c.WaitUntilHealthy()
		c.Sleep(10 * time.Second)
		visitCount = 0
		secondCount, err := expirer.RunRound(background, cutoff, c.Main.WallTime())
		// The catalog costs one visit for each directory. One in a failed shard costs two, and five for its delete.
		if c.Require(err); firstCount+secondCount != tileCount || visitCount > tileCount*11/10+7*secondCount {
			c.Fatalf("the rounds deleted %d and %d tiles, and the second visited %d index entries", firstCount, secondCount, visitCount)
		}
	})
}

func TestEmptyingABucketPageByPageIsLinear(t *testing.T) {
	const pageSize, pageCount = 100, 60
	visitCount := 0
	simcluster.Run(t, newCountingOptions(&visitCount), func(c *simcluster.Cluster) {
		store := c.Initialize()
		putTilesNamed(c, store, pageSize*pageCount, 8, func(index int) string { return getRandomName(index, 32) + "/data" })
		c.Sleep(2 * time.Second)
		visitCount = 0
		for number := range pageCount {
			page, err := store.List(background, simcluster.Bucket, client.ListOptions{Limit: pageSize})
			if c.Require(err); len(page.Tiles) != pageSize {
				c.Fatalf("page %d has %d tiles", number, len(page.Tiles))
			}
			var keys []string
			for _, listed := range page.Tiles {
				keys = append(keys, listed.Key)
			}
			for _, result := range store.DeleteBatch(background, simcluster.Bucket, keys) {
				c.Require(result.Err)
			}
		}
		// Five replicas look up each tile and each catalog record for its removal.
		if visitCount > 25*pageSize*pageCount {
			c.Fatalf("%d tiles cost %d visits of index entries", pageSize*pageCount, visitCount)
		}
	})
}
