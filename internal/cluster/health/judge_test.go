package health

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const testRepairDelay = 10 * time.Minute

// model runs a Judge on the probes and heartbeats of a cluster, in rounds of one second.
type model struct {
	clustermap.Map
	judge           Judge
	observations    [][]Observation
	isCut           func(from, to clustermap.NodeID) bool
	getMeasurements func(clustermap.NodeID) Measurements
	// stopped is the nodes that send no heartbeat.
	stopped []clustermap.NodeID
}

func newModel(nodeCount int) *model {
	m := &model{isCut: func(_, _ clustermap.NodeID) bool { return false }}
	m.getMeasurements = func(clustermap.NodeID) Measurements { return Measurements{} }
	m.Settings.RepairDelay = testRepairDelay
	for index := range nodeCount {
		m.Nodes = append(m.Nodes, clustermap.Node{ID: clustermap.NodeID(index + 1), State: clustermap.NodeUp})
	}
	for _, node := range m.Nodes {
		var observations []Observation
		for _, peer := range ListPeers(m.Nodes, node.ID) {
			observations = append(observations, Observation{Node: peer})
		}
		m.observations = append(m.observations, observations)
	}
	return m
}

// runFor returns the nodes that were demoted at any time during duration.
func (m *model) runFor(duration time.Duration) (demoted []clustermap.NodeID) {
	errCut := errors.New("link is cut")
	for range duration / time.Second {
		planned := slices.Clone(m.Nodes)
		for index, node := range planned {
			for position, observation := range m.observations[index] {
				var err error
				if m.isCut(node.ID, observation.Node) {
					err = errCut
				}
				m.observations[index][position].addResult(err)
			}
			if !slices.Contains(m.stopped, node.ID) {
				planned[index].State = clustermap.NodeUp
			} else if node.State == clustermap.NodeUp {
				planned[index].State = clustermap.NodeDown
			}
		}
		m.judge.PlanNodes(planned, Round{
			Survey: NewSurvey(&m.Map, func(id clustermap.NodeID) []Observation { return m.observations[id-1] }).
				WithMeasurements(m.getMeasurements),
			Elapsed: time.Second, GetStoredHistory: func(clustermap.NodeID) History { return History{} },
		})
		m.Nodes = planned
		for _, node := range planned {
			if node.IsDemoted() && !slices.Contains(demoted, node.ID) {
				demoted = append(demoted, node.ID)
			}
		}
	}
	return clustermap.UniteNodes(demoted)
}

// stopFor ends with the first round after the nodes have returned.
func (m *model) stopFor(duration time.Duration, ids ...clustermap.NodeID) (demoted []clustermap.NodeID) {
	m.stopped = ids
	demoted = m.runFor(duration)
	m.stopped = nil
	return clustermap.UniteNodes(demoted, m.runFor(time.Second))
}

func TestPeersAreMutualAndFew(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 9, 10, 16, 21, 100, 600} {
		nodes := newModel(nodeCount).Nodes
		for _, node := range nodes {
			peers := ListPeers(nodes, node.ID)
			if len(peers) != min(peerCount, nodeCount-1) || !slices.Contains(ListPeers(nodes, peers[0]), node.ID) {
				t.Fatalf("node %d of %d has the peers %v", node.ID, nodeCount, peers)
			}
		}
	}
}

func TestRackBehindAFaultyUplinkIsDemotedAlone(t *testing.T) {
	for name, isInRack := range map[string]func(clustermap.NodeID) bool{
		"consecutive IDs": func(id clustermap.NodeID) bool { return id > 100 && id <= 160 },
		"every 20th ID":   func(id clustermap.NodeID) bool { return id%20 == 0 },
		"every third ID":  func(id clustermap.NodeID) bool { return id%3 == 0 },
	} {
		m := newModel(600)
		m.isCut = func(from, to clustermap.NodeID) bool { return isInRack(from) != isInRack(to) }
		demoted := m.runFor(time.Minute)
		for _, node := range m.Nodes {
			if isDemoted := slices.Contains(demoted, node.ID); isDemoted != isInRack(node.ID) {
				t.Fatalf("%s: node %d is demoted: %v, expected the opposite", name, node.ID, isDemoted)
			}
		}
	}
}

func TestUniformFailuresDemoteNoNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, nodeCount := range []int{5, 7, 600} {
		for _, probability := range []float64{0.01, 0.03, 0.05, 0.1, 0.2, 0.4, 0.7, 0.95, 1} {
			m := newModel(nodeCount)
			m.isCut = func(_, _ clustermap.NodeID) bool { return random.Float64() < probability }
			if demoted := m.runFor(20 * time.Hour / time.Duration(nodeCount)); len(demoted) > 0 {
				t.Errorf("with a failure probability of %v, the nodes %v of %d are demoted", probability, demoted, nodeCount)
			}
		}
	}
}

func TestOneObserverDemotesNoNode(t *testing.T) {
	for _, blamed := range [][]clustermap.NodeID{{2}, {2, 3, 4, 5}} {
		m := newModel(5)
		m.stopped = []clustermap.NodeID{4, 5}
		m.isCut = func(from, to clustermap.NodeID) bool { return from == 1 && slices.Contains(blamed, to) }
		if demoted := m.runFor(time.Minute); len(demoted) > 0 {
			t.Errorf("node 1 blames %v, and the nodes %v are demoted", blamed, demoted)
		}
	}
}

func TestRestartsOfAllNodesDemoteNone(t *testing.T) {
	m := newModel(7)
	for range 10 {
		for _, node := range m.Nodes {
			if demoted := m.stopFor(4*time.Second, node.ID); len(demoted) > 0 {
				t.Fatalf("the nodes %v are demoted", demoted)
			}
		}
	}
}

func TestBackoffGrowsAndHistoryEnds(t *testing.T) {
	m := newModel(7)
	for range 2 {
		for index, expected := range []time.Duration{time.Second, time.Second, minBackoff, 2 * minBackoff, 4 * minBackoff, 8 * minBackoff} {
			m.stopFor(5*time.Second, 3)
			backoff := time.Second
			for ; m.IsDemoted(3); backoff += time.Second {
				m.runFor(time.Second)
			}
			if backoff != expected {
				t.Fatalf("outage %d ends with a backoff of %v, expected %v", index+1, backoff, expected)
			}
		}
		m.runFor(5 * time.Minute)
	}
}

func TestDowntimeAccumulatesFromTheThirdOutage(t *testing.T) {
	for _, holdTime := range []time.Duration{0, time.Hour} {
		m := newModel(7)
		m.Nodes[2].HoldTime = holdTime
		for index := range 4 {
			m.stopFor(testRepairDelay*9/10, 3)
			if isLost := m.Nodes[2].State == clustermap.NodeLost; isLost != (index >= 2 && holdTime == 0) {
				t.Fatalf("with a hold of %v, the node is %s after outage %d", holdTime, m.Nodes[2].State, index+1)
			}
		}
	}
}

func TestWorkingNodeIsUpDuringItsBackoffIfItIsNeeded(t *testing.T) {
	for nodeCount, stopped := range map[int][]clustermap.NodeID{5: nil, 10: {1, 2}} {
		m := newModel(nodeCount)
		for range minFlapCount {
			m.stopFor(testRepairDelay/2, 3)
		}
		m.stopped = stopped
		if m.runFor(time.Second); !m.IsDemoted(3) || m.Nodes[2].State != clustermap.NodeUp {
			t.Errorf("without the nodes %v of %d, node 3 is %+v, expected up and demoted", stopped, nodeCount, m.Nodes[2])
		}
	}
}

func TestUnreachableNodeReturnsOnlyAfterSuccessfulProbes(t *testing.T) {
	m := newModel(7)
	for index, step := range []struct {
		isCut    func(from, to clustermap.NodeID) bool
		expected clustermap.NodeState
	}{
		{func(_, to clustermap.NodeID) bool { return to == 3 }, clustermap.NodeDown},
		{func(_, _ clustermap.NodeID) bool { return true }, clustermap.NodeDown},
		{func(_, _ clustermap.NodeID) bool { return false }, clustermap.NodeUp},
	} {
		m.isCut = step.isCut
		if m.runFor(2 * time.Minute); m.Nodes[2].State != step.expected {
			t.Fatalf("after step %d, node 3 is %s, expected %s", index, m.Nodes[2].State, step.expected)
		}
	}
}
