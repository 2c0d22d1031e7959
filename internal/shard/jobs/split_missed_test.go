package jobs

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
)

func TestRecoveredRangeNeedsACurrentMap(t *testing.T) {
	recovery, lower := clustermap.Recovery{Generation: 1}, tile.Range{End: "m"}
	split := []clustermap.Shard{{ID: 1, Range: lower, Recovery: recovery}, {ID: 2, Range: tile.Range{Start: "m"}}}
	for name, test := range map[string]struct {
		shards           []clustermap.Shard
		keys             tile.Range
		refreshedVersion uint64
		isAccepted       bool
	}{
		"map from before the recovery":     {shards: []clustermap.Shard{{ID: 1}}},
		"map from before the refresh":      {shards: []clustermap.Shard{{ID: 1}}, refreshedVersion: 8},
		"refreshed map without generation": {shards: []clustermap.Shard{{ID: 1}}, refreshedVersion: 7, isAccepted: true},
		"map without the shard":            {shards: []clustermap.Shard{{ID: 2}}},
		"no split":                         {shards: []clustermap.Shard{{ID: 1, Recovery: recovery}}, isAccepted: true},
		"missed split":                     {shards: split, refreshedVersion: 7},
		"narrowed range":                   {shards: split, keys: lower, isAccepted: true},
	} {
		splitter := &Splitter{environment: &environment{term: &leadership.Term{ID: 1, Number: recovery.Generation.GetStart()}}}
		splitter.refreshedMapVersion.Store(test.refreshedVersion)
		if err := splitter.CheckRange(&clustermap.Map{Version: 7, Shards: test.shards}, test.keys); (err == nil) != test.isAccepted {
			t.Errorf("%s: CheckRange returned %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}
