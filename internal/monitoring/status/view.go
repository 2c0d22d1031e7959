package status

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/shard"
)

// view is one round of reports and the map that they are compared with.
type view struct {
	clusterMap   *clustermap.Map
	nodesVersion uint64
	// nodes has the report of the node with ID n at index n-1, or nil.
	nodes []*NodeReport
	// shards and control have the report with the highest term of each group.
	shards        map[clustermap.ShardID]leaderReport
	control       *control.GroupReport
	controlLeader clustermap.NodeID
	// hasEarlierReports means that some of shards are from the previous round.
	hasEarlierReports bool
	// committingShards is the shards that lack a quorum by the reports, and have passed a probe. It is nil without one.
	committingShards []clustermap.ShardID
}

type leaderReport struct {
	*shard.Report
	leader clustermap.NodeID
}

func newView(clusterMap *clustermap.Map, nodesVersion uint64, nodes []*NodeReport) *view {
	v := &view{clusterMap: clusterMap, nodesVersion: nodesVersion, nodes: nodes, shards: map[clustermap.ShardID]leaderReport{}}
	for _, node := range nodes {
		if node == nil {
			continue
		}
		for index := range node.Shards {
			report := &node.Shards[index]
			if known, exists := v.shards[report.Shard]; !exists || report.Term > known.Term {
				v.shards[report.Shard] = leaderReport{report, node.Node}
			}
		}
		if node.Control != nil && (v.control == nil || node.Control.Term > v.control.Term) {
			v.control, v.controlLeader = node.Control, node.Node
		}
	}
	if v.control != nil && v.countReachable(v.control.Voters) < clustermap.QuorumSize {
		v.control, v.controlLeader = nil, 0
	}
	return v
}

// countReachable counts the nodes that answer, apart from those of isExcluded.
func (v *view) countReachable(ids []clustermap.NodeID) int {
	count := 0
	for _, id := range ids {
		node := v.clusterMap.GetNode(id)
		if node == nil || v.isExcluded(node) {
			continue
		}
		if report := v.nodes[id-1]; report.isInService() && report.Incarnation == node.Incarnation {
			count++
		}
	}
	return count
}

// findNewerMap returns a node whose map has a later change of a node or a later split, or nil.
func (v *view) findNewerMap() *clustermap.Node {
	newest := v.findSplitLeader()
	version := v.nodesVersion
	for index, report := range v.nodes {
		if report != nil && report.NodesVersion > version {
			newest, version = &v.clusterMap.Nodes[index], report.NodesVersion
		}
	}
	return newest
}

// isLeaseExpired reports whether the node with id is in service, but has no credential lease.
func (v *view) isLeaseExpired(id clustermap.NodeID) bool {
	return v.nodes[id-1].isInService() && v.nodes[id-1].IsLeaseExpired
}

// hasServingLeader reports whether the shard has a leader with a credential lease and a quorum of voters that are caught up.
func (v *view) hasServingLeader(id clustermap.ShardID) bool {
	report := v.shards[id]
	return report.Report != nil && report.HealthyVoterCount >= clustermap.QuorumSize && !v.isLeaseExpired(report.leader)
}

// isSettling reports whether a group that has a reachable quorum is between two leaders, or its leader does not serve yet.
func (v *view) isSettling() bool {
	hasQuorum := func(group *clustermap.Shard) bool { return v.countReachable(group.Nodes) >= clustermap.QuorumSize }
	for index := range v.clusterMap.Shards {
		if group := &v.clusterMap.Shards[index]; !v.hasServingLeader(group.ID) && hasQuorum(group) {
			return true
		}
	}
	for index := range v.clusterMap.PendingShards {
		if group := &v.clusterMap.PendingShards[index]; v.findGroup(group.ID).Term == 0 && hasQuorum(group) {
			return true
		}
	}
	return v.control == nil && hasQuorum(&v.clusterMap.Control)
}

// hasOutdatedReport reports whether a leader has judged its redundancy before the last change of a node.
func (v *view) hasOutdatedReport() bool {
	return slices.ContainsFunc(v.clusterMap.Shards, func(group clustermap.Shard) bool {
		report := v.shards[group.ID]
		return report.Report != nil && report.MapVersion < v.nodesVersion
	})
}

// countControlVoters returns the voters of the control group that answer and are caught up, or 0 without a leader.
func (v *view) countControlVoters() int {
	if v.control == nil {
		return 0
	}
	return min(v.control.HealthyVoterCount, v.countReachable(v.control.Voters))
}

// isOnlyLagging reports whether a shard lacks full redundancy, although every node that is up
// answers, none is down, and no chunk is known to be missing.
func (v *view) isOnlyLagging() (isLagging bool) {
	for index, node := range v.clusterMap.Nodes {
		if node.State == clustermap.NodeDown || node.State == clustermap.NodeUp && !v.nodes[index].isInService() {
			return false
		}
	}
	for _, report := range v.shards {
		if report.DegradedSegmentCount > 0 {
			return false
		}
		isLagging = isLagging || !report.IsFullyRedundant
	}
	return isLagging || v.control != nil && v.control.HealthyVoterCount < clustermap.VoterCount
}

// findGroup returns the report with the highest term of a group, or the zero report.
func (v *view) findGroup(id clustermap.ShardID) (found control.GroupReport) {
	for _, node := range v.nodes {
		if node == nil {
			continue
		}
		for _, report := range node.Groups {
			if report.Shard == id && report.Term > found.Term {
				found = report
			}
		}
	}
	return found
}

// hasUnresponsiveLeader reports whether a node without a report leads the group, with enough followers for a quorum.
func (v *view) hasUnresponsiveLeader(id clustermap.ShardID) bool {
	followers := map[clustermap.NodeID][]clustermap.NodeID{}
	for _, report := range v.nodes {
		if report == nil {
			continue
		}
		if leader := report.FollowedLeaders[id]; v.clusterMap.GetNode(leader) != nil && v.nodes[leader-1] == nil {
			if followers[leader] = append(followers[leader], report.Node); 1+v.countReachable(followers[leader]) >= clustermap.QuorumSize {
				return true
			}
		}
	}
	return false
}
