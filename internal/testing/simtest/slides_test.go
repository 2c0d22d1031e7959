package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func (s *recoveryScenario) waitForSlideRecordCount(expected int64) {
	s.T.Helper()
	s.WaitForStatus(fmt.Sprint(expected, " slide records"), time.Minute, func(current *status.Status) bool {
		return current.SlideRecordCount != nil && *current.SlideRecordCount == expected
	})
}

func (s *recoveryScenario) findSlide(key string) *tileindex.Slide {
	return waitForSlideRecords(s.Cluster, s.findNewestMap).findSlide(s.findNewestMap(), simcluster.Bucket, key)
}

func TestSlideCountIsUnknownUntilAFinalizedClusterHasMigrated(t *testing.T) {
	options := simcluster.Options{ShardCount: 2, Settings: clustermap.Settings{Level: clustermap.Level2}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = 1000 }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		if count := s.WaitUntilHealthy().SlideRecordCount; count != nil {
			s.Fatalf("slide_record_count is %d at feature level 2, expected null", *count)
		}
		s.Require(getError(s.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.Level3})))
		for !s.hasSlideRecordWith("old-") {
			s.Sleep(5 * time.Millisecond)
		}
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		s.waitForSlideRecordCount(6)
		waitForSlideRecords(s.Cluster, s.findNewestMap)
	})
}

// hasSlideRecordWith searches the slide records of all replicas.
func (s *recoveryScenario) hasSlideRecordWith(text string) (isFound bool) {
	for _, machine := range s.Machines {
		for _, shard := range s.findNewestMap().Shards {
			span := codec.GetShardSpan(shard.ID)
			iterator, err := machine.Store.Clone().Attach(s.Main).NewIterator(span)
			s.Require(err)
			for isValid := iterator.SeekGE(span.Start); isValid && !isFound; isValid = iterator.Next() {
				record := tileindex.StoredRecord{Key: iterator.Key()[codec.RecordKeyPrefixLength-1:]}
				isFound = record.IsSlideRecord() && bytes.Contains(record.Key, []byte(text))
			}
			s.Require(iterator.Close())
		}
	}
	return isFound
}

// Only its record shows that a slide has had a delete after its marker.
func TestSlideHistorySurvivesSplitsAndTheLossOfEverySSD(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		getMarker := func(number int) string { return fmt.Sprintf("old-%d/%s", number, tile.CompletionMarker) }
		var expected []*tileindex.Slide
		for number := range 6 {
			s.putTiles([]client.Tile{{Key: getMarker(number)}})
			if number%2 == 1 {
				s.deleteTile(fmt.Sprintf("old-%d/050", number))
			}
			expected = append(expected, s.findSlide(getMarker(number)))
		}
		s.writeSlides("new")
		s.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
		s.waitForCheckpoints()
		loseSSDs(s.Machines)
		s.Sleep(5 * time.Second)
		s.requireRecovery(true)
		for number, before := range expected {
			slide := s.findSlide(getMarker(number))
			if slide.History != before.History || slide.IsComplete() != (number%2 == 0) {
				s.Fatalf("slide %d has the record %+v, and had %+v", number, slide, before)
			}
		}
	})
}

func TestSlideTombstoneLastsForTheReclaimTimeOrUntilAPurge(t *testing.T) {
	const reclaimTime = 2 * time.Minute
	options := simcluster.Options{Settings: clustermap.Settings{ReclaimTime: reclaimTime}}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		for _, slide := range []string{"old-1/", "old-2/"} {
			s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, slide, time.Time{})))
		}
		s.waitForSlideRecordCount(4)
		s.waitForCheckpoints()
		s.Require(getError(s.client.Purge(background, simcluster.Bucket, "old-1/")))
		if s.hasSlideRecordWith("old-1/") || s.hasCheckpointedText("old-1/") || !s.hasSlideRecordWith("old-2/") {
			s.Fatalf("the purge has kept the tombstone of its slide, or has removed that of another")
		}
		if s.Sleep(reclaimTime * 3 / 2); s.hasSlideRecordWith("old-2/") {
			s.Fatalf("a tombstone remains after the reclaim time")
		}
		if slide := s.findSlide("old-3/"); slide == nil || slide.TileCount != 98 {
			s.Fatalf("an idle slide has the record %+v, expected 98 tiles", slide)
		}
	})
}

// prefixDeleteCounter counts the requests of prefix deletes.
type prefixDeleteCounter struct {
	rpc.Transport
	count int
}

func (c *prefixDeleteCounter) Call(
	ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte,
) ([]byte, error) {
	if method == rpc.MethodDeletePrefix {
		c.count++
	}
	return c.Transport.Call(ctx, address, method, timeout, body...)
}

// putAgedTiles puts empty tiles into one directory. Those for which isOld is true are from before the returned time.
func putAgedTiles(c *simcluster.Cluster, sender *client.Client, count int, isOld func(index int) bool) time.Time {
	tiles, cutoff := make([]client.Tile, count), c.Main.WallTime().Add(-time.Hour)
	for index := range tiles {
		if tiles[index].Key = fmt.Sprintf("flat/%05d", index); isOld(index) {
			tiles[index].ModifiedAt = cutoff.Add(-time.Hour)
		}
	}
	for _, result := range sender.PutBatch(background, simcluster.Bucket, tiles) {
		c.Require(result.Err)
	}
	return cutoff
}

func TestExpirySkipsAYoungSlide(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{ShardCount: 1}, func(c *simcluster.Cluster) {
		// One request examines 16,384 tiles.
		cutoff := putAgedTiles(c, c.Initialize(), 17_000, func(int) bool { return false })
		counter := &prefixDeleteCounter{Transport: c.Network.Attach(c.Main, "expirer:1", simcluster.AccessKey)}
		expirer, err := client.DialTransport(background, c.Main, counter, client.Config{Addresses: c.GetAddresses()})
		c.Require(err)
		deletedCount, err := expirer.DeletePrefix(background, simcluster.Bucket, "flat/", cutoff)
		if err != nil || deletedCount != 0 || counter.count != 1 {
			c.Fatalf("%d requests deleted %d tiles with error %v, expected 1 and 0", counter.count, deletedCount, err)
		}
	})
}

func TestExpiryFindsOldTilesAfterYoungPartitionsAndShards(t *testing.T) {
	t.Parallel()
	const tileCount = 600
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 500 }}
	for _, oldIndexes := range [][]int{{tileCount - 1}, {0, 17, 100, 299, 300, 450}} {
		simcluster.Run(t, options, func(c *simcluster.Cluster) {
			sender := c.Initialize()
			putAgedTiles(c, sender, tileCount, func(int) bool { return false })
			c.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
			c.Sleep(20 * time.Second)
			cutoff := putAgedTiles(c, sender, tileCount, func(index int) bool { return slices.Contains(oldIndexes, index) })
			deletedCount, err := sender.DeletePrefix(background, simcluster.Bucket, "flat/", cutoff)
			if err != nil || deletedCount != len(oldIndexes) {
				c.Fatalf("the expiry deleted %d tiles with error %v, expected those at %v", deletedCount, err, oldIndexes)
			}
		})
	}
}
