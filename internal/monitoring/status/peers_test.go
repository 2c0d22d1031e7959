package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
)

func TestFaultIsNamedWithoutAVerdictOfTheControlLeader(t *testing.T) {
	current, reports := buildHealthyCluster()
	for _, report := range reports[:5] {
		report.Observations = report.NewObservations
		report.Observations[4] = health.Observation{Node: 6, Failures: 0xff, Error: "connection lost"}
	}
	summary := newView(current, testMapVersion, reports).summarize(nil, time.Time{})
	const expected = "node 6 () is unreachable: every probe fails from 5 of its 5 peers (IDs 1, 2, 3, 4, 5): connection lost"
	if summary.Health != HealthDegraded || summary.SurvivableFailures != 1 || strings.Join(summary.Problems, "; ") != expected {
		t.Errorf("the health is %s, with %d survivable failures and the problems %q", summary.Health, summary.SurvivableFailures, summary.Problems)
	}
}

func TestCheckStopNeedsProbesUnlessNoPeerCanSendThem(t *testing.T) {
	for level, expected := range map[clustermap.Level]error{clustermap.Level2: nil, clustermap.Level3: ErrNotHealthy} {
		current, reports := buildRackCluster()
		for _, report := range reports {
			report.MaxLevel, report.NewObservations = level, nil
		}
		observed := newView(current, testMapVersion, reports)
		if _, err := observed.checkStop(observed.summarize(nil, time.Time{}), []clustermap.NodeID{1}); !errors.Is(err, expected) {
			t.Errorf("with programs of level %d, checkStop returned %v, expected %v", level, err, expected)
		}
	}
}

// The heartbeats of a node with a wrong MTU may not arrive either.
func TestNodeWithoutHeartbeatsIsNamedWithItsOwnProbes(t *testing.T) {
	current, reports := buildHealthyCluster()
	current.Nodes[5].State = clustermap.NodeDown
	reports[5].Observations = []health.Observation{{Node: 1, Failures: 0xff, Error: "connection lost"}, {Node: 2, Failures: 0xff}}
	problems := strings.Join(newView(current, testMapVersion, reports).summarize(nil, time.Time{}).Problems, "; ")
	if !strings.HasSuffix(problems, "its probes of all 2 peers fail: connection lost") {
		t.Errorf("the problems are %q, expected the failed probes", problems)
	}
}
