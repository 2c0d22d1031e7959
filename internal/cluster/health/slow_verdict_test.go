package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// latencyModel adds ten rounds of latency probes to each second of a model.
type latencyModel struct {
	*model
	random  *rand.Rand
	windows [][peerCount]lateWindow
	round   int
	// lateTime is the duration of a late probe.
	lateTime time.Duration
}

func newLatencyModel(nodeCount int) *latencyModel {
	return &latencyModel{model: newModel(nodeCount), lateTime: 200 * time.Millisecond, random: rand.New(rand.NewPCG(1, uint64(nodeCount))), windows: make([][peerCount]lateWindow, nodeCount)}
}

// runWithLoss returns the nodes that were demoted during duration. A probe is late with the probability that
// getLateShare returns for the worse end of its link.
func (m *latencyModel) runWithLoss(duration time.Duration, getLateShare func(clustermap.NodeID) float64) (demoted []clustermap.NodeID) {
	const roundsPerSecond = 10
	for range duration / time.Second {
		for index, observations := range m.observations {
			for position := range observations {
				window, share := &m.windows[index][position], max(getLateShare(m.Nodes[index].ID), getLateShare(observations[position].Node))
				for offset := range roundsPerSecond {
					if window.setLatency(m.round+offset, 0); m.random.Float64() < share {
						window.setLatency(m.round+offset, m.lateTime)
					}
				}
				observations[position].LateCounts = window.countLate()
			}
		}
		m.round += roundsPerSecond
		demoted = clustermap.UniteNodes(demoted, m.runFor(time.Second))
	}
	return demoted
}

func selectLossyNodes(share float64, ids ...clustermap.NodeID) func(clustermap.NodeID) float64 {
	return func(id clustermap.NodeID) float64 {
		if slices.Contains(ids, id) {
			return share
		}
		return 0.001
	}
}

func TestLossyNodesAreDemotedAlone(t *testing.T) {
	for nodeCount, expected := range map[int][]clustermap.NodeID{5: {3}, 7: {1}, 10: {4, 5}, 600: {7, 8, 9, 300}} {
		for _, share := range []float64{0.1, 0.5, 1} {
			m := newLatencyModel(nodeCount)
			if demoted := m.runWithLoss(8*time.Second, selectLossyNodes(share, expected...)); !slices.Equal(demoted, expected) {
				t.Errorf("with a late share of %v, the nodes %v of %d are demoted, expected %v", share, demoted, nodeCount, expected)
			}
		}
	}
}

func TestUniformDelaysDemoteNoNode(t *testing.T) {
	for _, nodeCount := range []int{5, 7, 100} {
		for _, share := range []float64{0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.3, 1} {
			demoted := newLatencyModel(nodeCount).runWithLoss(10*time.Hour/time.Duration(nodeCount), func(clustermap.NodeID) float64 { return share })
			if len(demoted) > 0 {
				t.Errorf("with a late share of %v, the nodes %v of %d are demoted", share, demoted, nodeCount)
			}
		}
	}
}

func TestSlowNodeIsNeverLost(t *testing.T) {
	m := newLatencyModel(10)
	for range 2 {
		if m.runWithLoss(2*testRepairDelay, selectLossyNodes(1, 3)); m.Nodes[2].State != clustermap.NodeUp || !m.Nodes[2].IsSlow() {
			t.Fatalf("node 3 is %+v, expected up and slow", m.Nodes[2])
		}
		m.judge = Judge{}
	}
}

func TestAtMostAFifthOfTheNodesIsSlow(t *testing.T) {
	m := newModel(20)
	m.getMeasurements = func(id clustermap.NodeID) Measurements {
		if id <= 8 {
			return Measurements{SSDLatency: 50 * time.Millisecond}
		}
		return Measurements{SSDLatency: time.Millisecond}
	}
	if demoted := m.runFor(time.Minute); len(demoted) != 4 {
		t.Errorf("the nodes %v are demoted, expected four", demoted)
	}
}

func TestDevicesOfOverloadedNodesAreNotSlow(t *testing.T) {
	m := newModel(10)
	m.getMeasurements = func(id clustermap.NodeID) Measurements {
		if id == 8 {
			return Measurements{SSDLatency: 13 * time.Millisecond, DiskLatency: 50 * time.Millisecond, PauseCount: 10}
		}
		return Measurements{SSDLatency: 2 * time.Millisecond, DiskLatency: 10 * time.Millisecond, PauseCount: 5}
	}
	if demoted := m.runFor(time.Minute); len(demoted) > 0 || m.Nodes[7].SlowDisk != "" {
		t.Errorf("node 8 is %+v, expected no verdict", m.Nodes[7])
	}
}

func TestBackoffOfASlowNodeGrowsAndEnds(t *testing.T) {
	m, latency := newModel(7), time.Duration(0)
	m.getMeasurements = func(id clustermap.NodeID) Measurements {
		if id == 3 {
			return Measurements{SSDLatency: latency}
		}
		return Measurements{SSDLatency: time.Millisecond}
	}
	for range 2 {
		for _, expected := range []time.Duration{minBackoff, 2 * minBackoff, 4 * minBackoff} {
			latency = time.Second
			m.runFor(deviceConfirmationTime)
			latency = time.Millisecond
			var backoff time.Duration
			for ; m.IsDemoted(3) && backoff < time.Hour; backoff += time.Second {
				m.runFor(time.Second)
			}
			if backoff != expected {
				t.Fatalf("the backoff is %v, expected %v", backoff, expected)
			}
		}
		m.runFor(slowHistoryTime)
	}
}
