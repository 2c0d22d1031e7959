package recovery

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// mayHaveLostFinalization reports whether the lost control group may have reached a later feature level than the
// surviving map has. The shards may then hold that level's formats, so the recovery must raise the level again.
//
// Every node pins a level before the control group commits it. So a running program without support for the level
// rules that out, and so does an SSD that has kept its replicas and has not pinned it.
func (s *survey) mayHaveLostFinalization() bool {
	isKept := func(replica replication.ReplicaSummary) bool { return replica.SetAside == "" }
	rulesOutLevel := func(node nodeSurvey) bool {
		return node.maxLevel != 0 && node.maxLevel < clustermap.LatestLevel ||
			node.pinnedLevel < clustermap.LatestLevel && slices.ContainsFunc(node.Replicas, isKept)
	}
	return !s.clusterMap.HasLevel(clustermap.LatestLevel) && !slices.ContainsFunc(s.nodes, rulesOutLevel)
}
