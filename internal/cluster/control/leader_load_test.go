package control

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// loadModel is a cluster at the peak share, whose reads and writes are those of about three slides for each node.
type loadModel struct {
	*state
	survey *loadSurvey
	// shardLoads is the means of survey.shardLoads.
	shardLoads []float64
	random     *rand.Rand
}

func newLoadModel(t *testing.T, nodeCount int, seed uint64) *loadModel {
	current, _ := converge(t, newTestState(t, nodeCount, 15, 8*nodeCount))
	m := &loadModel{state: current, survey: newLoadSurvey(current), shardLoads: make([]float64, len(current.shardRecords)), random: rand.New(rand.NewPCG(seed, 0))}
	m.survey.isMoveDue = true
	for range nodeCount * 6 / 10 {
		m.shardLoads[1+m.random.IntN(len(current.Shards))] += 1100
	}
	for range 2 * nodeCount {
		m.shardLoads[1+m.random.IntN(len(current.Shards))] += 500
	}
	for id := range m.survey.busyShares {
		m.survey.busyShares[id], m.survey.gatewayRates[id] = 0.6, 1000
	}
	return m
}

// runRounds measures each load with an error of about 15%, and returns the number of transfers.
func (m *loadModel) runRounds(t *testing.T, roundCount int) (transferCount int) {
	for range roundCount {
		for id, load := range m.shardLoads {
			m.survey.shardLoads[id] = load * max(0, 1+0.15*m.random.NormFloat64())
		}
		m.survey.now += loadMoveInterval
		next := mustApply(t, m.state)(planPlacement(m.state, reportSettled(m.state), m.survey), nil)
		m.state, transferCount = next, transferCount+countTransfers(m.state, next)
		if most := slices.Max(countLeaderships(next)); most > 11 {
			t.Fatalf("a node leads %d shards, expected at most 11", most)
		}
	}
	return transferCount
}

// listNodeLoads is indexed by NodeID.
func (m *loadModel) listNodeLoads() []float64 {
	loads := make([]float64, len(m.Nodes)+1)
	for id, leader := range listLeaders(m.state) {
		loads[leader] += m.shardLoads[id]
	}
	return loads
}

func TestBusyShardsSpreadOverTheirVotersAndThenStay(t *testing.T) {
	const nodeCount, meanLoad = 600, 1660
	for seed := range uint64(2) {
		m := newLoadModel(t, nodeCount, seed)
		before, firstCount := slices.Max(m.listNodeLoads()), m.runRounds(t, 3)
		after := slices.Max(m.listNodeLoads())
		m.runRounds(t, 20)
		laterCount := m.runRounds(t, 20)
		t.Logf("seed %d: %d transfers lower the highest load from %.0f to %.0f; the second minute has %d more, and ends at %.0f",
			seed, firstCount, before, after, laterCount, slices.Max(m.listNodeLoads()))
		if after > 2.1*meanLoad || firstCount > nodeCount || laterCount > nodeCount/4 {
			t.Errorf("seed %d: expected at most 2.1 times the mean load after %d transfers, and %d more", seed, nodeCount, nodeCount/4)
		}
		clear(m.shardLoads)
		if m.runRounds(t, 1); countTransfers(newLoadModel(t, nodeCount, seed).state, m.state) > 32 {
			t.Errorf("seed %d: idle shards have not returned to their default leaders", seed)
		}
	}
}

func TestSlowMachineShedsLoadInProportion(t *testing.T) {
	m := newLoadModel(t, 100, 1)
	for id := 1; id < len(m.shardLoads); id++ {
		m.shardLoads[id] = 200
	}
	m.survey.slowdowns[30], m.survey.slowdowns[70] = 1.2, 2
	m.runRounds(t, 10)
	if loads := m.listNodeLoads(); loads[30] < 400 || loads[30] > 1200 || loads[70] > 200 {
		t.Errorf("machines that are 1.2 and 2 times as slow have loads of %v and %v, expected 400 to 1200 and at most 200", loads[30], loads[70])
	}
}

