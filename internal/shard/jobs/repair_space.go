package jobs

import (
	"errors"
	"maps"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// New stripes prefer an empty replacement disk, and in a full cluster they can take the space that its lost chunks
// need. The nodes that still have space may all be in those stripes. Chunks of other stripes then move to them.

// A checkpoint needs space on several nodes too, so one emptier node is of no use to it until chunks have moved there.

// minCheckpointMoveGap is the least difference of the fill levels, in percent, for a move that a checkpoint waits for.
const minCheckpointMoveGap = 10

// startMoveForRepair moves one chunk off a full node on which a repair or a checkpoint may wait for space. It reports whether it
// has started a task. The caller holds the runner's lock.
func (r *Rebalancer) startMoveForRepair(clusterMap *clustermap.Map) bool {
	// The repair that waits may be that of another shard, which has no chunk to move.
	isRepairWaiting := errors.Is(r.runner.getLastError(jobRepair), stripe.ErrTooFewNodes)
	isDue := slices.ContainsFunc(clusterMap.Nodes, isFullForRepair) || r.checkpointer.isWaitingForSpace() ||
		isRepairWaiting && slices.ContainsFunc(clusterMap.Nodes, isInReserve)
	if !isDue || r.term.Now() < r.nextRepairMoveAt || !r.runner.canStart(jobRebalance) ||
		r.retention.areFreesSuspended(clusterMap) || r.chunks.requirePlacements() == nil {
		return false
	}
	holder, move := r.findMoveForRepair(clusterMap)
	if holder == nil {
		r.nextRepairMoveAt = r.term.Now() + levelingPlanInterval
		return false
	}
	step := rebalanceStep{moves: []stripe.ChunkMove{move}}
	r.runner.start(task{kind: jobRebalance, segments: listRecords([]*state.Segment{holder}), run: func() error {
		return r.term.RunWithoutHandover(func() error { return r.moveChunks(holder.Layout, step, false) })
	}})
	return true
}

func (r *Rebalancer) findMoveForRepair(clusterMap *clustermap.Map) (*state.Segment, stripe.ChunkMove) {
	needsSpace := map[clustermap.NodeID]bool{}
	for _, node := range clusterMap.Nodes {
		if isFullForRepair(node) || isInReserve(node) && r.hasLostChunk(&node) {
			needsSpace[node.ID] = true
		}
	}
	holder, move := r.findMove(clusterMap, needsSpace, chunkstore.FullPercent)
	if holder != nil || !r.checkpointer.isWaitingForSpace() {
		return holder, move
	}
	fullest := &clustermap.Node{}
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; isChunkDestination(node) && node.FillPercent > fullest.FillPercent {
			fullest = node
		}
	}
	return r.findMove(clusterMap, map[clustermap.NodeID]bool{fullest.ID: true}, fullest.FillPercent-minCheckpointMoveGap)
}

// findMove returns a move from a node of needsSpace to one that is at most maxFillPercent full.
func (r *Rebalancer) findMove(clusterMap *clustermap.Map, needsSpace map[clustermap.NodeID]bool, maxFillPercent int) (*state.Segment, stripe.ChunkMove) {
	planner := r.newPlanner(nil)
	for _, holder := range r.listMovableSegments(slices.Collect(maps.Keys(needsSpace))) {
		if !r.isReady(holder, clusterMap) {
			continue
		}
		position := slices.IndexFunc(holder.Layout.Chunks, func(chunk segment.Chunk) bool { return needsSpace[chunk.Node] })
		if position < 0 {
			continue
		}
		if move, isFound := planner.findSpareNode(holder.Layout, position, maxFillPercent, r.term.Scheduler.Random()); isFound {
			return holder, move
		}
	}
	return nil, stripe.ChunkMove{}
}

// hasLostChunk reports whether node lacks a chunk that this shard must rebuild.
func (r *Rebalancer) hasLostChunk(node *clustermap.Node) bool {
	for id, presence := range r.chunks.findNodePresence(node.ID).exceptions {
		holder, isKnown := r.state.GetSegments().FindLoaded(id.Segment)
		if getChunkHealth(node, presence) == chunkLost && id.Segment.Shard == r.term.ID && (!isKnown || holder != nil && holder.IsReferenced()) {
			return true
		}
	}
	return false
}

// listMovableSegments returns a sample of the shard's own referenced segments that may have a chunk on nodes.
func (r *Rebalancer) listMovableSegments(nodes []clustermap.NodeID) []*state.Segment {
	const maxReadCount = 16
	segments := r.state.GetSegments()
	holders := state.SelectSegments(segments.VisitResident, func(holder *state.Segment) bool { return holder.IsReferenced() && !holder.IsData() })
	owned, _ := segments.GetPlacements().CountChunks(nodes, nil).SelectAffected().SplitByOwner()
	readCount := 0
	for id := range owned.VisitFrom(r.term.Scheduler.Random()) {
		if r.isOnlyStored(id) {
			readCount++
		}
		holder, err := r.state.FindSegment(id)
		if err != nil || readCount == maxReadCount {
			break
		}
		holders = append(holders, holder)
	}
	slices.SortFunc(holders, state.CompareSegments)
	return holders
}

// findSpareNode returns a move of the chunk at position to a node that is at most maxFillPercent full. It keeps the
// stripe's tolerance of a rack's loss. random selects among the eligible nodes, so that one that refuses chunks does not fail every attempt.
func (p rebalancePlanner) findSpareNode(layout *segment.Layout, position, maxFillPercent int, random uint64) (_ stripe.ChunkMove, isFound bool) {
	var moves []stripe.ChunkMove
	for index := range p.clusterMap.Nodes {
		node := &p.clusterMap.Nodes[index]
		move := stripe.ChunkMove{Position: position, Node: node.ID}
		if isChunkDestination(node) && node.FillPercent <= maxFillPercent &&
			!slices.ContainsFunc(layout.Chunks, func(chunk segment.Chunk) bool { return chunk.Node == node.ID }) &&
			(p.survivesRackLoss(layout, []stripe.ChunkMove{move}) || !p.survivesRackLoss(layout, nil)) {
			moves = append(moves, move)
		}
	}
	if len(moves) == 0 {
		return stripe.ChunkMove{}, false
	}
	return moves[random%uint64(len(moves))], true
}
