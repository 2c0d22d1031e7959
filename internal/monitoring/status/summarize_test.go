package status

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/device"
)

const testMapVersion = 7

// buildHealthyCluster returns 6 nodes, of which node 1 leads the control group and node 2 the only shard.
func buildHealthyCluster() (*clustermap.Map, []*NodeReport) {
	voters := []clustermap.NodeID{1, 2, 3, 4, 5}
	current := &clustermap.Map{Version: testMapVersion, Control: clustermap.Shard{Nodes: voters}, Shards: []clustermap.Shard{{ID: 1, Nodes: voters}}}
	var reports []*NodeReport
	for id := clustermap.NodeID(1); id <= 6; id++ {
		current.Nodes = append(current.Nodes, clustermap.Node{ID: id, State: clustermap.NodeUp, Incarnation: 1, StorageEpoch: 1})
		counters := make([]device.Counters, 2)
		counters[0].Written[device.CauseJournal] = 1000
		counters[1].Written[device.CauseSeal], counters[1].Written[device.CauseRepair] = 250, 500
		reports = append(reports, &NodeReport{
			NodeCounters: control.NodeCounters{Node: id, Incarnation: 1, Devices: counters}, StorageEpoch: 1,
			DeviceInfos: []DeviceInfo{{EnduranceBytes: 11000}},
		})
	}
	reports[0].Control = &control.GroupReport{Term: 1, Voters: voters, HealthyVoterCount: 5}
	reports[1].Shards = []shard.Report{{
		Shard: 1, Term: 2, MapVersion: testMapVersion, Voters: voters, HealthyVoterCount: 5, IsFullyRedundant: true, SurvivableFailures: 2,
		LogicalBytesWritten: 2000, LogicalBytesSealed: 1000,
	}}
	addSuccessfulProbes(current, reports)
	return current, reports
}

func addSuccessfulProbes(current *clustermap.Map, reports []*NodeReport) {
	for _, report := range reports {
		report.NewObservations = nil
		for _, peer := range health.ListPeers(current.Nodes, report.Node) {
			report.NewObservations = append(report.NewObservations, health.Observation{Node: peer})
		}
	}
}

func TestLaggingVotersAreNotUnreadableData(t *testing.T) {
	current, reports := buildHealthyCluster()
	reports[1].Shards[0].HealthyVoterCount, reports[1].Shards[0].SurvivableFailures = 2, -1
	problems := strings.Join(newView(current, testMapVersion, reports).summarize(nil, time.Time{}).Problems, "; ")
	if strings.Contains(problems, "unreadable") || !strings.Contains(problems, "no leader with a quorum") {
		t.Errorf("the problems are %q, expected a missing quorum and no unreadable data", problems)
	}
}

