package status

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
)

func (v *view) buildSurvey(selectObservations func(*NodeReport) []health.Observation) health.Survey {
	return health.NewSurvey(v.clusterMap, func(id clustermap.NodeID) []health.Observation {
		if report := v.nodes[id-1]; report != nil {
			return selectObservations(report)
		}
		return nil
	})
}

// addObservedFaults shows the faults that the map lacks, because the control leader is still confirming them, is
// unavailable, has feature level 2, or receives no heartbeat of the node.
func (s *Status) addObservedFaults(v *view) {
	survey := v.buildSurvey(func(report *NodeReport) []health.Observation { return report.Observations })
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case !node.IsReachable || node.IsDemoted():
		case node.State == clustermap.NodeUp:
			node.Demotion = survey.FindFault(node.ID)
			node.FailingLinks, node.isPartitioned = survey.DescribeFailingLinks(node.ID)
		default:
			node.Demotion = health.FindOwnFault(v.nodes[index].Observations)
		}
	}
}

// isExcluded reports whether the cluster does without node because of a fault, although it may answer.
func (v *view) isExcluded(node *clustermap.Node) bool {
	report := v.nodes[node.ID-1]
	return node.State != clustermap.NodeUp &&
		(node.IsDemoted() || report != nil && health.FindOwnFault(report.Observations).Fault != "")
}

// addDemotionWarnings names the demoted nodes that are lost. They lower the health only until their data is rebuilt.
func (s *Status) addDemotionWarnings() {
	ids := s.listNodeIDs(func(node *Node) bool { return node.IsDemoted() && node.isLost() })
	for _, id := range ids[:min(len(ids), maxNamedCount)] {
		s.addWarning("node %d (%s) is %v", id, s.getNode(id).Address, s.getNode(id).Demotion)
	}
	if len(ids) > maxNamedCount {
		s.addWarning("unreachable or flapping: %s (%d in all)", formatNodeIDs(ids), len(ids))
	}
}

// addLinkWarning names the first node whose failing links do not lower the health.
func (s *Status) addLinkWarning() {
	ids := s.listNodeIDs(func(node *Node) bool { return node.FailingLinks != "" && !node.isPartitioned })
	if len(ids) > 0 {
		s.addWarning("some links to %s fail; node %d cannot be reached by %s", formatNodeIDs(ids), ids[0], s.getNode(ids[0]).FailingLinks)
	}
}

// confirmRemainingNodes returns an error unless the peers of every node with data, apart from stopped, have fetched
// from it during this check.
func (v *view) confirmRemainingNodes(summary *Status, stopped []clustermap.NodeID) error {
	survey := v.buildSurvey(func(report *NodeReport) []health.Observation { return report.NewObservations })
	sendsProbes := func(id clustermap.NodeID) bool { return summary.getNode(id).MaxLevel != clustermap.Level2 }
	for _, node := range v.clusterMap.Nodes {
		if slices.Contains(stopped, node.ID) || !v.isHolder(summary, node.ID) {
			continue
		}
		err := survey.Confirm(node.ID)
		if err != nil && slices.ContainsFunc(health.ListPeers(v.clusterMap.Nodes, node.ID), sendsProbes) {
			return err
		}
	}
	return nil
}
