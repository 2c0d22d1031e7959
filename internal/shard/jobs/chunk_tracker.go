package jobs

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// chunkTracker calls the nodes that hold a shard's chunks, and remembers what they have answered. A new
// leader knows nothing, and asks every node that holds one.
type chunkTracker struct {
	*environment
	// mayNeedRepair means that chunks are lost or unverified. The runner's lock guards it.
	mayNeedRepair bool
	// needsPlacements means that a job or a report has asked for the state.PlacementIndex.
	needsPlacements atomic.Bool
	nodes           map[clustermap.NodeID]*nodePresence
	// notedIndex is the last log index whose changes of layouts nodes has.
	notedIndex uint64
	// removedChunks has the chunks that have left their layouts during the running survey. It is nil without one.
	removedChunks map[locatedChunk]bool
	// failedSalvages is the state of a broken segment when a tile was last found on its lost chunks.
	failedSalvages map[chunkstore.SegmentID]salvageAttempt
	// unreferencedCopies has the intact chunks that orphan sweeps have found at positions whose chunk is not confirmed.
	unreferencedCopies map[chunkstore.SegmentID][]stripe.ChunkCopy
	backoffs           map[chunkstore.SegmentID]segmentBackoff
}

func newChunkTracker(e *environment) *chunkTracker {
	return &chunkTracker{
		environment: e, nodes: map[clustermap.NodeID]*nodePresence{}, failedSalvages: map[chunkstore.SegmentID]salvageAttempt{},
		unreferencedCopies: map[chunkstore.SegmentID][]stripe.ChunkCopy{}, backoffs: map[chunkstore.SegmentID]segmentBackoff{},
	}
}

// startTerm precedes the first apply of the term.
func (c *chunkTracker) startTerm() {
	c.runner.lock()
	c.noteLayoutChanges(nil)
	isPaged := c.state.GetSegments().IsPaged()
	c.runner.unlock()
	if !isPaged {
		_ = c.state.GetSegments().LoadPlacements() // It reads nothing, so it cannot fail.
	}
}

// noteLayoutChanges follows each apply. A new chunk is unverified. The caller holds the runner's lock.
func (c *chunkTracker) noteLayoutChanges(changes []state.LayoutChange) {
	c.notedIndex = c.state.GetSegments().GetLastRepairIndex()
	for _, change := range changes {
		for _, removed := range listChangedChunks(change, change.Before) {
			delete(c.getNodePresence(removed.node).exceptions, removed.id)
			if c.removedChunks != nil {
				c.removedChunks[removed] = true
			}
		}
		for _, added := range listChangedChunks(change, change.After) {
			c.getNodePresence(added.node).setPresence(added.id, chunkPresence{})
		}
		if change.After == nil {
			delete(c.failedSalvages, change.Before.ID)
			delete(c.unreferencedCopies, change.Before.ID)
			delete(c.backoffs, change.Before.ID)
		}
	}
}

// listChangedChunks returns the chunks that layout has, and the other layout of change lacks.
func listChangedChunks(change state.LayoutChange, layout *segment.Layout) (changed []locatedChunk) {
	if layout == nil {
		return nil
	}
	for position, chunk := range layout.Chunks {
		if !change.HasSameChunk(position) {
			changed = append(changed, locatedChunk{chunk.Node, layout.GetChunkID(position)})
		}
	}
	return changed
}

// chunkPresence is a node's answer about one chunk. It holds until the node's storage epoch changes. The zero value
// is no answer.
type chunkPresence struct {
	storageEpoch uint64
	isMissing    bool
}

func (p chunkPresence) isCurrent(node *clustermap.Node) bool {
	return p.storageEpoch != 0 && p.storageEpoch == node.StorageEpoch
}

// nodePresence is all answers of one node.
type nodePresence struct {
	// In surveyedEpoch, unless that is 0, the node has held all chunks that are not in exceptions.
	surveyedEpoch uint64
	exceptions    map[chunkstore.ChunkID]chunkPresence
}

func (n *nodePresence) isSurveyed(node *clustermap.Node) bool {
	return chunkPresence{storageEpoch: n.surveyedEpoch}.isCurrent(node)
}

// implies reports whether a chunk with presence needs no exception.
func (n *nodePresence) implies(presence chunkPresence) bool {
	return n.surveyedEpoch != 0 && presence == chunkPresence{storageEpoch: n.surveyedEpoch}
}

func (n *nodePresence) getPresence(id chunkstore.ChunkID) chunkPresence {
	if presence, isException := n.exceptions[id]; isException {
		return presence
	}
	return chunkPresence{storageEpoch: n.surveyedEpoch}
}

// setPresence takes a chunk that a layout has on the node.
func (n *nodePresence) setPresence(id chunkstore.ChunkID, presence chunkPresence) {
	switch {
	case n.implies(presence):
		delete(n.exceptions, id)
	case n.exceptions == nil:
		n.exceptions = map[chunkstore.ChunkID]chunkPresence{id: presence}
	default:
		n.exceptions[id] = presence
	}
	if len(n.exceptions) == 0 {
		n.exceptions = nil // A map never shrinks.
	}
}

