package status

import (
	"fmt"
	"strings"

	"stripeseal/internal/cluster/clustermap"
)

const (
	maxProblemCount = 10
	// maxNamedCount is the number of nodes, shards or drives of one condition that are described one by one.
	maxNamedCount = 3
)

// lowerHealth adds a problem. Those beyond maxProblemCount are counted in a last entry.
func (s *Status) lowerHealth(health Health, format string, arguments ...any) {
	if s.Health != HealthUnavailable {
		s.Health = health
	}
	s.problemCount++
	problem := fmt.Sprintf(format, arguments...)
	if s.problemCount > maxProblemCount {
		s.Problems = s.Problems[:maxProblemCount]
		problem = fmt.Sprintf("only the first %d of %d problems are listed", maxProblemCount, s.problemCount)
	}
	s.Problems = append(s.Problems, problem)
}

func (s *Status) reportShards(health Health, ids []clustermap.ShardID, condition string) {
	if len(ids) == 0 {
		return
	}
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedCount)] {
		names = append(names, getGroupName(id))
	}
	if len(ids) > maxNamedCount {
		names = append(names, fmt.Sprintf("and %d more", len(ids)-maxNamedCount))
	}
	s.lowerHealth(health, "%d of %d shards have %s (%s)", len(ids), s.ShardCount, condition, strings.Join(names, ", "))
}

// reportNodes names every node that has a problem. problems is indexed like s.Nodes. Nodes with the
// same problem share one entry if there are more than maxNamedCount of them.
func (s *Status) reportNodes(problems []string) {
	groups := map[string][]clustermap.NodeID{}
	for index, problem := range problems {
		groups[problem] = append(groups[problem], s.Nodes[index].ID)
	}
	for index, problem := range problems {
		switch node, ids := &s.Nodes[index], groups[problem]; {
		case problem == "":
		case len(ids) <= maxNamedCount:
			s.lowerHealth(HealthDegraded, "node %d (%s) %s", node.ID, node.Address, problem)
		case node.ID == ids[0]:
			s.lowerHealth(HealthDegraded, "%s (%d in all): each %s", formatNodeIDs(ids), len(ids), problem)
		}
	}
}

// listNodeIDs returns the IDs of the nodes that match, in ascending order.
func (s *Status) listNodeIDs(matches func(*Node) bool) (ids []clustermap.NodeID) {
	for index := range s.Nodes {
		if node := &s.Nodes[index]; matches(node) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// formatNodeIDs returns "node 3" or "nodes 3, 5-9" for ascending ids.
func formatNodeIDs(ids []clustermap.NodeID) string {
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	var ranges []string
	for start := 0; start < len(ids); {
		end := start
		for end+1 < len(ids) && ids[end+1] == ids[end]+1 {
			end++
		}
		text := fmt.Sprint(ids[start])
		if end > start {
			text += fmt.Sprint("-", ids[end])
		}
		ranges = append(ranges, text)
		start = end + 1
	}
	return "nodes " + strings.Join(ranges, ", ")
}
