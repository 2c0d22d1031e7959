package status

import (
	"cmp"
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
		case !node.IsReachable || node.IsDemoted() && !node.IsSlow():
		case node.State == clustermap.NodeUp:
			node.Demotion = cmp.Or(survey.FindFault(node.ID), node.Demotion)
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

// addDemotionWarnings names the verdicts that do not lower the health. A slow node still has its data, and a lost one
// lowers it only until its data is rebuilt.
func (s *Status) addDemotionWarnings() {
	describeDemotion := func(node *Node) string { return "is " + node.Demotion.String() }
	s.addNodeWarnings("unreachable or flapping", func(node *Node) bool { return node.IsDemoted() && node.isLost() }, describeDemotion)
	s.addNodeWarnings("slow", (*Node).IsSlow, describeDemotion)
	s.addNodeWarnings("shedding leaderships", func(node *Node) bool { return node.SheddingEvidence != "" },
		func(node *Node) string { return "is shedding leaderships: " + node.SheddingEvidence })
	s.addNodeWarnings("with a slow capacity disk", (*Node).hasSlowDisk, func(node *Node) string { return "has a slow capacity disk: " + node.SlowDisk })
}

func (n *Node) hasSlowDisk() bool { return n.SlowDisk != "" }

// addNodeWarnings describes the first nodes that match, and lists all under summary if there are more.
func (s *Status) addNodeWarnings(summary string, matches func(*Node) bool, describe func(*Node) string) {
	ids := s.listNodeIDs(matches)
	for _, id := range ids[:min(len(ids), maxNamedCount)] {
		s.addWarning("node %d (%s) %s", id, s.getNode(id).Address, describe(s.getNode(id)))
	}
	if len(ids) > maxNamedCount {
		s.addWarning("%s: %s (%d in all)", summary, formatNodeIDs(ids), len(ids))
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
