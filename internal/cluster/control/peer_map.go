package control

import (
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// StartPeerMapFetch fetches the maps of the lease voters and of the nodes of shard, until this node has the version that
// getMinVersion returns. Every node's map is committed, so that needs no control group. It does not block.
func (a *Agent) StartPeerMapFetch(shard clustermap.ShardID, getMinVersion func() uint64) {
	isBehind := func() bool { return a.GetMap().Version < getMinVersion() }
	if !isBehind() {
		return
	}
	scheduler := a.config.Scheduler
	scheduler.Go(func() {
		for ; isBehind(); sched.Sleep(scheduler, heartbeatInterval) {
			addresses := listPeerAddresses(a.GetMap(), shard)
			sched.RunParallel(scheduler, len(addresses), func(index int) {
				_ = a.FetchMap(addresses[index]) // The next round repeats it.
			})
		}
	})
}

func listPeerAddresses(clusterMap *clustermap.Map, id clustermap.ShardID) (addresses []string) {
	for _, leaseVoter := range listLeaseVoters(clusterMap) {
		addresses = append(addresses, leaseVoter.Address)
	}
	if shard := clusterMap.GetShard(id); shard != nil {
		for _, node := range shard.Nodes {
			addresses = append(addresses, clusterMap.GetNode(node).Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
