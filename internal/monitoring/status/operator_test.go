package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

func requireTexts(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			t.Errorf("the output lacks %q:\n%s", text, output)
		}
	}
}

func TestEveryUnresponsiveNodeIsNamedWithANextStep(t *testing.T) {
	for state, expected := range map[clustermap.NodeState][]string{
		clustermap.NodeDown: {"nodes 7-19, 21 (14 in all): each does not answer", "`journalctl -u stripeseal` of nodes 7-19, 21,"},
		clustermap.NodeLost: {"lost after the repair delay: nodes 7-19, 21 (14 in all)", "The data of nodes 7-19, 21 is rebuilt"},
	} {
		current, reports := buildHealthyCluster()
		for id := clustermap.NodeID(7); id <= 21; id++ {
			current.Nodes, reports = append(current.Nodes, clustermap.Node{ID: id, State: state}), append(reports, nil)
		}
		current.Nodes[19].State = clustermap.NodeRemoved
		var output strings.Builder
		if err := newView(current, testMapVersion, reports).summarize(nil, time.Time{}).PrintSummary(&output); err != nil {
			t.Fatal(err)
		}
		requireTexts(t, output.String(), expected...)
	}
}

func TestLostNodeIsNotCalledRebuiltDuringRepair(t *testing.T) {
	current, reports := buildHealthyCluster()
	reports[5], current.Nodes[5].State = nil, clustermap.NodeLost
	reports[1].Shards[0].IsFullyRedundant = false
	steps := newView(current, testMapVersion, reports).summarize(nil, time.Time{}).ListNextSteps()
	if len(steps) != 1 || !strings.Contains(steps[0], "Start node 6 if you can, or wait for the repair") {
		t.Errorf("the steps are %q", steps)
	}
}

func TestShortenedListsSaySo(t *testing.T) {
	summary := newStatus()
	summary.ShardCount = 9
	for range 14 {
		summary.reportShards(HealthDegraded, []clustermap.ShardID{1, 2, 5, 7, 8}, "a fault")
	}
	requireTexts(t, strings.Join(summary.Problems, "\n"), "5 of 9 shards have a fault (shard 1, shard 2, shard 5, and 2 more)", "only the first 10 of 14 problems")
	if len(summary.Problems) != maxProblemCount+1 {
		t.Errorf("the problems are %q", summary.Problems)
	}
}

func TestDrivesAreSortedByLifeAndWornOnesAreNamed(t *testing.T) {
	current, reports := buildHealthyCluster()
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	var records []control.CounterRecord
	// Each SSD has written 1000 bytes. Node 2 has used less of its rating than node 1, but much faster.
	for index, drive := range []struct{ enduranceBytes, ageDays int64 }{{2000, 100}, {11000, 1}, {0, 1}, {500, 1}, {1100, 200}, {201000, 1000}} {
		reports[index].DeviceInfos = []DeviceInfo{{Path: "/ssd", EnduranceBytes: drive.enduranceBytes}}
		records = append(records, control.CounterRecord{}.Merge(reports[index].NodeCounters, now.AddDate(0, 0, -int(drive.ageDays))))
	}
	summary := newView(current, testMapVersion, reports).summarize(records, now)
	var output strings.Builder
	if err := summary.PrintWear(&output); err != nil {
		t.Fatal(err)
	}
	var rows []string
	for line := range strings.Lines(output.String()) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[1] == "ssd" && fields[0] != "Warning:" {
			rows = append(rows, strings.Join(fields[:slices.Index(fields, "1000")], " "))
		}
	}
	expected := []string{"4 ssd 200.0% none exceeded", "2 ssd 9.1% 10.0 days 2030-01-11", "5 ssd 90.9% 20.0 days 2030-01-21",
		"1 ssd 50.0% 100.0 days 2030-04-11", "6 ssd 0.5% 547.6 years 2577-08-01", "3 ssd - - -"}
	if !slices.Equal(rows, expected) {
		t.Errorf("the rows are %q, expected %q", rows, expected)
	}
	requireTexts(t, output.String(), "ssd device /ssd of node 4 () has used 200.0% of its rating", "Replace the worn drives of nodes 4-5")
}
