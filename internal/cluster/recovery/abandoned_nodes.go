package recovery

import (
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

// Any node whose capacity disks were not searched may have the last chunks of a newer checkpoint. So no group is
// recovered until the operator has started or abandoned each of them.

func (s *survey) isAbandoned(id clustermap.NodeID) bool {
	return slices.Contains(s.options.AbandonedNodes, id)
}

// describeUnsearchedNodes returns a problem unless every node that the search for record's checkpoints has missed is abandoned.
func (s *survey) describeUnsearchedNodes(record clustermap.Shard) (problem string) {
	unsearched := slices.DeleteFunc(slices.Clone(s.getUnlisted(record.ID)), s.isAbandoned)
	if len(unsearched) == 0 {
		return ""
	}
	return fmt.Sprintf("it may have a newer checkpoint than the readable state%s; %s, or abandon those whose missing disks are destroyed",
		s.describeServingQuorum(record), s.describeSearchRemedy(unsearched))
}

func (s *survey) getUnlisted(id clustermap.ShardID) []clustermap.NodeID {
	if isControl(id) {
		return s.mapUnlisted
	}
	return s.searches[id].unlisted
}

// describeServingQuorum returns a clause if the members that do not answer can keep their leases behind a partition.
func (s *survey) describeServingQuorum(record clustermap.Shard) string {
	members := slices.DeleteFunc(slices.Clone(record.Nodes), func(id clustermap.NodeID) bool { return !s.isUnresponsive(id) })
	if len(members) < clustermap.QuorumSize || !control.CanRenewLease(s.clusterMap, s.isUnresponsive) {
		return ""
	}
	return fmt.Sprintf(", and so many nodes do not answer that its members %v may be serving clients behind a partition", members)
}

// describeSearchRemedy returns the steps after which all capacity disks of the unlisted nodes can be searched.
func (s *survey) describeSearchRemedy(unlisted []clustermap.NodeID) string {
	var stopped, running []clustermap.NodeID
	for _, id := range unlisted {
		if s.nodes[id-1].Incarnation == 0 {
			stopped = append(stopped, id)
		} else {
			running = append(running, id)
		}
	}
	return formatSearchSteps(stopped, running)
}

// formatSearchSteps says how the unsearched capacity disks of stopped and of running nodes return.
func formatSearchSteps(stopped, running []clustermap.NodeID) string {
	var steps []string
	if len(stopped) > 0 {
		steps = append(steps, fmt.Sprintf("start the nodes %v with their capacity disks", stopped))
	}
	if len(running) > 0 {
		steps = append(steps, fmt.Sprintf("return the offline, failed or rebuilding capacity disks of the running nodes %v to service", running))
	}
	return strings.Join(steps, " and ")
}

// formatAbandonment returns the command that abandons the unsearched nodes of plan, or "" if it needs no further flag.
func (c *Command) formatAbandonment(plan *Plan) string {
	var flags strings.Builder
	for _, id := range plan.Unlisted {
		if !slices.Contains(c.AbandonedNodes, id) {
			fmt.Fprintf(&flags, " --abandon-node %d", id)
		}
	}
	if flags.Len() == 0 {
		return ""
	}
	return fmt.Sprintf("\nIf the missing disks are destroyed, and the nodes that do not answer are stopped and not merely cut off, run:\n  %s%s",
		c.CommandLine, &flags)
}
