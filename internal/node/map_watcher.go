package node

import (
	"context"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// runMapWatcher does the blocking work that a new map causes.
func (n *Node) runMapWatcher() {
	// bootstrapped has the generation after the last one that the node has bootstrapped.
	bootstrapped := map[clustermap.ShardID]clustermap.Generation{}
	self := clustermap.NodeIncarnation{Node: n.Identity.NodeID, Incarnation: n.Identity.Incarnation}
	previous := n.Agent.GetMap()
	for healthVersion := n.Agent.GetOwnHealthVersion(); ; n.mapChanged.Wait(context.Background(), sched.Forever) {
		// A node whose state has changed may have been lost, and have missed the frees of that time.
		if version := n.Agent.GetOwnHealthVersion(); version != healthVersion {
			healthVersion = version
			n.Chunks.SweepOrphans()
		}
		current := n.Agent.GetMap()
		n.recordNodeChanges(previous, current)
		n.Prober.DiscardBacklogs(previous, current)
		previous = current
		for _, shard := range slices.Concat([]clustermap.Shard{current.Control}, current.Shards, current.PendingShards) {
			if bootstrapped[shard.ID] <= shard.Recovery.Generation && slices.Contains(shard.BootstrapNodes, self) {
				if err := n.Host.Bootstrap(replication.GetBootstrapMap(current, shard)); err != nil {
					n.config.OnFailure(err)
					return
				}
				bootstrapped[shard.ID] = shard.Recovery.Generation + 1
			}
		}
	}
}
