package shard

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
)

// RebalanceEstimate is the work of a rebalance.
type RebalanceEstimate = jobs.RebalanceEstimate

// EstimateRebalance returns the work for each shard that this node leads and can read.
func (s *Service) EstimateRebalance(goal clustermap.RebalanceGoal) map[clustermap.ShardID]RebalanceEstimate {
	estimates := map[clustermap.ShardID]RebalanceEstimate{}
	for _, current := range s.listLeaders() {
		if estimate, err := current.jobs.Rebalancer.Estimate(goal); err == nil && !current.term.State.IsImporting() {
			estimates[current.term.ID] = estimate
		}
	}
	return estimates
}

// GetCompletedRebalance returns the number of the request that the shard's leader on this node has completed, or 0.
func (s *Service) GetCompletedRebalance(id clustermap.ShardID) uint64 {
	hosted := s.findReplica(id)
	if hosted == nil {
		return 0
	}
	if current := hosted.leader.Load(); current != nil {
		return current.jobs.Rebalancer.GetCompletedNumber()
	}
	return 0
}

// serveLayoutRefresh serves MethodRefreshLayouts.
func serveLayoutRefresh(current *leader, _ caller, ids *jobs.SegmentIDs) (codec.Encodable, error) {
	return nil, current.jobs.Rebalancer.RefreshLayouts(*ids)
}
