package recovery

import (
	"strings"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
)

// Nodes 1 and 2 are stopped. No label has a FormatTime, and the newest head is not wide.
func TestDisksMayBeNewerThanACheckpointOfAnEarlierRelease(t *testing.T) {
	answers, inventory := &survey{clusterMap: &clustermap.Map{}, nodes: make([]nodeSurvey, 9)}, &checkpoint.Inventory{}
	for id := clustermap.NodeID(1); id <= 9; id++ {
		answers.clusterMap.Nodes = append(answers.clusterMap.Nodes, clustermap.Node{ID: id})
		if id > 2 {
			inventory.Listings = append(inventory.Listings, chunkstore.Listing{NodeID: id})
		}
	}
	stopped, newest := []clustermap.NodeID{1, 2}, &checkpoint.Manifest{Time: 1, Runs: []checkpoint.Run{{PartCount: 1}}}
	if problem := answers.describeUnsearchedNodes(stopped, countNewerDisks(inventory, newest), true); !strings.Contains(problem, "start the nodes [1 2]") {
		t.Errorf("the problem is %q, expected that it names the stopped nodes", problem)
	}
	answers.options.AbandonedNodes = stopped
	if problem := answers.describeUnsearchedNodes(stopped, countNewerDisks(inventory, newest), true); problem != "" {
		t.Errorf("the problem is %q, although the stopped nodes are abandoned", problem)
	}
}
