package jobs

import (
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// A forced recovery can undo a split after the child has compacted. The parent's index then locates tiles in freed segments,
// and their only copy is in the child's stripes. The parent cannot adopt those, because the shard in a chunk's ID decides
// whether it is an orphan. Its adoption job copies the tiles instead, and the nodes keep the chunks until all such jobs have succeeded.

// copyFromUndoneShards rewrites the tiles of broken segments that the stripes of undone shards have.
func (j *Set) copyFromUndoneShards(broken map[chunkstore.SegmentID]*brokenSegment, clusterMap *clustermap.Map) error {
	finder := j.newChunkFinder(clusterMap)
	shards, err := findUndoneShards(finder, clusterMap)
	if err != nil || len(shards) == 0 {
		return err
	}
	candidates, err := j.listBrokenTiles(broken)
	for ; err == nil && len(shards) > 0 && len(candidates) > 0; shards = shards[1:] {
		err = j.copyFromShard(finder, shards[0], candidates)
	}
	return err
}

// findUndoneShards returns, after an error, the result for the nodes that have answered.
func findUndoneShards(finder checkpoint.Finder, clusterMap *clustermap.Map) ([]clustermap.ShardID, error) {
	// The control group has no chunks, so this lists only the MaxShards of each node.
	summary, err := finder.ListChunks(clustermap.ControlShard)
	return listUndoneShards(summary.Listings, clusterMap), err
}

// listErasableUndoneShards returns the undone shards whose chunks a purge of this shard erases. The first shard does that.
func (e *environment) listErasableUndoneShards() ([]clustermap.ShardID, error) {
	clusterMap := e.term.Maps.GetMap()
	if clusterMap.Control.Recovery.Generation == 0 || e.state.GetRange().Start != "" {
		return nil, nil
	}
	finder := e.newChunkFinder(clusterMap)
	// A node that does not answer is pending in the purge.
	shards, _ := findUndoneShards(finder, clusterMap)
	if len(shards) > 0 && !AreSearchesFinished(e.term.Router) {
		return nil, fmt.Errorf("the chunks of the undone shards %v are kept until every recovered shard has searched them", shards)
	}
	return shards, nil
}

// listUndoneShards returns the IDs under which listings may have chunks of an undone shard, in ascending order.
func listUndoneShards(listings []chunkstore.Listing, clusterMap *clustermap.Map) (shards []clustermap.ShardID) {
	var maxShards [clustermap.MaxGeneration + 1]clustermap.ShardID
	for _, listing := range listings {
		for generation, id := range listing.MaxShards[:min(len(listing.MaxShards), len(maxShards))] {
			maxShards[generation] = max(maxShards[generation], id)
		}
	}
	for generation, id := range maxShards {
		for ; id > 0; id-- {
			if clusterMap.MayBeUndoneShard(id, clustermap.Generation(generation)) {
				shards = append(shards, id)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (j *Set) copyFromShard(finder checkpoint.Finder, shard clustermap.ShardID, candidates tilesByMD5) error {
	inventory, err := finder.ListChunks(shard)
	var matches []*liveTile
	for ids := inventory.ListSegments(); err == nil && len(ids) > 0 && len(candidates) > 0; ids = ids[1:] {
		var chunks [][]byte
		if chunks, err = inventory.ReadChunks(ids[0]); err != nil {
			return err
		}
		_, members := rebuildSegment(ids[0], chunks)
		for index := range members {
			if match := candidates.takeMatch(&members[index], tileindex.AllKeys); match != nil {
				match.data, matches = members[index].Data, append(matches, match)
			}
		}
		if err = j.term.Sleep(0); err == nil && len(matches) > 0 {
			matches, err = j.relocator.rewriteIntoStripes(matches, device.CauseRepair)
		}
	}
	if err != nil {
		return err
	}
	return j.relocator.restageTiles(matches, device.CauseRepair)
}

// IsSearchingOrphans reports whether the adoption job of this term has not succeeded.
func (j *Set) IsSearchingOrphans(clusterMap *clustermap.Map) bool {
	j.runner.lockShared()
	defer j.runner.unlockShared()
	return j.adoption.isPending(clusterMap)
}

// AreSearchesFinished reports whether the leader of every shard confirms that it searches no orphans. A shard that still
// awaits its recovery has no leader.
func AreSearchesFinished(shards *router.Router) bool {
	return !slices.ContainsFunc(shards.GetMap().Shards, func(record clustermap.Shard) bool {
		reader, err := shards.Call(context.Background(), record.ID, rpc.MethodCheckSearch, findOrphansTimeout)
		return err != nil || !reader.Bool()
	})
}
