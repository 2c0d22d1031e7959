package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/shard"
)

// buildRackCluster returns 28 nodes in 7 racks. Node n is in the rack (n-1)%7, and nodes 1 to 5 are the
// voters of both groups.
func buildRackCluster() (*clustermap.Map, []*NodeReport) {
	current, reports := buildHealthyCluster()
	for id := clustermap.NodeID(len(reports) + 1); id <= 28; id++ {
		current.Nodes = append(current.Nodes, clustermap.Node{ID: id, State: clustermap.NodeUp})
		reports = append(reports, &NodeReport{NodeCounters: control.NodeCounters{Node: id}})
	}
	for index := range current.Nodes {
		current.Nodes[index].Rack = fmt.Sprint(index % 7)
	}
	reports[0].PlannedVoterCount, reports[1].Shards[0].Placement = new(1), &shard.PlacementReport{FutureStopMargin: new(0), FutureRackMargin: new(0)}
	reports[0].PlannedRackVoterCount = new(1)
	addSuccessfulProbes(current, reports)
	return current, reports
}

func TestCheckStop(t *testing.T) {
	type reports = []*NodeReport
	type ids = []clustermap.NodeID
	rack := ids{1, 8, 15, 22}
	for name, test := range map[string]struct {
		stopped       ids
		change        func(*clustermap.Map, reports)
		expectedCount int
		expectedError string
	}{
		"one node":           {stopped: ids{1}, expectedCount: 1},
		"rack":               {stopped: rack},
		"three nodes":        {stopped: ids{1, 9, 17}},
		"four nodes":         {stopped: ids{1, 9, 17, 25}, expectedError: "the next stripe"},
		"three voters":       {stopped: ids{1, 2, 3}, expectedError: "the control group has 3 of its 5 voters"},
		"voters that leave":  {rack, func(_ *clustermap.Map, r reports) { r[1].Shards[0].Voters = ids{2, 3, 4, 8, 15} }, 0, "shard 1 has 3"},
		"voters that follow": {rack, func(_ *clustermap.Map, r reports) { r[0].PlannedVoterCount = new(3) }, 0, "a split or a move"},
		"older segment":      {rack, func(_ *clustermap.Map, r reports) { r[1].Shards[0].Placement.StopMargin = -1 }, 0, "a segment of shard 1"},
		"too few racks": {rack, func(m *clustermap.Map, _ reports) {
			m.Nodes[5].Rack, m.Nodes[12].Rack, m.Nodes[19].Rack, m.Nodes[26].Rack = "4", "4", "4", "4"
		}, 0, "the next stripe"},
		"rack nearly full": {rack, func(m *clustermap.Map, _ reports) {
			m.Nodes[5].FillPercent, m.Nodes[12].FillPercent, m.Nodes[19].FillPercent, m.Nodes[26].FillPercent = 90, 90, 90, 90
		}, 0, "the next stripe"},
		"drain":                    {rack, func(m *clustermap.Map, _ reports) { m.Nodes[2].IsDraining = true }, 0, "the drain of node 3"},
		"drained node":             {ids{1, 2, 7}, func(m *clustermap.Map, _ reports) { m.Nodes[6].IsDraining = true }, 0, ""},
		"earlier release":          {rack, func(_ *clustermap.Map, r reports) { r[1].Shards[0].Placement = nil }, 0, "an earlier release"},
		"earlier release, 2 nodes": {ids{1, 2}, func(_ *clustermap.Map, r reports) { r[1].Shards[0].Placement = nil }, 0, ""},
		"unresponsive node":        {ids{1}, func(_ *clustermap.Map, r reports) { r[20] = nil }, 0, "health is not ok, but degraded"},
	} {
		current, nodeReports := buildRackCluster()
		if test.change != nil {
			test.change(current, nodeReports)
		}
		observed := newView(current, testMapVersion, nodeReports)
		count, err := observed.checkStop(observed.summarize(nil, time.Time{}), test.stopped)
		if count != test.expectedCount || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: %d survivable failures and error %v, expected %d and %q", name, count, err, test.expectedCount, test.expectedError)
		}
	}
}

