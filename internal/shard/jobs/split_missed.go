package jobs

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// A forced recovery can continue from a log that ends before a split. The shard's range then includes the keys of published
// children. Its leader serves no request until it has committed the range that the map gives it.

// CheckRange returns an error if keys, the range in the shard's state, may include keys of a published child.
func (s *Splitter) CheckRange(clusterMap *clustermap.Map, keys tile.Range) error {
	generation := clustermap.GetGeneration(s.term.Number)
	if generation == 0 {
		return nil
	}
	record := clusterMap.FindShard(keys.Start)
	if record.ID != s.term.ID {
		record = clusterMap.GetShard(s.term.ID)
	}
	// A map with the generation has every split that was published before the recovery.
	if record == nil || record.Recovery.Generation < generation && !s.isRefreshedMap(clusterMap) || hasMissedSplit(record, keys) {
		return protocol.NewError(protocol.StatusUnavailable, "shard %d has not confirmed its range after a forced recovery", s.term.ID)
	}
	return nil
}

// isRefreshedMap reports whether clusterMap was current during this term. A recovery of the control group can lose a generation.
func (s *Splitter) isRefreshedMap(clusterMap *clustermap.Map) bool {
	version := s.refreshedMapVersion.Load()
	return version != 0 && clusterMap.Version >= version
}

func hasMissedSplit(record *clustermap.Shard, keys tile.Range) bool {
	return record.Parent == 0 && record.Range.End != "" && keys.Contains(record.Range.End)
}

// confirmRange is the job that runs while CheckRange fails. resumeSplit drops the entries of the children afterwards.
func (s *Splitter) confirmRange() error {
	current := s.state.GetRangeState()
	if record := s.term.Maps.GetMap().GetShard(s.term.ID); record != nil && hasMissedSplit(record, current.Keys) {
		current.Keys, current.Phase, current.Peer = record.Range, state.PhaseHandingOff, s.term.ID
		return s.term.CommitWithRetry(&state.SplitOperation{Step: state.StepHandOff, Target: current}, nil)
	}
	refreshed, err := s.term.RefreshMap()
	if err == nil {
		s.refreshedMapVersion.Store(refreshed.Version)
	}
	return err
}
