package jobs

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

const (
	// freeBatchCount bounds the segments of one free job.
	freeBatchCount = 512
	// freeRetryDelay is the pause before the chunks on an unreachable node are freed again.
	freeRetryDelay = 2 * time.Second
	// nodeCallConcurrency limits the nodes that one job calls at a time.
	nodeCallConcurrency = 32
	findOrphansTimeout  = 5 * time.Second
)

// Reclaimer frees wholly dead segments, and decides which chunks are orphans.
type Reclaimer struct {
	*environment
	// freedAt has the segments that are kept only because a node has not confirmed their free.
	freedAt map[chunkstore.SegmentID]time.Duration
}

// getFreedAt returns when the chunks of a kept segment were last freed. The caller holds the runner's lock.
func (r *Reclaimer) getFreedAt(id chunkstore.SegmentID) (freedAt time.Duration, isFreed bool) {
	freedAt, isFreed = r.freedAt[id]
	return freedAt, isFreed
}

// scheduleFree frees the segments without live tiles. The caller holds the runner's lock.
func (r *Reclaimer) scheduleFree(clusterMap *clustermap.Map) {
	if !r.runner.canStart(jobFree) {
		return
	}
	r.retention.noteEmptiedTables()
	now := r.term.Now()
	dead := state.SelectSegments(r.state.GetSegments().VisitResident, func(candidate *state.Segment) bool {
		if !r.retention.mayFreeSegment(candidate, clusterMap) || !r.locks.isIdle(candidate) {
			return false
		}
		freedAt, isFreed := r.freedAt[candidate.Layout.ID]
		return !isFreed || now-freedAt >= freeRetryDelay
	})
	if len(dead) == 0 {
		return
	}
	// One job serves one owner. The random choice keeps an unreachable one from blocking the others.
	ownerShard := dead[r.term.Scheduler.Random()%uint64(len(dead))].OwnerShard
	dead = slices.DeleteFunc(dead, func(candidate *state.Segment) bool { return candidate.OwnerShard != ownerShard })
	records := listRecords(dead[:min(len(dead), freeBatchCount)])
	work := func() error { return r.freeSegments(records, clusterMap) }
	if ownerShard != 0 {
		work = func() error { return r.releaseReferences(ownerShard, records) }
	}
	r.runner.start(task{kind: jobFree, segments: records, run: work, finish: func(err error) {
		for _, record := range records {
			// A segment without live tiles stays loaded until it is removed.
			id := record.Layout.ID
			if kept, _ := r.state.GetSegments().FindLoaded(id); kept == nil {
				delete(r.freedAt, id)
			} else if ownerShard == 0 && err == nil {
				r.freedAt[id] = r.term.Now()
			}
		}
		r.scheduleFree(r.term.Maps.GetMap())
	}})
}

// freeSegments frees the chunks of dead segments. It keeps a segment's record for another attempt
// while one of its nodes is expected back, but without its keys.
func (r *Reclaimer) freeSegments(records []state.SegmentRecord, clusterMap *clustermap.Map) error {
	layouts := make([]*segment.Layout, len(records))
	for index, record := range records {
		layouts[index] = record.Layout
		r.term.Stripes.Evict(record.Layout)
	}
	pending := slices.DeleteFunc(r.chunks.freeChunks(listChunks(layouts...)), func(id clustermap.NodeID) bool { return isLostOrRemoved(clusterMap.GetNode(id)) })
	removal := &state.RemoveSegmentsOperation{}
	var kept []state.SegmentRecord
	for _, record := range records {
		if slices.ContainsFunc(record.Layout.Chunks, func(chunk segment.Chunk) bool { return slices.Contains(pending, chunk.Node) }) {
			kept = append(kept, record)
		} else {
			removal.IDs = append(removal.IDs, record.Layout.ID)
		}
	}
	if redaction := state.PlanRedaction(kept); len(redaction.Added) > 0 {
		if err := r.term.Sequencer.Commit(redaction); err != nil {
			return err
		}
	}
	if len(removal.IDs) == 0 {
		return nil
	}
	return r.term.Sequencer.Commit(removal)
}