func TestHealth(t *testing.T) {
	type reports = []*NodeReport
	for name, test := range map[string]struct {
		change   func(*clustermap.Map, reports)
		expected Health
	}{
		"healthy":                {func(*clustermap.Map, reports) {}, HealthOK},
		"unresponsive node":      {func(_ *clustermap.Map, r reports) { r[5] = nil }, HealthDegraded},
		"lost node replaced":     {func(m *clustermap.Map, r reports) { r[5], m.Nodes[5].State = nil, clustermap.NodeLost }, HealthOK},
		"lost voter":             {func(m *clustermap.Map, r reports) { r[4], m.Nodes[4].State = nil, clustermap.NodeLost }, HealthDegraded},
		"lost node returned":     {func(m *clustermap.Map, _ reports) { m.Nodes[5].State = clustermap.NodeLost }, HealthDegraded},
		"new storage epoch":      {func(_ *clustermap.Map, r reports) { r[5].StorageEpoch++ }, HealthDegraded},
		"new incarnation":        {func(_ *clustermap.Map, r reports) { r[5].Incarnation++ }, HealthDegraded},
		"report of an old map":   {func(_ *clustermap.Map, r reports) { r[1].Shards[0].MapVersion-- }, HealthDegraded},
		"missing chunk":          {func(_ *clustermap.Map, r reports) { r[1].Shards[0].IsFullyRedundant = false }, HealthDegraded},
		"no control leader":      {func(_ *clustermap.Map, r reports) { r[0].Control = nil }, HealthDegraded},
		"control voter behind":   {func(_ *clustermap.Map, r reports) { r[0].Control.HealthyVoterCount-- }, HealthDegraded},
		"no shard leader":        {func(_ *clustermap.Map, r reports) { r[1].Shards = nil }, HealthUnavailable},
		"leader without quorum":  {func(_ *clustermap.Map, r reports) { r[2], r[3], r[4] = nil, nil, nil }, HealthUnavailable},
		"unreadable segment":     {func(_ *clustermap.Map, r reports) { r[1].Shards[0].SurvivableFailures = -1 }, HealthUnavailable},
		"refused writes":         {func(_ *clustermap.Map, r reports) { r[1].Refusal = "no space" }, HealthDegraded},
		"node without a lease":   {func(_ *clustermap.Map, r reports) { r[5].IsLeaseExpired = true }, HealthDegraded},
		"leader without a lease": {func(_ *clustermap.Map, r reports) { r[1].IsLeaseExpired = true }, HealthUnavailable},
		"hung SSD":               {func(_ *clustermap.Map, r reports) { r[5].DeviceInfos[0].Failure = "hung" }, HealthDegraded},
		"hung SSD replaced": {func(m *clustermap.Map, r reports) {
			r[5].DeviceInfos[0].Failure, m.Nodes[5].State = "hung", clustermap.NodeLost
		}, HealthOK},
		"deposed leader": {func(_ *clustermap.Map, r reports) { r[2].Shards = []shard.Report{{Shard: 1, Term: 1}} }, HealthOK},
		"later leader":   {func(_ *clustermap.Map, r reports) { r[0].Shards = []shard.Report{{Shard: 1, Term: 3}} }, HealthUnavailable},
	} {
		current, nodeReports := buildHealthyCluster()
		test.change(current, nodeReports)
		summary := newView(current, testMapVersion, nodeReports).summarize(nil, time.Time{})
		if summary.Health != test.expected || (len(summary.Problems) == 0) != (test.expected == HealthOK) {
			t.Errorf("%s: health is %s with problems %q, expected %s", name, summary.Health, summary.Problems, test.expected)
		}
	}
}

func TestFullDisksDegradeHealth(t *testing.T) {
	current, reports := buildHealthyCluster()
	if warnings := newView(current, testMapVersion, reports).summarize(nil, time.Time{}).Warnings; len(warnings) > 0 {
		t.Errorf("a healthy cluster has the warnings %q", warnings)
	}
	reports[1].Shards[0].IsFull = true
	reports[0].DeviceInfos = []DeviceInfo{{}, {SizeBytes: 100, UsedBytes: 96}}
	reports[1].DeviceInfos = []DeviceInfo{{}, {Failure: "I/O error"}}
	summary := newView(current, testMapVersion, reports).summarize(nil, time.Time{})
	var output strings.Builder
	if err := summary.PrintSummary(&output); err != nil || summary.Health != HealthDegraded || !summary.IsFullyRedundant {
		t.Fatalf("error is %v and health is %s", err, summary.Health)
	}
	for _, expected := range []string{"1 of 1 shards refuse writes", "96.0% full", "node 2 () is out of service: I/O error"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestCountersIncludeNodesThatDoNotAnswer(t *testing.T) {
	current, reports := buildHealthyCluster()
	joinedAt := time.Unix(1e9, 0)
	var records []control.CounterRecord
	for _, report := range reports {
		records = append(records, control.CounterRecord{}.Merge(report.NodeCounters, joinedAt))
	}
	reports[5] = nil
	summary := newView(current, testMapVersion, reports).summarize(records, joinedAt.Add(24*time.Hour))
	if sealed := summary.CapacityBytesWritten["seal"]; sealed != 1500 || summary.CapacityAmplification != 1.5 || summary.SSDAmplification != 3 {
		t.Errorf("seal bytes are %d with amplification %v and %v, expected 1500, 1.5 and 3", sealed, summary.CapacityAmplification, summary.SSDAmplification)
	}
	var output strings.Builder
	if err := summary.PrintSummary(&output); err != nil {
		t.Fatal(err)
	}
	if err := summary.PrintWear(&output); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"no answer", "control leader", "capacity disks 1.50x", "10.0 days", "seal 250 B, repair 500 B"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}
