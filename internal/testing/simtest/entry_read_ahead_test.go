package simtest

import (
	"errors"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

// Single reads in row order load the entries of later rows, which then change.
func TestEntriesThatWereReadAheadFollowTheIndex(t *testing.T) {
	const columnCount, rowCount = 4, 25
	t.Parallel()
	simcluster.Run(t, simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1}, func(c *simcluster.Cluster) {
		admin := c.Initialize()
		expected := map[string]string{}
		var tiles []client.Tile
		for index := range columnCount * rowCount {
			if key := getGridKey(0, index%columnCount, index/columnCount); index%7 != 0 {
				expected[key] = key
				tiles = append(tiles, client.Tile{Key: key, Data: []byte(key)})
			}
		}
		for _, result := range admin.PutBatch(background, simcluster.Bucket, tiles) {
			c.Require(result.Err)
		}
		// A new leader has no cached entry.
		for _, machine := range c.Machines {
			machine.Kill()
			machine.Start()
		}
		c.WaitUntilHealthy()
		for index := range columnCount * rowCount {
			key := getGridKey(0, index%columnCount, index/columnCount)
			data, _, err := admin.Get(background, simcluster.Bucket, key)
			if string(data) != expected[key] || errors.Is(err, client.ErrNotFound) != (expected[key] == "") {
				c.Fatalf("%s has content %q and error %v, expected %q", key, data, err, expected[key])
			}
			switch later := getGridKey(0, index%columnCount, index/columnCount+1); index % 3 {
			case 0:
				delete(expected, later)
				c.Require(admin.Delete(background, simcluster.Bucket, later))
			case 1:
				expected[later] = "replaced"
				_, err := admin.Put(background, simcluster.Bucket, client.Tile{Key: later, Data: []byte(expected[later])})
				c.Require(err)
			}
		}
	})
}
