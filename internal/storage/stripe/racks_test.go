package stripe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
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

func TestRebuildPrefersASlowNodeToAFullRack(t *testing.T) {
	runSimulation(t, 1, 10, func(cluster *fakeCluster, store Store) {
		layout := cluster.writeSegment(t, store, newTiles(1, 3, 100)).layout
		cluster.clusterMap.GetNode(layout.Chunks[0].Node).State = clustermap.NodeLost
		slow := &cluster.clusterMap.Nodes[slices.IndexFunc(cluster.clusterMap.Nodes, func(node clustermap.Node) bool {
			return findPosition(layout, node.ID) == anyPosition
		})]
		// The other spare node keeps the empty label, and so shares its rack with the chunks 1 and 2.
		slow.Rack, slow.Demotion = "slow", clustermap.Demotion{Fault: clustermap.FaultSlow}
		for _, chunk := range layout.Chunks[3:] {
			cluster.clusterMap.GetNode(chunk.Node).Rack = fmt.Sprint(chunk.Node)
		}
		written, err := store.Rebuild(layout, []int{0}, chunkstore.WriteID{Term: 9}, device.CauseRepair)
		if err != nil || written.Layout.Chunks[0].Node != slow.ID {
			t.Fatalf("Rebuild returned %+v and %v, expected chunk 0 on node %d", written.Layout, err, slow.ID)
		}
	})
}
