package node

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
)

func TestQuotaUsageCountsNoKeyTwice(t *testing.T) {
	shards := []clustermap.Shard{{ID: 1, Range: tile.Range{End: "m"}}, {ID: 2, Range: tile.Range{Start: "m"}}}
	newPart := func(id clustermap.ShardID, keys tile.Range, tileCount int64) quotaUsage {
		return quotaUsage{map[clustermap.ShardID]tile.Range{id: keys}, shard.UsageByBucket{"slides": {TileCount: tileCount}}}
	}
	parent, child, unsplit := newPart(1, shards[0].Range, 3), newPart(2, shards[1].Range, 4), newPart(1, tile.Range{}, 7)
	for name, test := range map[string]struct {
		parts         []quotaUsage
		expectedCount int64
		isComplete    bool
	}{
		"two leaders of a shard":  {[]quotaUsage{parent, parent, child}, 7, true},
		"a leader before a split": {[]quotaUsage{unsplit, child}, 4, false},
		"an unresponsive node":    {[]quotaUsage{parent, {}}, 3, false},
	} {
		if sum, isComplete := sumQuotaUsage(shards, test.parts); sum["slides"].TileCount != test.expectedCount || isComplete != test.isComplete {
			t.Errorf("%s: the sum is %v and isComplete is %v, expected %d tiles and %v", name, sum, isComplete, test.expectedCount, test.isComplete)
		}
	}
}
