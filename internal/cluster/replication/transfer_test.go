package replication

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The best successor of a paused leader answers the winner of the election last.
func TestWinnerOfAnElectionHandsOverOnlyOnce(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 2}, func(c *testCluster) {
			c.sleepFor(3 * time.Second)
			ranked := clustermap.RankLeaders(c.currentMap.GetShard(1).Nodes, 1)
			preferred, successor := c.nodes[ranked[0]-1], c.nodes[ranked[1]-1]
			c.commitPuts(1, 1, 100)
			termBefore := c.histories[1].leadingTerm
			successor.disk.InjectDelay(2 * time.Millisecond)
			preferred.process.Pause()
			c.sleepFor(3 * time.Second)
			if termCount := c.histories[1].leadingTerm - termBefore; c.findLeader(1) != successor || termCount > 2 {
				t.Errorf("seed %d: %d terms have followed, expected at most 2 and node %d as the leader\n%s", seed, termCount, successor.id, c.describeReplicas())
			}
		})
	}
}