func TestRackLossIsSurvivedOnlyByAllData(t *testing.T) {
	for name, change := range map[string]func(*clustermap.Map, []*NodeReport){
		"none":              func(*clustermap.Map, []*NodeReport) {},
		"segment":           func(_ *clustermap.Map, r []*NodeReport) { r[1].Shards[0].Placement.RackMargin = -1 },
		"voters":            func(m *clustermap.Map, _ []*NodeReport) { m.Nodes[1].Rack, m.Nodes[2].Rack = "0", "0" },
		"unresponsive node": func(_ *clustermap.Map, r []*NodeReport) { r[20] = nil },
		"planned voters":    func(_ *clustermap.Map, r []*NodeReport) { r[0].PlannedRackVoterCount = new(3) },
		"unreported plan":   func(_ *clustermap.Map, r []*NodeReport) { r[0].PlannedRackVoterCount = nil },
		"open write":        func(_ *clustermap.Map, r []*NodeReport) { r[1].Shards[0].Placement.FutureRackMargin = new(-1) },
		"unreported writes": func(_ *clustermap.Map, r []*NodeReport) { r[1].Shards[0].Placement.FutureRackMargin = nil },
		"drain":             func(m *clustermap.Map, _ []*NodeReport) { m.Nodes[2].IsDraining = true },
		"next stripe": func(m *clustermap.Map, _ []*NodeReport) {
			m.Nodes[5].FillPercent, m.Nodes[12].FillPercent, m.Nodes[19].FillPercent, m.Nodes[26].FillPercent = 90, 90, 90, 90
		},
	} {
		current, reports := buildRackCluster()
		change(current, reports)
		if actual := newView(current, testMapVersion, reports).summarize(nil, time.Time{}).SurvivesRackLoss; actual != (name == "none") {
			t.Errorf("after the change %q, SurvivesRackLoss is %v", name, actual)
		}
	}
}

// The placement can do without the added rack, but the other nodes get no credential lease.
func TestRackWithMostNodesIsNeeded(t *testing.T) {
	current, reports := buildRackCluster()
	var added []clustermap.NodeID
	for id := clustermap.NodeID(len(reports) + 1); id <= 80; id++ {
		current.Nodes = append(current.Nodes, clustermap.Node{ID: id, State: clustermap.NodeUp, Rack: "large"})
		reports, added = append(reports, &NodeReport{NodeCounters: control.NodeCounters{Node: id}}), append(added, id)
	}
	observed := newView(current, testMapVersion, reports)
	summary := observed.summarize(nil, time.Time{})
	if _, err := observed.checkStop(summary, added); summary.SurvivesRackLoss || err == nil || !strings.Contains(err.Error(), "under half") {
		t.Errorf("SurvivesRackLoss is %v, and checkStop returned %v, expected a refusal", summary.SurvivesRackLoss, err)
	}
}

func TestSelectNodes(t *testing.T) {
	type ids = []clustermap.NodeID
	current, _ := buildRackCluster()
	current.GetNode(22).State = clustermap.NodeRemoved
	for _, test := range []struct {
		ids, expected ids
		racks         []string
		expectedError string
	}{
		{ids: ids{1, 1}, expected: ids{1}},
		{ids: ids{8, 2}, racks: []string{"0"}, expected: ids{1, 2, 8, 15}},
		{ids: ids{1, 29}, expectedError: "no node with ID 29"},
		{ids: ids{1}, racks: []string{"0", "7"}, expectedError: `no node in rack "7"`},
	} {
		selected, err := selectNodes(current, test.ids, test.racks)
		if !slices.Equal(selected, test.expected) || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v gave %v with error %v", test, selected, err)
		}
	}
}
