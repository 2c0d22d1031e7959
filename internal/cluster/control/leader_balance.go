package control

import (
	"cmp"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// A shard is led by the result of clustermap.Map.FindLeader. If that gives a node more than its limit,
// the control leader puts another voter first in the placement. See journal/decisions/leader-balance.md.

const (
	// maxLeaderPercent of an even share leaves room for the leaderships of a fifth of the nodes.
	maxLeaderPercent = 125
	// maxTransferChainLength bounds the transfers that move one leadership to a node with room.
	maxTransferChainLength = 8
)

// leaderBalance is an assignment of shards to leaders. Slices of shards are indexed by ShardID, and those of nodes by NodeID.
type leaderBalance struct {
	*loadSurvey
	current *state
	reports map[clustermap.ShardID]GroupReport
	// placements has the default order of each shard's nodes.
	placements [][]clustermap.NodeID
	leaders    []clustermap.NodeID
	// ledShards omits the shards that have a dedicated leader.
	ledShards [][]clustermap.ShardID
	// limits is 0 for a node that keeps only the leaderships for which no other has room.
	limits    []int
	nodeLoads []float64
	// These are of the nodes that have a limit.
	meanLoad, meanCost float64
}

// balanceLeaders reorders placements, which have the default order unless their shard is missing from reports. It
// starts from the leaders of current, so that only the necessary ones change.
func balanceLeaders(current *state, placements [][]clustermap.NodeID, reports map[clustermap.ShardID]GroupReport, loads *loadSurvey) {
	b := newLeaderBalance(current, placements, reports, loads)
	b.sumLoads()
	for hasReturned := true; hasReturned; {
		hasReturned = b.restoreDefaultLeaders()
	}
	for hasShed := true; hasShed; {
		hasShed = false
		for id := range clustermap.NodeID(len(b.limits)) {
			hasShed = b.getExcess(id) > 0 && b.shedLeadership(id) || hasShed
		}
	}
	if b.isMoveDue {
		b.moveLoads()
	}
	b.recordMoves()
	for id, leader := range b.leaders {
		if placement := placements[id]; leader != current.FindLeader(placement, clustermap.ShardID(id)) {
			index := slices.Index(placement, leader)
			placements[id] = slices.Concat(placement[index:index+1], placement[:index], placement[index+1:])
		}
	}
}

func takesLeaderships(node *clustermap.Node) bool {
	return node.IsInNormalService() && node.SheddingEvidence == ""
}

func newLeaderBalance(current *state, placements [][]clustermap.NodeID, reports map[clustermap.ShardID]GroupReport, loads *loadSurvey) *leaderBalance {
	b := &leaderBalance{
		loadSurvey: loads, current: current, reports: reports, placements: placements, leaders: make([]clustermap.NodeID, len(placements)),
		ledShards: make([][]clustermap.ShardID, len(current.Nodes)+1), limits: make([]int, len(current.Nodes)+1),
	}
	limit, isLarge := current.GetLeaderLimit(maxLeaderPercent), current.IsLarge()
	for index := range current.Nodes {
		if node := &current.Nodes[index]; takesLeaderships(node) {
			b.limits[node.ID] = limit
		}
	}
	for id := range clustermap.ShardID(len(placements)) {
		b.leaders[id] = current.FindLeader(placements[id], id)
		if id == clustermap.ControlShard || isLarge && id == current.GetChangeLogShard() {
			if isLarge {
				b.limits[b.leaders[id]] = 0
			}
			continue
		}
		if previous := current.FindLeader(current.shardRecords[id].Nodes, id); b.wasReordered(id) && b.canLead(previous, id) {
			b.leaders[id] = previous
		}
		if leader := b.leaders[id]; leader != 0 {
			b.ledShards[leader] = append(b.ledShards[leader], id)
		}
	}
	return b
}

func (b *leaderBalance) wasReordered(shard clustermap.ShardID) bool {
	return b.current.shardRecords[shard].Nodes[0] != b.placements[shard][0]
}

// canLead reports whether the node with id is a voter of shard, and stays one.
func (b *leaderBalance) canLead(id clustermap.NodeID, shard clustermap.ShardID) bool {
	return slices.Contains(b.placements[shard], id) && slices.Contains(b.reports[shard].Voters, id) && !b.current.GetNode(id).IsDraining
}

func (b *leaderBalance) getExcess(id clustermap.NodeID) int {
	return len(b.ledShards[id]) - b.limits[id]
}

func (b *leaderBalance) setLeader(shard clustermap.ShardID, id clustermap.NodeID) {
	previous := b.leaders[shard]
	b.ledShards[previous] = slices.DeleteFunc(b.ledShards[previous], func(led clustermap.ShardID) bool { return led == shard })
	b.leaders[shard], b.ledShards[id] = id, append(b.ledShards[id], shard)
	b.nodeLoads[previous] -= b.shardLoads[shard]
	b.nodeLoads[id] += b.shardLoads[shard]
}

// restoreDefaultLeaders returns shards to their default leaders that have room, and reports whether there was any.
func (b *leaderBalance) restoreDefaultLeaders() (hasReturned bool) {
	for id := range clustermap.ShardID(len(b.placements)) {
		if leader := b.current.FindLeader(b.placements[id], id); leader != b.leaders[id] && b.getExcess(leader) < 0 && b.mayRestore(id, leader) {
			b.setLeader(id, leader)
			hasReturned = true
		}
	}
	return hasReturned
}

// shedLeadership lowers the leaderships of source by one, with the shortest chain of transfers that ends at a node with
// room. Without one, a source with a limit evens out its excess. It reports whether it has changed the assignment.
func (b *leaderBalance) shedLeadership(source clustermap.NodeID) bool {
	// receivedShards has the shard that each visited node would take from the one before it.
	receivedShards := map[clustermap.NodeID]clustermap.ShardID{source: 0}
	best, frontier := source, []clustermap.NodeID{source}
	bestExcess := 0
	if b.limits[source] > 0 {
		bestExcess = b.getExcess(source) - 1
	}
	for length := 0; length < maxTransferChainLength && bestExcess >= 0; length++ {
		var reached []clustermap.NodeID
		for _, sender := range frontier {
			// A transfer disturbs the requests of its shard.
			slices.SortStableFunc(b.ledShards[sender], func(left, right clustermap.ShardID) int { return cmp.Compare(b.shardLoads[left], b.shardLoads[right]) })
			for _, shard := range b.ledShards[sender] {
				for _, id := range b.placements[shard] {
					if _, isVisited := receivedShards[id]; isVisited || b.limits[id] == 0 || !b.canLead(id, shard) || !b.mayPassOn(shard, id) {
						continue
					}
					if receivedShards[id], reached = shard, append(reached, id); b.getExcess(id) < bestExcess {
						best, bestExcess = id, b.getExcess(id)
					}
				}
			}
		}
		frontier = reached
	}
	for id := best; id != source; {
		sender := b.leaders[receivedShards[id]]
		b.setLeader(receivedShards[id], id)
		id = sender
	}
	return best != source
}
