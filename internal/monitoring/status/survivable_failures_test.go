package status

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

func TestSurvivableFailuresCountOnlyVerifiedCopies(t *testing.T) {
	type reports = []*NodeReport
	for name, test := range map[string]struct {
		change   func(*clustermap.Map, reports)
		expected int
	}{
		"healthy":            {func(*clustermap.Map, reports) {}, 2},
		"unresponsive node":  {func(_ *clustermap.Map, r reports) { r[5] = nil }, 1},
		"unresponsive voter": {func(_ *clustermap.Map, r reports) { r[4] = nil }, 1},
		"down voter": {func(m *clustermap.Map, r reports) {
			r[4], m.Nodes[4].State, r[1].Shards[0].SurvivableFailures, r[1].Shards[0].HealthyVoterCount = nil, clustermap.NodeDown, 1, 4
		}, 1},
		"unresponsive node beside a missing chunk": {func(_ *clustermap.Map, r reports) { r[5], r[1].Shards[0].SurvivableFailures = nil, 1 }, 0},
		"down voter that its leader still counts": {func(m *clustermap.Map, r reports) {
			r[4], m.Nodes[4].State, r[1].Shards[0].SurvivableFailures = nil, clustermap.NodeDown, 1
		}, 0},
		"unresponsive voter beside one that is behind": {func(_ *clustermap.Map, r reports) {
			r[4], r[1].Shards[0].SurvivableFailures, r[1].Shards[0].HealthyVoterCount, r[1].Shards[0].VerifiedChunkMargin = nil, 1, 4, new(2)
		}, 0},
		"four control voters": {func(_ *clustermap.Map, r reports) {
			r[0].Control.Voters, r[0].Control.HealthyVoterCount = r[0].Control.Voters[:4], 4
		}, 1},
		"no control leader":     {func(_ *clustermap.Map, r reports) { r[0].Control = nil }, 0},
		"unverified chunk":      {func(_ *clustermap.Map, r reports) { r[1].Shards[0].VerifiedChunkMargin = new(1) }, 1},
		"all chunks unverified": {func(_ *clustermap.Map, r reports) { r[1].Shards[0].VerifiedChunkMargin = new(-3) }, 0},
		"report of an old map":  {func(_ *clustermap.Map, r reports) { r[1].Shards[0].MapVersion-- }, 0},
	} {
		current, nodeReports := buildHealthyCluster()
		test.change(current, nodeReports)
		if count := newView(current, testMapVersion, nodeReports).summarize(nil, time.Time{}).SurvivableFailures; count != test.expected {
			t.Errorf("%s: %d failures are survivable, expected %d", name, count, test.expected)
		}
	}
}

func TestCheckStopRefusesForAnUnfinishedWrite(t *testing.T) {
	current, reports := buildRackCluster()
	reports[1].Shards[0].Placement.FutureStopMargin = new(-1)
	observed := newView(current, testMapVersion, reports)
	if _, err := observed.checkStop(observed.summarize(nil, time.Time{}), []clustermap.NodeID{1, 8, 15, 22}); err == nil || !strings.Contains(err.Error(), "unfinished write") {
		t.Errorf("checkStop returned %v, expected a refusal for an unfinished write", err)
	}
}
