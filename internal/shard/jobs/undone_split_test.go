package jobs

import (
	"slices"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// Shard 2 has survived, 3 is pending again, 4 has reused its ID after the recovery, and the map lacks 5.
func TestUndoneShardsIncludePendingAndReusedIDs(t *testing.T) {
	recovery, bootstrapNodes := clustermap.Recovery{Generation: 1}, []clustermap.NodeIncarnation{{Node: 1}}
	clusterMap := &clustermap.Map{
		Control:       clustermap.Shard{Recovery: recovery},
		Shards:        []clustermap.Shard{{ID: 1, Recovery: recovery}, {ID: 2, BootstrapNodes: bootstrapNodes}, {ID: 4, BootstrapNodes: bootstrapNodes, Recovery: recovery}},
		PendingShards: []clustermap.Shard{{ID: 3, Parent: 1, Recovery: recovery}},
	}
	listings := []chunkstore.Listing{{MaxShards: []clustermap.ShardID{5, 4}}, {MaxShards: []clustermap.ShardID{2}}, {}}
	if shards, expected := listUndoneShards(listings, clusterMap), []clustermap.ShardID{3, 4, 5}; !slices.Equal(shards, expected) {
		t.Errorf("listUndoneShards returned %v, expected %v", shards, expected)
	}
}
