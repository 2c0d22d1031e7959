package status

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// A missing report does not show that requests fail. Its node may be busy, or the leadership may have moved between the
// reports of two nodes. This file gathers the further evidence on such shards.

const (
	// lateReportTimeout is that of the second request to a node that still leads.
	lateReportTimeout = 3 * time.Second
	// ShardProbeTimeout is the time in which each of ReportRequest.ProbedShards must commit. It covers an election.
	ShardProbeTimeout = 2 * time.Second
)

// addEarlierReports takes the report of a shard that is between two leaders from the previous round, if its former
// leader has answered both rounds as the same process.
func (v *view) addEarlierReports(previous *view) {
	for index := range v.clusterMap.Shards {
		group := &v.clusterMap.Shards[index]
		if !previous.hasServingLeader(group.ID) || v.hasServingLeader(group.ID) {
			continue
		}
		earlier := previous.shards[group.ID]
		before, now := previous.nodes[earlier.leader-1], v.nodes[earlier.leader-1]
		isSameNode := now.isInService() && now.Incarnation == before.Incarnation && now.StorageEpoch == before.StorageEpoch
		if v.shards[group.ID].Report == nil && isSameNode && earlier.coversRange(group) && !earlier.IsHandingOff {
			v.shards[group.ID], v.hasEarlierReports = earlier, true
		}
	}
}

// retryLateLeaders gives each node one longer request, if its followers still hear it after a round in which it was late.
func (c *collector) retryLateLeaders(previous, latest *view) (isRetrying bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range latest.nodes {
		if report == nil {
			continue
		}
		for _, id := range report.FollowedLeaders {
			if previous.clusterMap.GetNode(id) == nil || latest.clusterMap.GetNode(id) == nil || previous.nodes[id-1] != nil || latest.nodes[id-1] != nil {
				continue
			}
			if address := latest.clusterMap.GetNode(id).Address; !c.isRetried[address] && !c.failures[address].isPrompt {
				delete(c.failures, address)
				c.isRetried[address], isRetrying = true, true
			}
		}
	}
	return isRetrying
}

// listDoubtfulShards returns the shards that the reports show without a quorum, although one may be running.
func (c *collector) listDoubtfulShards(observed *view) (ids []clustermap.ShardID) {
	isStopped := func(id clustermap.NodeID) bool {
		node := observed.clusterMap.GetNode(id)
		return node == nil || observed.nodes[id-1] == nil && (node.State != clustermap.NodeUp || c.getFailure(node.Address).isPrompt)
	}
	for _, group := range observed.clusterMap.Shards {
		if !observed.hasQuorum(group.ID) && len(slices.DeleteFunc(slices.Clone(group.Nodes), isStopped)) >= clustermap.QuorumSize {
			ids = append(ids, group.ID)
		}
	}
	return ids
}

// probeDoubtfulShards sets observed.committingShards, through a node that has answered.
func (c *collector) probeDoubtfulShards(ctx context.Context, observed *view) {
	ids := c.listDoubtfulShards(observed)
	index := slices.IndexFunc(observed.nodes, func(report *NodeReport) bool {
		return report.isInService() && !report.IsLeaseExpired && observed.clusterMap.GetNode(report.Node).IsInNormalService()
	})
	if len(ids) == 0 || index < 0 {
		return
	}
	address, request := observed.clusterMap.Nodes[index].Address, ReportRequest{ProbedShards: ids}
	if report, err := rpc.CallJSON[*NodeReport](ctx, c.transport, address, rpc.MethodGetReport, reportTimeout+ShardProbeTimeout, request); err == nil {
		observed.committingShards = report.CommittingShards
	}
}

// hasQuorum reports whether the shard's leader has answered, and so has a quorum of voters that are caught up.
func (v *view) hasQuorum(id clustermap.ShardID) bool {
	report := v.shards[id]
	return report.Report != nil && min(v.countReachable(report.Voters), report.HealthyVoterCount) >= clustermap.QuorumSize
}
