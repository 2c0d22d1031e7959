package shard

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/rpc"
)

// ProbeShards returns those of ids that commit a log entry within timeout, and never nil. The entry changes nothing.
func (s *Service) ProbeShards(ids []clustermap.ShardID, timeout time.Duration) []clustermap.ShardID {
	clusterMap, serving := s.Maps.GetMap(), []clustermap.ShardID{}
	ids = ids[:min(len(ids), len(clusterMap.Shards))]
	body := codec.DeletionPosition{}.Append((&state.CatalogOperation{}).Append(nil))
	isServing := make([]bool, len(ids))
	sched.RunParallel(s.Scheduler, len(ids), func(index int) {
		if clusterMap.GetShard(ids[index]) != nil {
			_, err := s.Router.CallAfterPing(context.Background(), ids[index], rpc.MethodChangeCatalog, timeout, body)
			isServing[index] = err == nil
		}
	})
	for index, id := range ids {
		if isServing[index] {
			serving = append(serving, id)
		}
	}
	return serving
}
