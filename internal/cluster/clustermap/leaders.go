package clustermap

import "slices"

// RankLeaders returns placement with all nodes but the first in an order that depends on shard. The first of them that
// can lead does so. The shards of a failed node have consecutive IDs, so they spread over its peers.
func RankLeaders(placement []NodeID, shard ShardID) []NodeID {
	others := placement[1:]
	first := int(shard) % len(others)
	ranked := slices.Concat(placement[:1], others[first:], others[:first])
	if int(shard)/len(others)%2 == 1 {
		slices.Reverse(ranked[1:])
	}
	return ranked
}

// FindLeader returns the first node in normal service of RankLeaders. It is 0 if there is none, or m is nil.
func (m *Map) FindLeader(placement []NodeID, shard ShardID) NodeID {
	if m == nil {
		return 0
	} else if m.GetNode(placement[0]).IsInNormalService() {
		return placement[0]
	}
	for _, id := range RankLeaders(placement, shard) {
		if m.GetNode(id).IsInNormalService() {
			return id
		}
	}
	return 0
}

// GetLeaderLimit returns percent of a node's even share of the leaderships, and always more than that share.
func (m *Map) GetLeaderLimit(percent int) int {
	nodeCount := max(m.CountPermanentNodes(), 1)
	return max((len(m.Shards)*percent/nodeCount+50)/100, len(m.Shards)/nodeCount+1)
}
