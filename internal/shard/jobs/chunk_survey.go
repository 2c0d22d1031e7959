package jobs

import (
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

// presenceQueryBatchCount bounds the exceptions that one survey asks a node about.
const presenceQueryBatchCount = 8192

// chunkSurvey finds out which chunks some nodes hold. A large shard compares digests, and lists its chunks only for a
// node whose digest differs. The runner's lock guards the fields.
type chunkSurvey struct {
	*chunkTracker
	// pending has the nodes that have answered all calls so far, and are not finished.
	pending map[clustermap.NodeID]*nodeSurvey
}

type nodeSurvey struct {
	// previousEpoch is that of the last survey, and storageEpoch that of all answers to this one. Both may be 0.
	previousEpoch, storageEpoch uint64
	// hasEqualDigest means that only the chunks that other shards have sealed remain to be listed.
	hasEqualDigest bool
}

// scheduleSurvey asks about the unverified chunks, and reports whether there are any. The caller holds the runner's lock.
func (c *chunkTracker) scheduleSurvey(clusterMap *clustermap.Map) bool {
	survey, unverified := &chunkSurvey{chunkTracker: c, pending: map[clustermap.NodeID]*nodeSurvey{}}, chunksByNode{}
	canStart := c.runner.canStart(jobPresenceQuery)
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if node.State != clustermap.NodeUp {
			continue
		}
		known := c.getNodePresence(node.ID)
		switch {
		case known.isSurveyed(node):
		case c.state.GetSegments().GetNodeChunks(node.ID) != state.NodeChunks{}:
			survey.pending[node.ID] = &nodeSurvey{previousEpoch: known.surveyedEpoch}
		case canStart:
			known.surveyedEpoch = node.StorageEpoch
		}
		for id, presence := range known.exceptions {
			if !presence.isCurrent(node) && !c.isBeingWritten(id) {
				unverified[node.ID] = append(unverified[node.ID], id)
			}
		}
	}
	if len(survey.pending) == 0 && len(unverified) == 0 {
		return false
	}
	if canStart {
		survey.start(unverified)
	}
	return true
}

// start also asks about the exceptions in unverified.
func (s *chunkSurvey) start(unverified chunksByNode) {
	for id := range s.pending {
		// The survey may miss the chunks that are added meanwhile, so they must stay exceptions.
		s.nodes[id].surveyedEpoch = 0
	}
	for node, ids := range unverified {
		slices.SortFunc(ids, func(a, b chunkstore.ChunkID) int { return state.CompareSegmentIDs(a.Segment, b.Segment) })
		unverified[node] = ids[:min(len(ids), presenceQueryBatchCount)]
	}
	s.removedChunks = map[locatedChunk]bool{}
	isPaged := s.state.GetSegments().IsPaged()
	s.runner.start(task{kind: jobPresenceQuery, finish: func(error) { s.removedChunks = nil }, run: func() (err error) {
		sched.RunParallel(s.term.Scheduler, 2, func(index int) {
			if index == 0 {
				s.queryChunkPresence(unverified)
				return
			}
			// A paged shard implies feature level 3, so all nodes have digests.
			if isPaged {
				s.callNodes(s.listPendingChunks(nil), s.compareDigest)
			}
			err = s.listChunks()
		})
		return err
	}})
}

// listPendingChunks returns, for each pending node, its chunks in page that no digest has covered.
func (s *chunkSurvey) listPendingChunks(page []*state.Segment) chunksByNode {
	chunks := make(chunksByNode, len(s.pending))
	for id := range s.pending {
		chunks[id] = nil
	}
	for _, listed := range page {
		for position, chunk := range listed.Layout.Chunks {
			if progress := s.pending[chunk.Node]; progress != nil && (!progress.hasEqualDigest || listed.Layout.ID.Shard != s.term.ID) {
				chunks[chunk.Node] = append(chunks[chunk.Node], listed.Layout.GetChunkID(position))
			}
		}
	}
	return chunks
}

func (s *chunkSurvey) compareDigest(node *clustermap.Node, _ []chunkstore.ChunkID) error {
	digest, storageEpoch, err := s.term.Chunks.BindNode(node).GetDigest(node.Address, s.term.ID)
	s.runner.lock()
	defer s.runner.unlock()
	expected, progress := s.state.GetSegments().GetNodeChunks(node.ID), s.pending[node.ID]
	progress.storageEpoch, progress.hasEqualDigest = storageEpoch, digest == expected.Sealed
	if err != nil {
		delete(s.pending, node.ID)
	} else if storageEpoch == progress.previousEpoch || progress.hasEqualDigest && expected.ForeignCount == 0 {
		s.finishNode(node.ID)
	}
	return err
}

func (s *chunkSurvey) finishNode(id clustermap.NodeID) {
	known := s.nodes[id]
	known.surveyedEpoch = s.pending[id].storageEpoch
	maps.DeleteFunc(known.exceptions, func(_ chunkstore.ChunkID, presence chunkPresence) bool { return known.implies(presence) })
	delete(s.pending, id)
}

// listChunks asks the pending nodes about their chunks, one page of segments at a time.
func (s *chunkSurvey) listChunks() error {
	ranges := s.state.GetSegments().ListForeignRanges()
	for _, progress := range s.pending {
		if !progress.hasEqualDigest {
			ranges = []state.SegmentRange{{}}
		}
	}
	for len(s.pending) > 0 && !s.term.IsStopped() {
		page, rest, err := s.state.GetSegments().ReadPage(ranges[0])
		if err != nil {
			return err
		}
		if rest != nil {
			ranges[0] = *rest
		} else {
			ranges = ranges[1:]
		}
		failed := s.callNodes(s.listPendingChunks(page), func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
			return s.queryPage(node, ids, len(ranges) == 0)
		})
		for _, id := range failed {
			delete(s.pending, id)
		}
	}
	return nil
}

func (s *chunkSurvey) queryPage(node *clustermap.Node, ids []chunkstore.ChunkID, isLast bool) error {
	missing, storageEpoch, err := s.term.Chunks.BindNode(node).FindMissing(node.Address, ids)
	if err != nil {
		return err
	}
	s.runner.lock()
	defer s.runner.unlock()
	for _, index := range missing {
		if !s.removedChunks[locatedChunk{node.ID, ids[index]}] {
			s.nodes[node.ID].setPresence(ids[index], chunkPresence{storageEpoch: storageEpoch, isMissing: true})
		}
	}
	progress := s.pending[node.ID]
	if progress.storageEpoch != 0 && progress.storageEpoch != storageEpoch {
		delete(s.pending, node.ID)
	} else if progress.storageEpoch = storageEpoch; isLast {
		s.finishNode(node.ID)
	}
	return nil
}
