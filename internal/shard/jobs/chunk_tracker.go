package jobs

import (
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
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
	// presence is indexed by position.
	presence map[chunkstore.SegmentID][]chunkPresence
	// unsalvageableBytes is the live bytes that a broken segment had when a tile was last found on its lost chunks.
	unsalvageableBytes map[chunkstore.SegmentID]int
	// unreferencedCopies has the intact chunks that orphan sweeps have found at positions whose chunk is not confirmed.
	unreferencedCopies map[chunkstore.SegmentID][]stripe.ChunkCopy
	backoffs           map[chunkstore.SegmentID]segmentBackoff
}

func newChunkTracker(e *environment) *chunkTracker {
	return &chunkTracker{
		environment: e, presence: map[chunkstore.SegmentID][]chunkPresence{}, unsalvageableBytes: map[chunkstore.SegmentID]int{},
		unreferencedCopies: map[chunkstore.SegmentID][]stripe.ChunkCopy{}, backoffs: map[chunkstore.SegmentID]segmentBackoff{},
	}
}

// forgetSegment needs the runner's lock.
func (c *chunkTracker) forgetSegment(id chunkstore.SegmentID) {
	delete(c.presence, id)
	delete(c.unsalvageableBytes, id)
	delete(c.unreferencedCopies, id)
	delete(c.backoffs, id)
}

// chunkPresence is a node's answer about one chunk. It holds until the node's storage epoch changes.
type chunkPresence struct {
	storageEpoch uint64
	write        chunkstore.WriteID
	isMissing    bool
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

func getChunkHealth(chunk segment.Chunk, known chunkPresence, clusterMap *clustermap.Map) chunkHealth {
	node := clusterMap.GetNode(chunk.Node)
	switch {
	case isLostOrRemoved(node):
		return chunkLost
	case node == nil || node.State != clustermap.NodeUp:
		return chunkOffline
	case known.storageEpoch != node.StorageEpoch || known.write != chunk.Write:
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
	presence := c.presence[layout.ID]
	for position, chunk := range layout.Chunks {
		var known chunkPresence
		if presence != nil {
			known = presence[position]
		}
		visit(position, getChunkHealth(chunk, known, clusterMap))
	}
}

// setPresence records an answer about a chunk, if its segment refers to it. The caller holds the runner's lock.
func (c *chunkTracker) setPresence(id chunkstore.ChunkID, storageEpoch uint64, isMissing bool) {
	holder := c.state.FindSegment(id.Segment)
	if holder == nil || holder.Layout.Chunks[id.Position].Write != id.Write {
		return
	}
	if c.presence[id.Segment] == nil {
		c.presence[id.Segment] = make([]chunkPresence, len(holder.Layout.Chunks))
	}
	c.presence[id.Segment][id.Position] = chunkPresence{storageEpoch: storageEpoch, write: id.Write, isMissing: isMissing}
}

// recordPresence records the chunks that write has just stored.
func (c *chunkTracker) recordPresence(written stripe.Written, write chunkstore.WriteID) {
	c.runner.lock()
	defer c.runner.unlock()
	delete(c.backoffs, written.Layout.ID)
	for position, chunk := range written.Layout.Chunks {
		if chunk.Write == write {
			c.setPresence(written.Layout.GetChunkID(position), written.StorageEpochs[chunk.Node], false)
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
		for _, id := range ids {
			c.setPresence(id, storageEpoch, false)
		}
		for _, index := range missing {
			c.setPresence(ids[index], storageEpoch, true)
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
