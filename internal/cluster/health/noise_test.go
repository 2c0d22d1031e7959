package health

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// newNoisyModel returns 200 nodes of feature level 4, and a tenth of them, of which few are peers.
func newNoisyModel() (m *latencyModel, noisy []clustermap.NodeID) {
	m = newLatencyModel(200)
	m.Settings.Level = clustermap.Level4
	for id := clustermap.NodeID(3); len(noisy) < 20; id += 7 {
		noisy = append(noisy, id)
	}
	return m, noisy
}

func (m *latencyModel) countSheddingNodes() int {
	return len(slices.DeleteFunc(slices.Clone(m.Nodes), func(node clustermap.Node) bool { return node.SheddingEvidence == "" }))
}

func TestOneBurstOfManyNodesDemotesFew(t *testing.T) {
	m, noisy := newNoisyModel()
	demoted := clustermap.UniteNodes(m.runWithLoss(3*time.Second, selectLossyNodes(0.5, noisy...)), m.runWithLoss(10*time.Second, selectLossyNodes(0)))
	if len(demoted) > maxFailedCount || m.countSheddingNodes() > 0 {
		t.Errorf("the nodes %v are demoted and %d shed leaderships, expected at most %d and none", demoted, m.countSheddingNodes(), maxFailedCount)
	}
}

func TestLastingSlownessOfManyNodesShedsLeadershipsBeforeItDemotes(t *testing.T) {
	m, noisy := newNoisyModel()
	demoted := m.runWithLoss(lastingTime+2*time.Second, selectLossyNodes(0.5, noisy...))
	m.judge = Judge{}
	if m.runWithLoss(time.Second, selectLossyNodes(0.5, noisy...)); len(demoted) > maxFailedCount || len(demoted)+m.countSheddingNodes() != len(noisy) {
		t.Fatalf("the nodes %v are demoted and %d shed leaderships, expected at most %d and the rest of %d", demoted, m.countSheddingNodes(), maxFailedCount, len(noisy))
	}
	if demoted = m.runWithLoss(maxLateTime, selectLossyNodes(0.5, noisy...)); !slices.Equal(demoted, noisy) {
		t.Fatalf("the nodes %v are demoted, expected %v", demoted, noisy)
	}
	m.runWithLoss(lateTimeDecayDivisor*maxLateTime+10*time.Second, selectLossyNodes(0))
	if demoted = m.runWithLoss(time.Second, selectLossyNodes(0)); len(demoted)+m.countSheddingNodes() > 0 {
		t.Errorf("the nodes %v stay demoted and %d shed leaderships, expected none", demoted, m.countSheddingNodes())
	}
}

func TestSevereSlownessIsDemotedAtOnceInANoisyCluster(t *testing.T) {
	const victim = 190
	m, noisy := newNoisyModel()
	m.runWithLoss(lastingTime+2*time.Second, selectLossyNodes(0.5, noisy...))
	m.lateTime = time.Second
	if m.runWithLoss(2*time.Second, selectLossyNodes(0.5, victim)); !m.IsDemoted(victim) {
		t.Errorf("node %d is not demoted", victim)
	}
}

func TestLateProbesThatAreNotRecentStartNoVerdict(t *testing.T) {
	const victim = 7
	m := newModel(12)
	for _, observations := range m.observations {
		if index := slices.IndexFunc(observations, func(o Observation) bool { return o.Node == victim }); index >= 0 {
			observations[index].LateCounts, observations[index].IsTimely = LateCounts{9, 9, 9}, true
		}
	}
	if demoted := m.runFor(time.Minute); len(demoted) > 0 {
		t.Errorf("the nodes %v are demoted, expected none", demoted)
	}
}

func TestMachineThatItsLeadersSaturateIsNotDemoted(t *testing.T) {
	const victim = 7
	for own, isExpectedToDemote := range map[Measurements]bool{
		{LeaderLoad: 3000, BusyShare: 0.85}:                   false,
		{LeaderLoad: 3000, BusyShare: 0.5}:                    true,
		{LeaderLoad: 1700, BusyShare: 0.85}:                   true,
		{LeaderLoad: 3000, BusyShare: 0.85, StolenShare: 0.5}: true,
	} {
		m := newLatencyModel(12)
		m.getMeasurements = func(id clustermap.NodeID) Measurements {
			if id == victim {
				return own
			}
			return Measurements{LeaderLoad: 1700, BusyShare: 0.55}
		}
		if m.runWithLoss(5*time.Second, selectLossyNodes(0.5, victim)); m.IsDemoted(victim) != isExpectedToDemote {
			t.Errorf("a late node with %+v is demoted: %v, expected %v", own, !isExpectedToDemote, isExpectedToDemote)
		}
	}
}