// OrphanQuery is the request of MethodFindOrphans.
type OrphanQuery struct {
	node clustermap.NodeID
	ids  []chunkstore.ChunkID
}

// Decode reads what FindOrphans wrote.
func (q *OrphanQuery) Decode(reader *wire.Reader) {
	q.node, q.ids = clustermap.NodeID(reader.Uvarint()), codec.ReadSlice(reader, chunkstore.ReadChunkID)
}

// chunkVerdicts is the response of MethodFindOrphans: one byte for each chunk.
type chunkVerdicts []byte

const (
	chunkUndecided = iota
	chunkReferenced
	chunkOrphaned
	// chunkReplaced is an unreferenced chunk of a live segment. It is never sent.
	chunkReplaced
)

// Encode returns the response's slices.
func (v chunkVerdicts) Encode() [][]byte { return [][]byte{v} }

// FindOrphans serves MethodFindOrphans. A write of this or an earlier term that is neither open nor
// applied can never commit, so the answer stays true even if this leader has been deposed.
func (r *Reclaimer) FindOrphans(query *OrphanQuery) (codec.Encodable, error) {
	verdicts, clusterMap := make(chunkVerdicts, len(query.ids)), r.term.Maps.GetMap()
	successors := make([]locatedChunk, len(query.ids))
	segmentIDs := make([]chunkstore.SegmentID, len(query.ids))
	for index, id := range query.ids {
		segmentIDs[index] = id.Segment
	}
	err := r.term.ReadConfirmed(func() error {
		return r.VisitSegments(segmentIDs, func(index int, holder *state.Segment) {
			id := query.ids[index]
			if verdicts[index] = r.classifyChunk(id, holder, query.node, clusterMap); verdicts[index] == chunkReplaced {
				successors[index] = locatedChunk{holder.Layout.Chunks[id.Position].Node, holder.Layout.GetChunkID(int(id.Position))}
			}
		})
	})
	if err != nil {
		return nil, err
	}
	r.resolveReplacedChunks(query, verdicts, successors, clusterMap)
	return verdicts, nil
}

// classifyChunk takes the segment of id, or nil if there is none. It needs the runner's lock.
func (r *Reclaimer) classifyChunk(id chunkstore.ChunkID, holder *state.Segment, node clustermap.NodeID, clusterMap *clustermap.Map) byte {
	if r.locks.isOpen(id.Write) || id.Write.Term > r.term.Number || id.Segment.Shard != r.term.ID {
		return chunkUndecided
	}
	isLive := holder != nil && r.retention.isNeeded(holder) && int(id.Position) < len(holder.Layout.Chunks)
	isReferenced := isLive && holder.Layout.Chunks[id.Position].Node == node && holder.Layout.Chunks[id.Position].Write == id.Write
	switch {
	case isReferenced && !r.locks.isIdle(holder):
		// A task may be about to replace it.
		return chunkUndecided
	case isReferenced:
		return chunkReferenced
	case isLive:
		return chunkReplaced
	case !r.retention.mayFreeUnreferencedChunks(id.Segment, clusterMap):
		return chunkUndecided
	}
	return chunkOrphaned
}

// QueryOrphans asks the leader of shard which of a node's chunks are orphans.
func QueryOrphans(shards *router.Router, shard clustermap.ShardID, node clustermap.NodeID, ids []chunkstore.ChunkID) (orphans, undecided []int, err error) {
	if current := shards.GetMap(); current.GetShard(shard) == nil {
		for index, id := range ids {
			if current.IsShardUndone(shard, id.Write.Term) {
				orphans = append(orphans, index)
			} else {
				undecided = append(undecided, index)
			}
		}
		return orphans, undecided, nil
	}
	reader, err := shards.Call(context.Background(), shard, rpc.MethodFindOrphans, findOrphansTimeout, codec.AppendSlice(wire.AppendUvarint(nil, node), ids))
	if err != nil {
		return nil, nil, err
	}
	for index, verdict := range reader.Raw(len(ids)) {
		switch verdict {
		case chunkOrphaned:
			orphans = append(orphans, index)
		case chunkUndecided:
			undecided = append(undecided, index)
		}
	}
	return orphans, undecided, reader.Err()
}
