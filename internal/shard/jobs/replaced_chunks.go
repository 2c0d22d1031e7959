package jobs

import (
	"slices"
	"sync"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// A chunk of a live segment is freed only if the chunk that the layout has at its position is present, and every
// shard that reads the segment has that layout. A recovery can restore a layout from before a move, so an
// unreferenced chunk may be the only copy. A repair then reads it. It is never adopted in place, because an
// earlier verdict may still be on its way to the node.

// locatedChunk is one chunk on one node.
type locatedChunk struct {
	node clustermap.NodeID
	id   chunkstore.ChunkID
}

// freeReplacedChunks frees the chunks of a segment that this leader has just replaced. If another shard may
// still read them, it leaves them to their nodes' orphan sweeps.
func (r *repairer) freeReplacedChunks(id chunkstore.SegmentID, replaced chunksByNode) {
	clusterMap, isAnyNodeUp := r.term.Maps.GetMap(), false
	for nodeID := range replaced {
		node := clusterMap.GetNode(nodeID)
		isAnyNodeUp = isAnyNodeUp || node != nil && node.State == clustermap.NodeUp
	}
	if isAnyNodeUp && !r.retention.areFreesSuspended(clusterMap) && r.publishLayouts([]chunkstore.SegmentID{id}) == nil {
		r.chunks.freeChunks(replaced)
	}
}

// resolveReplacedChunks changes each chunkReplaced in verdicts to chunkOrphaned or chunkUndecided.
// successors has, at the same indexes, the chunks that the layouts refer to.
func (r *Reclaimer) resolveReplacedChunks(query *OrphanQuery, verdicts chunkVerdicts, successors []locatedChunk, clusterMap *clustermap.Map) {
	queried := chunksByNode{}
	for index, successor := range successors {
		if verdicts[index] == chunkReplaced {
			queried[successor.node] = append(queried[successor.node], successor.id)
			queried[query.node] = append(queried[query.node], query.ids[index])
		}
	}
	if len(queried) == 0 {
		return
	}
	isIntact := r.chunks.findIntactChunks(queried)
	var freeableIndexes []int
	var segmentIDs []chunkstore.SegmentID
	r.runner.lock()
	for index, id := range query.ids {
		if verdicts[index] != chunkReplaced {
			continue
		}
		verdicts[index] = chunkUndecided
		switch replaced := (locatedChunk{query.node, id}); {
		case isIntact[successors[index]] && r.retention.mayFreeUnreferencedChunks(id.Segment, clusterMap):
			freeableIndexes, segmentIDs = append(freeableIndexes, index), append(segmentIDs, id.Segment)
		case !isIntact[successors[index]] && isIntact[replaced]:
			r.chunks.recordUnreferencedCopy(replaced)
		}
	}
	r.runner.unlock()
	if r.publishLayouts(segmentIDs) == nil {
		for _, index := range freeableIndexes {
			verdicts[index] = chunkOrphaned
		}
	}
}

// findIntactChunks returns the chunks whose nodes confirm that they hold them.
func (c *chunkTracker) findIntactChunks(chunks chunksByNode) map[locatedChunk]bool {
	var mutex sync.Mutex
	isIntact := map[locatedChunk]bool{}
	c.callNodes(chunks, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		missing, _, err := c.term.Chunks.BindNode(node).FindMissing(node.Address, ids)
		mutex.Lock()
		defer mutex.Unlock()
		for index, id := range ids {
			_, isMissing := slices.BinarySearch(missing, index)
			isIntact[locatedChunk{node.ID, id}] = err == nil && !isMissing
		}
		return err
	})
	return isIntact
}

// recordUnreferencedCopy makes found a source for the next repair of its segment. The caller holds the runner's lock.
func (c *chunkTracker) recordUnreferencedCopy(found locatedChunk) {
	id, added := found.id.Segment, stripe.ChunkCopy{Position: int(found.id.Position), Node: found.node, Write: found.id.Write}
	if holder, _ := c.state.FindSegment(id); holder != nil {
		others := slices.DeleteFunc(c.unreferencedCopies[id], func(other stripe.ChunkCopy) bool { return other.Position == added.Position })
		c.unreferencedCopies[id] = append(others, added)
	}
}

// listUsableCopies returns the recorded copies of the chunks of layout that are offline or lost. The caller
// holds the runner's lock.
func (c *chunkTracker) listUsableCopies(layout *segment.Layout, clusterMap *clustermap.Map) (copies []stripe.ChunkCopy) {
	recorded := c.unreferencedCopies[layout.ID]
	c.visitChunks(layout, clusterMap, func(position int, health chunkHealth) {
		for _, candidate := range recorded {
			if candidate.Position == position && health >= chunkOffline {
				copies = append(copies, candidate)
			}
		}
	})
	return copies
}
