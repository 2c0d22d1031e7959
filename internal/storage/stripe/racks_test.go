package stripe

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/knownbug"
)

func TestNewStripesSurviveTheLossOfARack(t *testing.T) {
	const rackSize = 4
	for name, test := range map[string]struct {
		changeNode               func(member *clustermap.Node, node *fakeNode)
		expectedWidth, rackLimit int
	}{
		"slow": {func(_ *clustermap.Node, node *fakeNode) { node.delay = 2 * time.Second }, 19, 3},
		"down": {func(member *clustermap.Node, _ *fakeNode) { member.State = clustermap.NodeDown }, 18, 3},
		// Six racks remain permanently, so the width comes first.
		"lost": {func(member *clustermap.Node, _ *fakeNode) { member.State = clustermap.NodeLost }, 19, 4},
	} {
		runSimulation(t, 1, 7*rackSize, func(cluster *fakeCluster, store Store) {
			for index := range cluster.nodes {
				member := &cluster.clusterMap.Nodes[index]
				if member.Rack = fmt.Sprint(index / rackSize); index < rackSize {
					test.changeNode(member, &cluster.nodes[index])
				}
			}
			for range 20 {
				chunks, counts := cluster.writeSegment(t, store, newTiles(1, 3, 100)).layout.Chunks, map[string]int{}
				for _, chunk := range chunks {
					rack := cluster.clusterMap.GetNode(chunk.Node).Rack
					if counts[rack]++; counts[rack] > test.rackLimit || len(chunks) != test.expectedWidth {
						t.Fatalf("with a %s rack, a stripe of %d chunks has %v by rack", name, len(chunks), counts)
					}
				}
			}
		})
	}
}

func TestKnownBugFullFileSystemsOfOneRackStopAllSeals(t *testing.T) {
	var nodes []clustermap.Node
	for index, rack := range "aaabbbcc" {
		nodes = append(nodes, clustermap.Node{ID: clustermap.NodeID(index + 1), State: clustermap.NodeUp, IsFileSystemFull: rack == 'c'})
		nodes[index].Rack = string(rack)
	}
	knownbug.ExpectFailure(t, "the rack limit leaves 4 destinations", func(t *testing.T) {
		count := countDestinations(nodes, getRackLimit(nodes, chunkstore.FullPercent), func(node *clustermap.Node) bool { return !node.IsFileSystemFull })
		if _, isPossible := segment.ChooseGeometry(len(nodes), count); !isPossible {
			t.Fatalf("the rack limit leaves %d destinations, too few for a stripe", count)
		}
	})
}