// noPresence is that of a node without answers. It never changes.
var noPresence nodePresence

// findNodePresence is getNodePresence for a caller that only reads, and may share the runner's lock.
func (c *chunkTracker) findNodePresence(id clustermap.NodeID) *nodePresence {
	return cmp.Or(c.nodes[id], &noPresence)
}

func (c *chunkTracker) getNodePresence(id clustermap.NodeID) *nodePresence {
	if c.nodes[id] == nil {
		c.nodes[id] = &nodePresence{}
	}
	return c.nodes[id]
}

// chunkHealth is the state of a chunk, as far as the leader knows.
type chunkHealth int

const (
	chunkPresent chunkHealth = iota
	// chunkDraining is present on a node that is being emptied.
	chunkDraining
	// chunkUnverified is on a node that is up, and has not been asked in its current storage epoch.
	chunkUnverified
	// chunkOffline is on a node that is expected back.
	chunkOffline
	chunkLost
)

// getChunkHealth takes nil for a node that is newer than the map.
func getChunkHealth(node *clustermap.Node, known chunkPresence) chunkHealth {
	switch {
	case isLostOrRemoved(node):
		return chunkLost
	case node == nil || node.State != clustermap.NodeUp:
		return chunkOffline
	case !known.isCurrent(node):
		return chunkUnverified
	case known.isMissing:
		return chunkLost
	case node.IsDraining:
		return chunkDraining
	}
	return chunkPresent
}

// visitChunks calls visit with the health of each chunk of a segment. The caller holds the runner's lock.
func (c *chunkTracker) visitChunks(layout *segment.Layout, clusterMap *clustermap.Map, visit func(position int, health chunkHealth)) {
	for position, chunk := range layout.Chunks {
		visit(position, getChunkHealth(clusterMap.GetNode(chunk.Node), c.findNodePresence(chunk.Node).getPresence(layout.GetChunkID(position))))
	}
}

// isBeingWritten reports that a task has yet to call recordPresence for id. The caller holds the runner's lock.
func (c *chunkTracker) isBeingWritten(id chunkstore.ChunkID) bool {
	return id.Segment.Shard == c.term.ID && c.locks.isOpen(id.Write)
}

// setPresence records an answer of node about a chunk, if its segment refers to it. The caller holds the runner's lock.
func (c *chunkTracker) setPresence(node clustermap.NodeID, id chunkstore.ChunkID, presence chunkPresence) {
	known := c.getNodePresence(node)
	if _, isException := known.exceptions[id]; !isException {
		// After a failed read, the answer is only forgotten.
		if holder, _ := c.state.FindSegment(id.Segment); holder == nil || holder.Layout.GetChunkID(int(id.Position)) != id {
			return
		}
	}
	known.setPresence(id, presence)
}

// recordPresence records the chunks that write has just stored.
func (c *chunkTracker) recordPresence(written stripe.Written, write chunkstore.WriteID) {
	c.runner.lock()
	defer c.runner.unlock()
	delete(c.backoffs, written.Layout.ID)
	for position, chunk := range written.Layout.Chunks {
		if chunk.Write == write {
			c.setPresence(chunk.Node, written.Layout.GetChunkID(position), chunkPresence{storageEpoch: written.StorageEpochs[chunk.Node]})
		}
	}
}

func (c *chunkTracker) queryChunkPresence(unverified chunksByNode) {
	c.callNodes(unverified, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		missing, storageEpoch, err := c.term.Chunks.BindNode(node).FindMissing(node.Address, ids)
		if err != nil {
			return err
		}
		c.runner.lock()
		defer c.runner.unlock()
		for index, id := range ids {
			_, isMissing := slices.BinarySearch(missing, index)
			c.setPresence(node.ID, id, chunkPresence{storageEpoch: storageEpoch, isMissing: isMissing})
		}
		return nil
	})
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
func (c *chunkTracker) callNodes(chunks chunksByNode, call func(node *clustermap.Node, ids []chunkstore.ChunkID) error) (failed []clustermap.NodeID) {
	clusterMap := c.term.Maps.GetMap()
	nodeIDs := slices.Sorted(maps.Keys(chunks))
	isDone := make([]bool, len(nodeIDs))
	sched.RunLimited(c.term.Scheduler, len(nodeIDs), nodeCallConcurrency, func(index int) {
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
func (c *chunkTracker) freeChunks(chunks chunksByNode) []clustermap.NodeID {
	return c.callNodes(chunks, func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		return c.term.Chunks.BindNode(node).Free(node.Address, ids)
	})
}

// abandonChunks frees a stripe that no log entry refers to.
func (c *chunkTracker) abandonChunks(layout *segment.Layout) {
	c.callNodes(listChunks(layout), func(node *clustermap.Node, ids []chunkstore.ChunkID) error {
		return c.term.Chunks.BindNode(node).Abandon(node.Address, ids)
	})
}

// isLostOrRemoved reports that the node's data is no longer waited for. An unknown node is newer than the map.
func isLostOrRemoved(node *clustermap.Node) bool {
	return node != nil && (node.State == clustermap.NodeLost || node.State == clustermap.NodeRemoved)
}