func TestLoadMovesNoLeaderWithoutNeed(t *testing.T) {
	for name, change := range map[string]func(m *loadModel){
		"machines with idle processors": func(m *loadModel) { m.survey.busyShares = slices.Repeat([]float64{0.3}, len(m.Nodes)+1) },
		"one busy shard": func(m *loadModel) {
			clear(m.shardLoads)
			m.shardLoads[77] = 50_000
		},
		"a new control leader": func(m *loadModel) {
			m.runRounds(t, 3)
			clear(m.shardLoads)
			m.survey.isIncomplete, m.survey.isMoveDue = true, false
		},
	} {
		m := newLoadModel(t, 100, 1)
		change(m)
		if count := m.runRounds(t, 5); count > 0 {
			t.Errorf("with %s, %d leaderships move, expected none", name, count)
		}
	}
}

func TestBusyGatewayPassesOnItsOnlyBusyShard(t *testing.T) {
	m := newLoadModel(t, 100, 1)
	for id := range m.shardLoads {
		m.shardLoads[id] = 200
	}
	const busyShard = 333
	gateway := m.shardRecords[busyShard].Nodes[0]
	m.shardLoads[busyShard], m.survey.gatewayRates[gateway] = 2500, 3000
	if m.runRounds(t, 5); listLeaders(m.state)[busyShard] == gateway {
		t.Errorf("node %d has three times the S3 requests of the others, and still leads the busiest shard", gateway)
	}
}

func TestRatesSurviveNewTermsAndRestarts(t *testing.T) {
	var report timedReport
	var node nodeLoad
	var previous *heartbeat
	for second, count := range []int64{5000, 5100, 5200, 50, 150} {
		now, received := time.Duration(second)*time.Second, &heartbeat{}
		received.Measurements.GatewayRequestCount = count
		node.addHeartbeat(previous, received, time.Second, now)
		report, previous = report.followReport(GroupReport{Term: uint64(1 + second/3), LoadTotal: count}, now), received
	}
	if report.load.value != 100 || node.gatewayRate.value != 100 {
		t.Errorf("the rates of the shard and the gateway are %v and %v, expected 100", report.load.value, node.gatewayRate.value)
	}
}

func TestSlowdownSeparatesTheSpeedOfAMachineFromItsLoad(t *testing.T) {
	type machine struct{ leaderLoad, speedRatio, stolenShare, expected float64 }
	machines := append(slices.Repeat([]machine{{1700, 1, 0, 1}}, 20), machine{4500, 1, 0, 1}, machine{100, 1.3, 0, 1.3}, machine{1700, 3, 0.6, 2.5})
	nodes := make([]nodeLoad, len(machines))
	for index, m := range machines {
		received := &heartbeat{}
		received.Measurements.BusyShare, received.Measurements.StolenShare = min(0.8, (4400+m.leaderLoad)*m.speedRatio/12000), m.stolenShare
		received.Measurements.LeaderLoad = m.leaderLoad
		nodes[index].addHeartbeat(received, received, time.Second, time.Second)
	}
	for index, slowdown := range estimateSlowdowns(nodes) {
		if m := machines[index]; math.Abs(slowdown-m.expected) > 0.02 {
			t.Errorf("the machine %+v has the slowdown %v", m, slowdown)
		}
	}
}

func TestBusyShardDoesNotAlternateBetweenMachinesThatItSaturates(t *testing.T) {
	m := newLoadModel(t, 100, 1)
	const busyShard = 333
	m.shardLoads[busyShard] = 3000
	leftAt := map[clustermap.NodeID]time.Duration{}
	for movedAt := -time.Hour; m.survey.now < 3*time.Minute; {
		source := listLeaders(m.state)[busyShard]
		m.survey.slowdowns = slices.Repeat([]float64{1}, len(m.Nodes)+1)
		m.survey.slowdowns[source] = 1.5
		if m.runRounds(t, 1); listLeaders(m.state)[busyShard] == source {
			continue
		}
		previous, hasLeft := leftAt[listLeaders(m.state)[busyShard]]
		if m.survey.now-movedAt < minLoadStayTime || hasLeft && previous == movedAt && m.survey.now-previous < minLoadReturnTime {
			t.Fatalf("at %v the shard leaves node %d, to which it moved at %v; it left its target at %v", m.survey.now, source, movedAt, previous)
		}
		movedAt, leftAt[source] = m.survey.now, m.survey.now
	}
}
