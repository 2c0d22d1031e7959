package recovery

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// An interrupted recovery has recorded generation 1 for a parent and its activated child. It has restored only the
// parent, to before the handoff. Both have a quorum.
func TestPlanRestartsAChildThatAnInterruptedRecoveryHasLeftActivated(t *testing.T) {
	members := []clustermap.NodeID{1, 2, 3, 4, 5}
	childKeys := tile.Range{Start: "m"}
	for generation, expectedCount := range []int{0, 1} {
		recovered := clustermap.Recovery{Generation: clustermap.Generation(generation)}
		answers := &survey{searches: map[clustermap.ShardID]checkpointSearch{2: {}}, clusterMap: &clustermap.Map{
			Settings:      clustermap.Settings{Level: clustermap.Level2},
			Shards:        []clustermap.Shard{{ID: 1, Nodes: members, Recovery: recovered}},
			PendingShards: []clustermap.Shard{{ID: 2, Parent: 1, Range: childKeys, Nodes: members, Recovery: recovered}},
		}}
		for _, id := range members {
			answers.clusterMap.Nodes = append(answers.clusterMap.Nodes, clustermap.Node{ID: id, Incarnation: 10})
			parent := replication.ReplicaSummary{
				Shard: 1, ID: uint64(id), HasState: true, CanVote: true, Voters: []uint64{1, 2, 3, 4, 5}, Range: &replication.RangeSummary{},
			}
			child := parent
			child.Shard, child.Range = 2, &replication.RangeSummary{Keys: childKeys, IsActivated: true}
			answers.nodes = append(answers.nodes, nodeSurvey{Incarnation: 10, Replicas: []replication.ReplicaSummary{parent, child}})
		}
		groups := answers.buildPlan(func(id clustermap.ShardID) bool { return !isControl(id) }).Groups
		if len(groups) != expectedCount {
			t.Fatalf("generation %d: the plan has the groups %+v, expected %d", generation, groups, expectedCount)
		}
		for _, group := range groups {
			if group.Shard != 2 || group.parent != 1 || group.getSourceKind() != sourceNothing || hasProblem(group) {
				t.Errorf("the plan has %+v, expected that shard 2 restarts empty", group)
			}
		}
	}
}
