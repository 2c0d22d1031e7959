package chunkstore

import (
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// This file sweeps all chunks of shards. It lists them only if their digest differs from the leader's.

// maxListedChunkCount is about the most chunks that one pass over the slot tables collects.
const maxListedChunkCount = 1 << 20

// listShards returns the shards that have chunks, in ascending order.
func (s *Store) listShards() (shards []clustermap.ShardID) {
	for _, disk := range s.getDisks() {
		disk.mutex.Lock()
		if disk.state == DiskOK {
			shards = slices.AppendSeq(shards, maps.Keys(disk.table.digests))
		}
		disk.mutex.Unlock()
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// countSuspects returns the number of chunks of shard, or 0 if its leader confirms that none is an orphan.
func (o *orphanSweeper) countSuspects(shard clustermap.ShardID) (int64, error) {
	stored, _ := o.store.getDigests(shard)
	if stored.Count == 0 || o.store.config.GetReferencedDigest == nil {
		return stored.Count, nil
	}
	referenced, err := o.store.config.GetReferencedDigest(shard)
	if err != nil || referenced == stored {
		return 0, err
	}
	return stored.Count, nil
}

// listChunks makes one pass over the slot tables. shards is in ascending order.
func (o *orphanSweeper) listChunks(shards ...clustermap.ShardID) (selected []ChunkID) {
	o.visitPages(func(ids []ChunkID) {
		for _, id := range ids {
			if _, isFound := slices.BinarySearch(shards, id.Segment.Shard); isFound {
				selected = append(selected, id)
			}
		}
	})
	return selected
}

// sweepShards takes shards in ascending order, and returns those whose leaders have not answered.
func (o *orphanSweeper) sweepShards(shards []clustermap.ShardID) (unanswered []clustermap.ShardID) {
	counts, errs := make([]int64, len(shards)), make([]error, len(shards))
	sched.RunLimited(o.store.config.Scheduler, len(shards), orphanQueryLimit, func(index int) {
		counts[index], errs[index] = o.countSuspects(shards[index])
	})
	var listed []clustermap.ShardID
	var listedCount int64
	for index, shard := range shards {
		if errs[index] != nil {
			unanswered = append(unanswered, shard)
		} else if counts[index] > 0 {
			listed, listedCount = append(listed, shard), listedCount+counts[index]
		}
		if listedCount >= maxListedChunkCount || listedCount > 0 && index == len(shards)-1 {
			o.sweep(o.listChunks(listed...))
			listed, listedCount = nil, 0
		}
	}
	return unanswered
}

// sweepShard frees the orphans of one shard now. It returns false after an error.
func (o *orphanSweeper) sweepShard(shard clustermap.ShardID) bool {
	if count, err := o.countSuspects(shard); count == 0 {
		return err == nil
	}
	for batch := range slices.Chunk(o.listChunks(shard), orphanQuerySize) {
		if !o.resolveBatch(shard, batch) {
			return false
		}
	}
	return true
}
