package shard

import (
	"maps"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/wire"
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

// freeState is a leader's bookkeeping of wholly dead segments.
type freeState struct {
	jobs        jobClass
	loanGrowths jobClass
	// freedAt has the segments that are kept only because a node has not confirmed their free.
	freedAt map[chunkstore.SegmentID]time.Duration
}

// chunksByNode is the chunks that a job asks each node about.
type chunksByNode map[clustermap.NodeID][]chunkstore.ChunkID

func listChunks(layouts ...*segment.Layout) chunksByNode {
	chunks := chunksByNode{}
	for _, layout := range layouts {
		for position, chunk := range layout.Chunks {
			chunks[chunk.Node] = append(chunks[chunk.Node], layout.GetChunkID(position))
		}
	}
	return chunks
}

// callNodes calls every node of chunks that is up, and returns the others and those that failed.
func (l *leader) callNodes(chunks chunksByNode, call func(node *clustermap.Node, ids []chunkstore.ChunkID) error) (failed []clustermap.NodeID) {
	clusterMap := l.service.Maps.GetMap()
	nodeIDs := slices.Sorted(maps.Keys(chunks))
	isDone := make([]bool, len(nodeIDs))
	sched.RunLimited(l.service.Scheduler, len(nodeIDs), nodeCallConcurrency, func(index int) {
		node := clusterMap.GetNode(nodeIDs[index])
		isDone[index] = node != nil && node.State == clustermap.NodeUp && call(node, chunks[node.ID]) == nil
	})
	for index, id := range nodeIDs {
		if !isDone[index] {
			failed = append(failed, id)
		}
	}
	return failed
}

// freeChunks returns the nodes that have not confirmed. Their orphan sweep frees the chunks later.
func (l *leader) freeChunks(chunks chunksByNode) []clustermap.NodeID {
	return l.callNodes(chunks, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		return l.service.Chunks.Free(node.Address, ids)
	})
}

// abandonChunks frees a stripe that no log entry refers to.
func (l *leader) abandonChunks(layout *segment.Layout) {
	l.callNodes(listChunks(layout), func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		return l.service.Chunks.Abandon(node.Address, ids)
	})
}

// scheduleFree frees the segments without live tiles. The caller holds the mutex.
func (l *leader) scheduleFree(clusterMap *clustermap.Map) {
	if !l.canStart(&l.freeing.jobs, 1) {
		return
	}
	now := l.now()
	dead := l.selectSegments(func(candidate *sealedSegment) bool {
		if !l.isFreeable(candidate) || !l.isIdle(candidate) {
			return false
		}
		freedAt, isFreed := l.freeing.freedAt[candidate.layout.ID]
		return !isFreed || now-freedAt >= freeRetryDelay
	})
	if len(dead) == 0 {
		return
	}
	// One job serves one lender. The random choice keeps an unreachable one from blocking the others.
	lender := dead[l.service.Scheduler.Random()%uint64(len(dead))].lender
	dead = slices.DeleteFunc(dead, func(candidate *sealedSegment) bool { return candidate.lender != lender })
	records := l.reserveSegments(dead[:min(len(dead), freeBatchCount)])
	work := func() error { return l.freeSegments(records, clusterMap) }
	if lender != 0 {
		work = func() error { return l.returnLoans(lender, records) }
	}
	l.startJob(&l.freeing.jobs, "free", work, func() {
		l.releaseSegments(records)
		for _, record := range records {
			if id := record.layout.ID; l.segments[id] == nil {
				delete(l.freeing.freedAt, id)
				delete(l.repairing.presence, id)
			} else if lender == 0 && l.freeing.jobs.lastError == nil {
				l.freeing.freedAt[id] = l.now()
			}
		}
		l.scheduleFree(l.service.Maps.GetMap())
	})
}

// freeSegments frees the chunks of dead segments. It keeps a segment's record for another attempt
// while one of its nodes is expected back, but without its keys.
func (l *leader) freeSegments(records []segmentRecord, clusterMap *clustermap.Map) error {
	layouts := make([]*segment.Layout, len(records))
	for index, record := range records {
		layouts[index] = record.layout
		l.service.Stripes.Evict(record.layout)
	}
	pending := slices.DeleteFunc(l.freeChunks(listChunks(layouts...)), func(id clustermap.NodeID) bool { return isGone(clusterMap.GetNode(id)) })
	removal := &removeSegmentsOperation{}
	var kept []segmentRecord
	for _, record := range records {
		if slices.ContainsFunc(record.layout.Chunks, func(chunk segment.Chunk) bool { return slices.Contains(pending, chunk.Node) }) {
			kept = append(kept, record)
		} else {
			removal.ids = append(removal.ids, record.layout.ID)
		}
	}
	if redaction := planRedaction(kept); len(redaction.added) > 0 {
		if err := l.proposer.commit(redaction); err != nil {
			return err
		}
	}
	if len(removal.ids) == 0 {
		return nil
	}
	return l.proposer.commit(removal)
}

// isGone reports that the node's data is no longer waited for. An unknown node is newer than the map.
func isGone(node *clustermap.Node) bool {
	return node != nil && (node.State == clustermap.NodeLost || node.State == clustermap.NodeRemoved)
}

// orphanQuery is the request of methodFindOrphans.
type orphanQuery struct {
	node clustermap.NodeID
	ids  []chunkstore.ChunkID
}

// Decode reads what FindOrphans wrote.
func (q *orphanQuery) Decode(reader *wire.Reader) {
	q.node, q.ids = clustermap.NodeID(reader.Uvarint()), readSlice(reader, chunkstore.ReadChunkID)
}

// chunkVerdicts is the response of methodFindOrphans: one byte for each chunk.
type chunkVerdicts []byte

const (
	chunkUndecided = iota
	chunkReferenced
	chunkOrphaned
)

// Encode returns the response's slices.
func (v chunkVerdicts) Encode() [][]byte { return [][]byte{v} }

// findOrphans serves methodFindOrphans. A write of this or an earlier term that is neither open nor
// applied can never commit, so the answer stays true even if this leader has been deposed.
func (l *leader) findOrphans(_ caller, query *orphanQuery) (encodable, error) {
	verdicts := make(chunkVerdicts, len(query.ids))
	return verdicts, l.readConfirmed(func() error {
		l.mutex.RLock()
		defer l.mutex.RUnlock()
		for index, id := range query.ids {
			if _, isOpen := l.openWrites[id.Write]; isOpen || id.Write.Term > l.term || id.Segment.Shard != l.id {
				continue
			}
			verdicts[index] = chunkOrphaned
			if holder := l.segments[id.Segment]; holder != nil && !l.isFreeable(holder) && int(id.Position) < len(holder.layout.Chunks) {
				if chunk := holder.layout.Chunks[id.Position]; chunk.Node == query.node && chunk.Write == id.Write {
					verdicts[index] = chunkReferenced
				}
			}
		}
		return nil
	})
}

// FindOrphans is a chunkstore.OrphanFinder.
func (s *Service) FindOrphans(shard clustermap.ShardID, node clustermap.NodeID, ids []chunkstore.ChunkID) (orphans, undecided []int, err error) {
	reader, err := s.Router.Call(background, shard, methodFindOrphans, findOrphansTimeout, appendSlice(wire.AppendUvarint(nil, node), ids))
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
