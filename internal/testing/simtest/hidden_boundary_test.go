package simtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// Shards split inside a foreign directory, inside the catalog, and inside the client's own directory. Its map is from before the splits.
func TestScopedClientGetsNoForeignNameWithItsMap(t *testing.T) {
	t.Parallel()
	const ownDirectory, foreignName, tileCount = "study-1/", "patient-jane-doe", 300
	for _, test := range []struct{ foreignBucket, prefix string }{{simcluster.Bucket, ""}, {undeleteBucket, "study-1"}} {
		options := simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 100 }}
		runTrial(t, options, func(r *trial) {
			r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
			r.setUndeletePeriod(time.Hour)
			scoped := r.dialWithScope("SCOPED", undeleteBucket, test.prefix, clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbList, clustermap.VerbDelete)
			var own, foreign []client.Tile
			for index := range tileCount {
				own = append(own, r.newTile(fmt.Sprintf("%s%05d", ownDirectory, index), 100))
				foreign = append(foreign, r.newTile(fmt.Sprintf("%s/%05d", foreignName, index), 100), r.newTile(fmt.Sprintf("%s-%05d/tile", foreignName, index), 100))
			}
			r.Require(findResultError(r.observer.client.PutBatch(background, undeleteBucket, own)))
			r.Require(findResultError(r.observer.client.PutBatch(background, test.foreignBucket, foreign)))
			r.WaitForStatus("all splits", 5*time.Minute, func(current *status.Status) bool { return current.ShardCount >= 4*tileCount/100 })
			r.Sleep(time.Minute)
			intactAt := r.Main.WallTime()
			r.Sleep(time.Second)
			_, err := scoped.ListRetained(background, undeleteBucket, client.Selection{Prefix: test.prefix})
			r.Require(errors.Join(err, getError(scoped.DeletePrefix(background, undeleteBucket, ownDirectory, time.Time{}))))
			counts, err := scoped.Restore(background, undeleteBucket, client.Selection{Prefix: test.prefix}, intactAt)
			page, listError := scoped.List(background, undeleteBucket, client.ListOptions{Prefix: ownDirectory, Limit: 1000})
			if r.Require(errors.Join(err, listError)); counts.RestoredCount != tileCount || len(page.Tiles) != tileCount {
				r.Fatalf("the restore has the counts %+v, and the listing %d tiles, expected %d", counts, len(page.Tiles), tileCount)
			}
			if _, _, err := scoped.Get(background, test.foreignBucket, foreign[0].Key); !errors.Is(err, client.ErrDenied) {
				r.Fatalf("the read of a foreign tile returned %v, expected ErrDenied", err)
			}
			countNames := func(reader *client.Client) (count int) {
				clusterMap, err := reader.FetchMap(background)
				r.Require(err)
				for _, shard := range clusterMap.Shards {
					count += strings.Count(string(shard.Range.Start+shard.Range.End), foreignName)
				}
				return count
			}
			if scopedCount, count := countNames(scoped), countNames(r.observer.client); scopedCount > 0 || count < 8 {
				r.Fatalf("the scoped client's map has the foreign name %d times and the whole map %d times, expected 0 and at least 8", scopedCount, count)
			}
		})
	}
}
