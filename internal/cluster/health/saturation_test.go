package health

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// setPausingNodes makes only the nodes with ids report a lack of processor time.
func (m *latencyModel) setPausingNodes(ids ...clustermap.NodeID) {
	m.getMeasurements = func(id clustermap.NodeID) Measurements {
		if slices.Contains(ids, id) {
			return Measurements{PauseCount: 10}
		}
		return Measurements{}
	}
}

func TestSaturatedClusterDemotesOnlyForLastingOrSevereEvidence(t *testing.T) {
	const victim = 7
	for _, test := range []struct {
		name               string
		pausing            []clustermap.NodeID
		duration, lateTime time.Duration
		isExpectedToDemote bool
	}{
		{"a short shortage of one node", []clustermap.NodeID{victim}, 3 * time.Second, 200 * time.Millisecond, true},
		{"a short shortage beside others", []clustermap.NodeID{1, 2, victim}, 3 * time.Second, 200 * time.Millisecond, false},
		{"a lasting shortage", []clustermap.NodeID{1, 2, victim}, lastingTime + 2*time.Second, 200 * time.Millisecond, true},
		{"a severe shortage", []clustermap.NodeID{1, 2, victim}, 2 * time.Second, time.Second, true},
		{"a slow link", []clustermap.NodeID{1, 2, 3}, 3 * time.Second, 200 * time.Millisecond, true},
	} {
		m := newLatencyModel(12)
		m.setPausingNodes(test.pausing...)
		m.lateTime = test.lateTime
		demoted := slices.Concat(m.runWithLoss(test.duration, selectLossyNodes(0.5, victim)), m.runWithLoss(time.Minute, selectLossyNodes(0)))
		if isDemoted := slices.Contains(demoted, victim); isDemoted != test.isExpectedToDemote {
			t.Errorf("after %s, the node is demoted: %v, expected %v", test.name, isDemoted, test.isExpectedToDemote)
		}
	}
}

func TestSaturationEndsOnlyAProvisionalVerdict(t *testing.T) {
	const victim = 7
	for duration, isExpectedToLast := range map[time.Duration]bool{3 * time.Second: false, 2 * lastingTime: true} {
		m := newLatencyModel(12)
		m.setPausingNodes(victim)
		if m.runWithLoss(duration, selectLossyNodes(0.5, victim)); !m.IsDemoted(victim) {
			t.Fatalf("the node is not demoted after %v", duration)
		}
		m.setPausingNodes(6, victim, 8)
		if m.runWithLoss(time.Second, selectLossyNodes(0)); m.IsDemoted(victim) != isExpectedToLast {
			t.Errorf("a verdict of %v lasts: %v, expected %v", duration, !isExpectedToLast, isExpectedToLast)
		}
	}
}

// A node's report of its own load follows its peers' observations by a heartbeat.
func TestLateReportOfANodesOwnLoadEndsItsVerdict(t *testing.T) {
	const victim = 7
	m := newLatencyModel(12)
	for !m.IsDemoted(victim) {
		m.runWithLoss(time.Second, selectLossyNodes(0.5, victim))
	}
	m.getMeasurements = func(id clustermap.NodeID) Measurements {
		if id == victim {
			return Measurements{CoreCount: 3}
		}
		return Measurements{CoreCount: 0.5}
	}
	if m.runWithLoss(2*time.Second, selectLossyNodes(0.5, victim)); m.IsDemoted(victim) {
		t.Error("the busy node is still demoted")
	}
}
