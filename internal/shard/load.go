package shard

import "stripeseal/internal/cluster/clustermap"

// GetLoadTotal returns the result of jobs.Splitter.GetLoadTotal, or 0 unless this node leads the shard with id.
func (s *Service) GetLoadTotal(id clustermap.ShardID) int64 {
	if hosted := s.findReplica(id); hosted != nil {
		if current := hosted.leader.Load(); current != nil {
			return current.jobs.Splitter.GetLoadTotal()
		}
	}
	return 0
}
