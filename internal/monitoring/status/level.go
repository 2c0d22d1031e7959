package status

import (
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

// Program describes the binary that a node runs. It is zero for a node that does not answer.
type Program struct {
	Version string `json:"version,omitempty"`
	// MaxLevel is the highest feature level that the program supports.
	MaxLevel clustermap.Level `json:"max_level,omitempty"`
}

// GetHighestLevel returns the highest feature level that any reachable node supports.
func (s *Status) GetHighestLevel() (level clustermap.Level) {
	for index := range s.Nodes {
		level = max(level, s.Nodes[index].MaxLevel)
	}
	return level
}

// CheckLevel returns an error that names the nodes which do not answer or do not support level.
func (s *Status) CheckLevel(level clustermap.Level) error {
	var reasons []string
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case node.State == clustermap.NodeRemoved:
		case !node.IsReachable:
			reasons = append(reasons, fmt.Sprintf("node %d (%s) does not answer", node.ID, node.Address))
		case node.MaxLevel < level:
			reasons = append(reasons, fmt.Sprintf("node %d (%s) runs version %s, which supports level %d", node.ID, node.Address, node.Version, node.MaxLevel))
		}
	}
	return control.FormatLevelError(level, reasons)
}

// FormatLevel returns the feature level in force, and the progress of an upgrade.
func (s *Status) FormatLevel() string {
	highest := s.GetHighestLevel()
	if highest <= s.FeatureLevel {
		return fmt.Sprint(s.FeatureLevel)
	}
	if s.CheckLevel(highest) != nil {
		return fmt.Sprintf("%d; only some nodes support level %d", s.FeatureLevel, highest)
	}
	return fmt.Sprintf("%d; all nodes support level %d, which `stripeseal upgrade finalize` enables", s.FeatureLevel, highest)
}
