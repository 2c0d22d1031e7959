package status

import (
	"strings"
	"testing"

	"stripeseal/internal/clustermap"
)

func TestCheckStopCountsEachNodeThatHoldsData(t *testing.T) {
	current := &Status{Health: HealthOK, SurvivableFailures: 2}
	for id := range clustermap.NodeID(7) {
		current.Nodes = append(current.Nodes, Node{Node: clustermap.Node{ID: id + 1}, IsReachable: true, IsDrained: id+1 == 7})
	}
	for _, test := range []struct {
		health        Health
		ids           []clustermap.NodeID
		expectedCount int
		expectedError string
	}{
		{HealthOK, []clustermap.NodeID{1, 1}, 1, ""},
		{HealthOK, []clustermap.NodeID{1, 2, 7}, 0, ""},
		{HealthOK, []clustermap.NodeID{1, 2, 3}, 0, "only 2 failures"},
		{HealthOK, []clustermap.NodeID{8}, 0, "no node with ID 8"},
		{HealthDegraded, []clustermap.NodeID{1}, 0, "health is degraded"},
	} {
		current.Health = test.health
		count, err := current.CheckStop(test.ids)
		if count != test.expectedCount || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v gave %d with error %v", test, count, err)
		}
	}
}
