package control

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The requests for a slide go to one leader, so the loads of nodes differ far more than their numbers of leaderships. The
// control leader moves busy shards from busy machines to other voters. See journal/decisions/leader-load.md.
//
// The cost of a node estimates its use of its machine.

const (
	// A shard that has moved stays for minLoadStayTime, and does not go back for minLoadReturnTime.
	minLoadStayTime, minLoadReturnTime = 20 * time.Second, time.Minute
	// maxLoadMoveCount limits the moves from one node in one version.
	maxLoadMoveCount = 3
	// A node passes on load from these values, and if its cost is highCostRatio of the mean.
	minMovingBusyShare, minMovingLoad = 0.4, 500
	highCostRatio                     = 1.08
	// minCostGain is by how much a target must stay below its source's former cost, so that noise moves no shard back.
	minCostGain = 0.06
	// A shard with up to idleLoadShare of the mean load of a node moves without regard to costs.
	idleLoadShare = 0.02
)

// displacesLeaders reports whether changes take the leaderships of a node, whose busy shards then need a fitting voter at once.
func displacesLeaders(current *state, changes *delta) bool {
	return slices.ContainsFunc(changes.Nodes, func(record nodeRecord) bool {
		return takesLeaderships(current.GetNode(record.ID)) && !takesLeaderships(&record.Node)
	})
}

// sumLoads sets nodeLoads and their means, once the leaders are assigned.
func (b *leaderBalance) sumLoads() {
	b.nodeLoads = make([]float64, len(b.limits))
	var totalLoad, totalCost, nodeCount float64
	for id, shards := range b.ledShards {
		for _, shard := range shards {
			b.nodeLoads[id] += b.shardLoads[shard]
		}
		if totalLoad += b.nodeLoads[id]; b.limits[id] > 0 {
			nodeCount++
		}
	}
	b.meanLoad = totalLoad / max(nodeCount, 1)
	for id, limit := range b.limits {
		if limit > 0 {
			totalCost += b.getCost(clustermap.NodeID(id), 0)
		}
	}
	b.meanCost = totalCost / max(nodeCount, 1)
}

func (b *leaderBalance) getCost(id clustermap.NodeID, addedLoad float64) float64 {
	return (baseLoadFactor*b.meanLoad + gatewayRequestLoad*b.gatewayRates[id] + b.nodeLoads[id] + addedLoad) * b.slowdowns[id]
}

// isPinned reports whether the last move of shard forbids one to the node with id.
func (b *leaderBalance) isPinned(shard clustermap.ShardID, id clustermap.NodeID) bool {
	last, hasMoved := b.lastMoves[shard]
	return hasMoved && (b.now < last.movedAt+minLoadStayTime || id == last.source && b.now < last.movedAt+minLoadReturnTime)
}

// isHarmless reports whether the load of shard cannot matter on the node with id. That includes a node that shares its machine.
func (b *leaderBalance) isHarmless(shard clustermap.ShardID, id clustermap.NodeID) bool {
	load := b.shardLoads[shard]
	return b.busyShares[id] == 0 || load <= idleLoadShare*b.meanLoad || (b.nodeLoads[id]+load)*b.slowdowns[id] < minMovingLoad/2
}

// mayRestore reports whether shard may return to its default leader id.
func (b *leaderBalance) mayRestore(shard clustermap.ShardID, id clustermap.NodeID) bool {
	return !b.isIncomplete && b.isHarmless(shard, id) || b.isMoveDue && !b.isPinned(shard, id) &&
		b.getCost(id, b.shardLoads[shard]) <= (1-minCostGain)*b.getCost(b.leaders[shard], 0)
}

// mayPassOn reports whether shard may move to the node with id, only to lower the number of its leader's shards.
func (b *leaderBalance) mayPassOn(shard clustermap.ShardID, id clustermap.NodeID) bool {
	return b.limits[b.leaders[shard]] == 0 || b.isHarmless(shard, id) ||
		!b.isPinned(shard, id) && b.getCost(id, b.shardLoads[shard]) <= highCostRatio*b.meanCost
}

// moveLoads relieves the costliest nodes first.
func (b *leaderBalance) moveLoads() {
	for range maxLoadMoveCount {
		var sources []clustermap.NodeID
		for id := range clustermap.NodeID(len(b.limits)) {
			if b.busyShares[id] >= minMovingBusyShare && b.nodeLoads[id]*b.slowdowns[id] >= minMovingLoad && b.getCost(id, 0) > highCostRatio*b.meanCost {
				sources = append(sources, id)
			}
		}
		slices.SortStableFunc(sources, func(left, right clustermap.NodeID) int { return cmp.Compare(b.getCost(right, 0), b.getCost(left, 0)) })
		for _, source := range sources {
			b.moveLoad(source)
		}
	}
}

// moveLoad makes the move from source that leaves the lowest cost on the costlier of its two nodes, if that gains enough.
func (b *leaderBalance) moveLoad(source clustermap.NodeID) {
	var bestShard clustermap.ShardID
	var bestTarget clustermap.NodeID
	sourceCost := b.getCost(source, 0)
	bestCost, bestTargetCost := sourceCost-idleLoadShare*b.meanLoad, 0.0
	for _, shard := range b.ledShards[source] {
		for _, id := range b.placements[shard] {
			targetCost := b.getCost(id, b.shardLoads[shard])
			cost := max(b.getCost(source, -b.shardLoads[shard]), targetCost)
			isBetter := targetCost <= (1-minCostGain)*sourceCost && (cost < bestCost || cost == bestCost && targetCost < bestTargetCost)
			if isBetter && b.limits[id] > 0 && b.getExcess(id) <= 0 && !b.isPinned(shard, id) && b.canLead(id, shard) {
				bestShard, bestTarget, bestCost, bestTargetCost = shard, id, cost, targetCost
			}
		}
	}
	if bestTarget == 0 {
		return
	}
	previous, hadMoved := b.lastMoves[bestShard]
	b.lastMoves[bestShard] = loadMove{source: source, movedAt: b.now}
	if b.setLeader(bestShard, bestTarget); b.getExcess(bestTarget) <= 0 || b.shedLeadership(bestTarget) {
		b.moveCount++
		return
	}
	if b.setLeader(bestShard, source); hadMoved {
		b.lastMoves[bestShard] = previous
	} else {
		delete(b.lastMoves, bestShard)
	}
}

// recordMoves pins the busy shards that have moved for any reason, since a transfer costs them their caches.
func (b *leaderBalance) recordMoves() {
	for id, leader := range b.leaders {
		record := &b.current.shardRecords[id]
		if previous := b.current.FindLeader(record.Nodes, record.ID); previous != leader && b.shardLoads[id] > idleLoadShare*b.meanLoad {
			b.lastMoves[record.ID] = loadMove{source: previous, movedAt: b.now}
		}
	}
}
