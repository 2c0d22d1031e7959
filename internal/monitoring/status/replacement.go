package status

import (
	"context"
	"errors"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/transport/rpc"
)

var errNotReplaceable = errors.New("not all data is known to be readable without it; start the other nodes, or see stripeseal status")

// CheckReplaceable implements control.AgentConfig.CheckReplaceable for the cluster of the node at seed.
func CheckReplaceable(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, seed string) error {
	c := newCollector(scheduler, transport)
	source := c.findMap(ctx, []string{seed})
	if source == nil {
		return errNotReplaceable
	}
	observed := c.collectView(ctx, source)
	if observed.isReadableWithoutUnresponsiveNodes(0) {
		return nil
	}
	if !observed.hasUnreadableData() {
		return errNotReplaceable
	}
	for index, node := range observed.clusterMap.Nodes {
		if node.State != clustermap.NodeRemoved && observed.nodes[index] == nil {
			if probe, err := control.ProbeNode(transport, node.Address); err != nil || probe.NodeID == node.ID {
				return errNotReplaceable // The return of this node may make the data readable.
			}
		}
	}
	return control.ErrNodeNeeded
}

// LacksOnlyANode reports whether too few nodes are up for full redundancy in the cluster of the node at seed, while
// every shard has verified one spare chunk of each segment on them.
func LacksOnlyANode(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, seed string) bool {
	c := newCollector(scheduler, transport)
	source := c.findMap(ctx, []string{seed})
	if source == nil {
		return false
	}
	observed := c.collectView(ctx, source)
	upNodes := slices.DeleteFunc(slices.Clone(observed.clusterMap.Nodes), func(node clustermap.Node) bool { return node.State != clustermap.NodeUp })
	return len(upNodes) < clustermap.VoterCount && observed.findVerifiedMargin() > 0 && observed.isReadableWithoutUnresponsiveNodes(1)
}

// isReadableWithoutUnresponsiveNodes reports whether every shard serves, and has verified enough chunks on the nodes that
// answer, and spareCount more.
func (v *view) isReadableWithoutUnresponsiveNodes(spareCount int) bool {
	// The shards still count the chunks of an unresponsive node that is up in the map.
	countedUnresponsiveCount := 0
	for index, node := range v.clusterMap.Nodes {
		if report := v.nodes[index]; node.State == clustermap.NodeUp && (!report.isInService() || report.StorageEpoch != node.StorageEpoch) {
			countedUnresponsiveCount++
		}
	}
	for _, group := range v.clusterMap.Shards {
		report := v.shards[group.ID]
		if !v.isCurrentReport(report) {
			return false
		}
		margin := report.SurvivableFailures
		if report.VerifiedChunkMargin != nil {
			margin = *report.VerifiedChunkMargin
		}
		if margin < countedUnresponsiveCount+spareCount {
			return false
		}
	}
	return v.findNewerMap() == nil
}

// hasUnreadableData reports whether every shard serves, and one lacks data that no answering node is about to provide.
func (v *view) hasUnreadableData() (isUnreadable bool) {
	hasFailed := func(info DeviceInfo) bool { return info.Failure != "" }
	for index, node := range v.clusterMap.Nodes {
		report := v.nodes[index]
		if report != nil && (node.State != clustermap.NodeUp || node.IsRebuilding || report.StorageEpoch != node.StorageEpoch || slices.ContainsFunc(report.DeviceInfos, hasFailed)) {
			return false
		}
	}
	for _, group := range v.clusterMap.Shards {
		report := v.shards[group.ID]
		if !v.isCurrentReport(report) {
			return false
		}
		isUnreadable = isUnreadable || report.SurvivableFailures < 0 && report.HealthyVoterCount >= clustermap.QuorumSize
	}
	return isUnreadable
}

// isCurrentReport reports whether the leader has a quorum, and knows the latest state of the nodes.
func (v *view) isCurrentReport(report leaderReport) bool {
	return report.Report != nil && report.MapVersion >= v.nodesVersion && v.countReachable(report.Voters) >= clustermap.QuorumSize
}
