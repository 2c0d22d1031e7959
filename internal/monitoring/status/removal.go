package status

import (
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

// CheckRemoval returns an error if the node with id may hold data. An unknown ID is left to the
// control group to refuse.
func (s *Status) CheckRemoval(id clustermap.NodeID) error {
	node := s.getNode(id)
	isRebuilt := node.State == clustermap.NodeLost && s.IsFullyRedundant
	switch {
	case len(s.Nodes) == 0:
		return fmt.Errorf("cannot check node %d: %s; try again", id, s.Problems[0])
	case node.ID != 0 && node.State != clustermap.NodeRemoved && !node.IsDrained && !isRebuilt:
		return fmt.Errorf("node %d may still hold data; wait until status shows it as drained, or as lost with health ok", id)
	}
	return nil
}
