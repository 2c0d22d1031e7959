package shard

import "stripeseal/internal/cluster/clustermap"

// HasSplitAttempt reports whether the node's replica of a shard has applied a step of a split that changes its phase.
func (s *Service) HasSplitAttempt(id clustermap.ShardID) bool {
	hosted := s.findReplica(id)
	return hosted != nil && hosted.state.GetRangeState().Attempt.Index > 0
}
