package replication

import "stripeseal/internal/cluster/clustermap"

// ListFollowedLeaders returns the leader of each group in which this node is a voter that hears the heartbeats of another.
func (h *Host) ListFollowedLeaders() map[clustermap.ShardID]clustermap.NodeID {
	leaders := map[clustermap.ShardID]clustermap.NodeID{}
	for _, r := range h.replicas.list() {
		r.mutex.Lock()
		if r.leaderID != 0 && r.table.Load().hasVoter(r.key.id) && h.getPeer(r.leaderID.getNode()).isLive.Load() {
			leaders[r.key.shard] = r.leaderID.getNode()
		}
		r.mutex.Unlock()
	}
	return leaders
}
