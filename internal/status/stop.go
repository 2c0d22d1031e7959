package status

import (
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/clustermap"
)

// CheckStop returns how many further failures the worst-placed data can take once the nodes with
// ids are stopped, or the reason why stopping them is not safe.
//
// It assumes that some shard, staged payload or stripe depends on all of the nodes, as one that is
// written after the check may. Only a node that is drained or already stopped does not count.
func (s *Status) CheckStop(ids []clustermap.NodeID) (survivableFailures int, err error) {
	if len(s.Nodes) == 0 {
		return 0, fmt.Errorf("the cluster's state is unknown: %s", strings.Join(s.Problems, "; "))
	}
	stoppedCount := 0
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if node := s.getNode(id); node.ID == 0 {
			return 0, fmt.Errorf("the cluster has no node with ID %d", id)
		} else if node.IsReachable && !node.IsDrained {
			stoppedCount++
		}
	}
	switch {
	case s.Health != HealthOK:
		// Shards judge their stripes by the cluster map, which may not show a new failure yet.
		return 0, fmt.Errorf("health is %s: %s", s.Health, strings.Join(s.Problems, "; "))
	case stoppedCount > s.SurvivableFailures:
		return 0, fmt.Errorf("%d of the nodes hold data, but the worst-placed data can take only %d failures", stoppedCount, s.SurvivableFailures)
	}
	return s.SurvivableFailures - stoppedCount, nil
}
