package node

import (
	"context"
	"slices"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/sched"
)

// runMapWatcher does the blocking work that a new map causes.
func (n *Node) runMapWatcher() {
	founded := map[clustermap.ShardID]bool{}
	self := clustermap.Founder{Node: n.Identity.NodeID, Incarnation: n.Identity.Incarnation}
	for healthVersion := n.Agent.GetOwnHealthVersion(); ; n.mapChanged.Wait(context.Background(), sched.Forever) {
		// A node whose state has changed may have been lost, and have missed the frees of that time.
		if version := n.Agent.GetOwnHealthVersion(); version != healthVersion {
			healthVersion = version
			n.Chunks.SweepOrphans()
		}
		current := n.Agent.GetMap()
		for _, shard := range slices.Concat(current.Shards, current.PendingShards) {
			if !founded[shard.ID] && slices.Contains(shard.Founders, self) {
				if err := n.Host.Bootstrap(buildFoundingMap(current, shard)); err != nil {
					n.config.OnFailure(err)
					return
				}
				founded[shard.ID] = true
			}
		}
	}
}

// buildFoundingMap returns a map with only the child of a split, as it was when it was reserved.
func buildFoundingMap(current *clustermap.Map, child clustermap.Shard) *clustermap.Map {
	nodes := slices.Clone(current.Nodes)
	child.Nodes = nil
	for _, founder := range child.Founders {
		child.Nodes, nodes[founder.Node-1].Incarnation = append(child.Nodes, founder.Node), founder.Incarnation
	}
	return &clustermap.Map{Nodes: nodes, Shards: []clustermap.Shard{child}}
}
