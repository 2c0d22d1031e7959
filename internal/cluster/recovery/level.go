package recovery

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// findLostLevel returns the highest feature level above the surviving map's that the lost control group may have
// reached, or 0. The shards may then hold that level's formats, so the recovery must raise the level again.
//
// Every node pins a level before the control group commits it. So a running program without support for the level
// rules that out, and so does an SSD that has kept its replicas and has not pinned it.
func (s *survey) findLostLevel() clustermap.Level {
	isKept := func(replica replication.ReplicaSummary) bool { return replica.SetAside == "" }
	level := clustermap.LatestLevel
	for _, node := range s.nodes {
		if node.maxLevel != 0 {
			level = min(level, node.maxLevel)
		}
		if slices.ContainsFunc(node.Replicas, isKept) {
			level = min(level, node.pinnedLevel)
		}
	}
	if s.clusterMap.HasLevel(level) {
		return 0
	}
	return level
}
