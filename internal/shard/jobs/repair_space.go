package jobs

import (
	"errors"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// New stripes prefer an empty replacement disk, and in a full cluster they can take the space that its lost chunks
// need. The nodes that still have space may all be in those stripes. Chunks of other stripes then move to them.

// startMoveForRepair moves one chunk off a full node on which a repair may wait for space. It reports whether it
// has started a task. The caller holds the runner's lock.
func (r *Rebalancer) startMoveForRepair(clusterMap *clustermap.Map) bool {
	// The repair that waits may be that of another shard, which has no chunk to move.
	isRepairWaiting := errors.Is(r.runner.getLastError(jobRepair), stripe.ErrTooFewNodes)
	isDue := slices.ContainsFunc(clusterMap.Nodes, isFullForRepair) ||
		isRepairWaiting && slices.ContainsFunc(clusterMap.Nodes, isInReserve)
	if !isDue || r.term.Now() < r.nextRepairMoveAt || !r.runner.canStart(jobRebalance) ||
		r.retention.areFreesSuspended(clusterMap) {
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
	holders := r.state.SelectSegments(func(holder *state.Segment) bool { return holder.OwnerShard == 0 && holder.IsReferenced() })
	needsSpace := map[clustermap.NodeID]bool{}
	for _, node := range clusterMap.Nodes {
		needsSpace[node.ID] = isFullForRepair(node)
	}
	for _, holder := range holders {
		r.chunks.visitChunks(holder.Layout, clusterMap, func(position int, health chunkHealth) {
			node := clusterMap.GetNode(holder.Layout.Chunks[position].Node)
			if health == chunkLost && node != nil && isInReserve(*node) {
				needsSpace[node.ID] = true
			}
		})
	}
	planner := r.newPlanner(nil)
	for _, holder := range holders {
		if !r.isReady(holder, clusterMap) {
			continue
		}
		position := slices.IndexFunc(holder.Layout.Chunks, func(chunk segment.Chunk) bool { return needsSpace[chunk.Node] })
		if position < 0 {
			continue
		}
		if move, isFound := planner.findSpareNode(holder.Layout, position, r.term.Scheduler.Random()); isFound {
			return holder, move
		}
	}
	return nil, stripe.ChunkMove{}
}

// findSpareNode returns a move of the chunk at position to a node with space. It keeps the stripe's tolerance of a rack's loss.
// random selects among the eligible nodes, so that one that refuses chunks does not fail every attempt.
func (p rebalancePlanner) findSpareNode(layout *segment.Layout, position int, random uint64) (_ stripe.ChunkMove, isFound bool) {
	var moves []stripe.ChunkMove
	for index := range p.clusterMap.Nodes {
		node := &p.clusterMap.Nodes[index]
		move := stripe.ChunkMove{Position: position, Node: node.ID}
		if isChunkDestination(node) && !isInReserve(*node) &&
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
