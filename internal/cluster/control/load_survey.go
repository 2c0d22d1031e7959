package control

import (
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// This file turns heartbeats into the loads of shards and the speeds of machines. A load is in tile reads per second.

const (
	// loadTimeConstant smooths the loads, and speedTimeConstant what tells a machine's speed.
	loadTimeConstant, speedTimeConstant = 5 * time.Second, 15 * time.Second
	// Moves share a map version in each loadMoveInterval.
	loadMoveInterval = 3 * time.Second
	// gatewayRequestLoad is the load of one S3 request on its gateway.
	gatewayRequestLoad = 1.7
	// baseLoadFactor times the mean load stands for a node's other work, such as that of its followers.
	baseLoadFactor = 2.5
	// Below minComparedBusyShare on the median machine, the work of an idle node would hide the differences of speed.
	minComparedBusyShare = 0.3
	// These bound the estimate of how much slower a machine is.
	minSlowdown, maxSlowdown, maxStolenShare = 0.8, 2, 0.75
)

// smoothValue is an exponential moving average.
type smoothValue struct {
	value     float64
	updatedAt time.Duration
	isSet     bool
}

func (v *smoothValue) addSample(sample float64, now, timeConstant time.Duration) {
	if v.isSet {
		sample += (v.value - sample) * math.Exp(-float64(now-v.updatedAt)/float64(timeConstant))
	}
	v.value, v.updatedAt, v.isSet = sample, now, true
}

// addGrowth adds the rate of a counter that was previous at elapsed before now. A restarted counter adds nothing.
func (v *smoothValue) addGrowth(previous, current int64, elapsed, now time.Duration) {
	if elapsed >= heartbeatInterval/2 && current >= previous {
		v.addSample(float64(current-previous)/elapsed.Seconds(), now, loadTimeConstant)
	}
}

// followReport returns the successor of r.
func (r timedReport) followReport(report GroupReport, now time.Duration) timedReport {
	if r.Term == report.Term {
		r.load.addGrowth(r.LoadTotal, report.LoadTotal, now-r.receivedAt, now)
	}
	return timedReport{GroupReport: report, receivedAt: now, load: r.load}
}

// nodeLoad smooths the health.Measurements of one node.
type nodeLoad struct {
	busyShare, stolenShare, gatewayRate smoothValue
	// These have speedTimeConstant. pastLeaderLoad is that of the shards that the node has really led.
	pastBusyShare, pastGatewayRate, pastLeaderLoad smoothValue
}

// addHeartbeat takes the heartbeat before received, which may be nil, and the time since that.
func (n *nodeLoad) addHeartbeat(previous, received *heartbeat, elapsed, now time.Duration) {
	measured := &received.Measurements
	n.stolenShare.addSample(measured.StolenShare, now, loadTimeConstant)
	if n.busyShare.addSample(measured.BusyShare, now, loadTimeConstant); measured.BusyShare == 0 && n.busyShare.value < minMovingBusyShare/2 {
		n.busyShare.value = 0
	}
	if previous != nil {
		n.gatewayRate.addGrowth(previous.Measurements.GatewayRequestCount, measured.GatewayRequestCount, elapsed, now)
	}
	if previous != nil && measured.BusyShare > 0 {
		n.pastBusyShare.addSample(measured.BusyShare, now, speedTimeConstant)
		n.pastGatewayRate.addSample(n.gatewayRate.value, now, speedTimeConstant)
		n.pastLeaderLoad.addSample(measured.LeaderLoad, now, speedTimeConstant)
	}
}

// estimateSlowdowns returns the busy time of each node for the same work, of the median node's. Processors differ, and
// hypervisors steal time. The busy share of a saturated machine understates both, so the stolen time is a lower bound.
func estimateSlowdowns(nodes []nodeLoad) []float64 {
	var busyShares, unitCosts []float64
	var totalLoad float64
	for index := range nodes {
		if node := &nodes[index]; node.busyShare.value > 0 {
			busyShares, totalLoad = append(busyShares, node.pastBusyShare.value), totalLoad+node.pastLeaderLoad.value
		}
	}
	getUnitCost := func(node *nodeLoad) float64 {
		baseLoad := baseLoadFactor * totalLoad / float64(len(busyShares))
		return node.pastBusyShare.value / (1 + baseLoad + gatewayRequestLoad*node.pastGatewayRate.value + node.pastLeaderLoad.value)
	}
	for index := range nodes {
		if node := &nodes[index]; node.busyShare.value > 0 {
			unitCosts = append(unitCosts, getUnitCost(node))
		}
	}
	slices.Sort(busyShares)
	slices.Sort(unitCosts)
	isComparable := len(busyShares) > 0 && busyShares[len(busyShares)/2] >= minComparedBusyShare
	slowdowns := make([]float64, len(nodes))
	for index := range nodes {
		node, ratio := &nodes[index], 1.0
		if isComparable && node.busyShare.value > 0 && node.pastBusyShare.isSet {
			ratio = min(max(getUnitCost(node)/unitCosts[len(unitCosts)/2], minSlowdown), maxSlowdown)
		}
		slowdowns[index] = max(ratio, min(ratio, 1)/(1-min(node.stolenShare.value, maxStolenShare)))
	}
	return slowdowns
}

// loadMove is the last change of a busy shard's leader.
type loadMove struct {
	source  clustermap.NodeID
	movedAt time.Duration
}

// loadSurvey is the loads at one time. Slices of shards are indexed by ShardID, and those of nodes by NodeID.
type loadSurvey struct {
	shardLoads                          []float64
	busyShares, slowdowns, gatewayRates []float64
	now                                 time.Duration
	// isIncomplete means that the control leader has just started, so that a busy shard may seem idle.
	isIncomplete bool
	// isMoveDue allows changes of leaders for the sake of their loads.
	isMoveDue bool
	// lastMoves outlasts the survey.
	lastMoves map[clustermap.ShardID]loadMove
	// moveCount is a result of the plan.
	moveCount int
}

// newLoadSurvey returns a survey without any load.
func newLoadSurvey(current *state) *loadSurvey {
	count := len(current.Nodes) + 1
	return &loadSurvey{
		shardLoads: make([]float64, len(current.shardRecords)), lastMoves: map[clustermap.ShardID]loadMove{},
		busyShares: make([]float64, count), slowdowns: slices.Repeat([]float64{1}, count), gatewayRates: make([]float64, count),
	}
}

// loadSurveyor belongs to the monitor of one term.
type loadSurveyor struct {
	startedAt, nextMoveAt time.Duration
	lastMoves             map[clustermap.ShardID]loadMove
}

// surveyLoads has isMoveDue once in each loadMoveInterval, and with isUrgent.
func (s *loadSurveyor) surveyLoads(l *leader, current *state, isUrgent bool) *loadSurvey {
	survey := newLoadSurvey(current)
	survey.now, survey.lastMoves = l.config.Scheduler.Now(), s.lastMoves
	survey.isIncomplete = survey.now < s.startedAt+downTimeout
	if survey.isMoveDue = !survey.isIncomplete && (isUrgent || survey.now >= s.nextMoveAt); survey.isMoveDue {
		s.nextMoveAt = survey.now + loadMoveInterval
	}
	nodes := make([]nodeLoad, len(survey.busyShares))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := range survey.shardLoads {
		survey.shardLoads[id] = l.reports[clustermap.ShardID(id)].load.value
	}
	for index := range current.Nodes {
		id := current.Nodes[index].ID
		nodes[id] = l.getSession(current, id).load
		survey.busyShares[id], survey.gatewayRates[id] = nodes[id].busyShare.value, nodes[id].gatewayRate.value
	}
	survey.slowdowns = estimateSlowdowns(nodes)
	return survey
}
