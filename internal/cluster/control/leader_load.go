package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The requests for a slide go to one leader, so the loads of nodes differ far more than their numbers of leaderships. The
// control leader moves busy shards from busy machines to other voters. See journal/decisions/leader-load.md.
//
// A load is in tile reads per second. The cost of a node estimates its use of its machine.

const (
	// loadTimeConstant smooths the measurements.
	loadTimeConstant = 5 * time.Second
	// Moves share a map version in each loadMoveInterval. A shard then stays for minLoadStayTime.
	loadMoveInterval, minLoadStayTime = 3 * time.Second, 20 * time.Second
	// maxLoadMoveCount limits the moves from one node in one version.
	maxLoadMoveCount = 3
	// gatewayRequestLoad is the load of one S3 request on its gateway. A node's work as a follower counts as the mean load.
	gatewayRequestLoad = 1.7
	// A node passes on load from these values, and if its cost is highCostRatio of the mean.
	minMovingBusyShare, minMovingLoad = 0.4, 500
	highCostRatio                     = 1.12
	// minCostGain is by how much a target must stay below its source's former cost, so that noise moves no shard back.
	minCostGain = 0.08
	// A shard with up to idleLoadShare of the mean load of a node moves without regard to costs.
	idleLoadShare = 0.02
	// maxStolenShare bounds the estimate of how much slower a machine is.
	maxStolenShare = 0.75
)

// smoothValue is an exponential moving average.
type smoothValue struct {
	value     float64
	updatedAt time.Duration
	isSet     bool
}

func (v *smoothValue) addSample(sample float64, now time.Duration) {
	if v.isSet {
		sample += (v.value - sample) * math.Exp(-float64(now-v.updatedAt)/float64(loadTimeConstant))
	}
	v.value, v.updatedAt, v.isSet = sample, now, true
}

// addGrowth adds the rate of a counter that was previous at elapsed before now. A restarted counter adds nothing.
func (v *smoothValue) addGrowth(previous, current int64, elapsed, now time.Duration) {
	if elapsed >= heartbeatInterval/2 && current >= previous {
		v.addSample(float64(current-previous)/elapsed.Seconds(), now)
	}
}

// nodeLoad smooths the health.Measurements of one node.
type nodeLoad struct{ busyShare, stolenShare, gatewayRate smoothValue }

// addHeartbeat takes the heartbeat before received, which may be nil, and the time since that.
func (n *nodeLoad) addHeartbeat(previous, received *heartbeat, elapsed, now time.Duration) {
	measured := &received.Measurements
	n.stolenShare.addSample(measured.StolenShare, now)
	if n.busyShare.addSample(measured.BusyShare, now); measured.BusyShare == 0 && n.busyShare.value < minMovingBusyShare/2 {
		n.busyShare.value = 0
	}
	if previous != nil {
		n.gatewayRate.addGrowth(previous.Measurements.GatewayRequestCount, measured.GatewayRequestCount, elapsed, now)
	}
}

// followReport returns the successor of r.
func (r timedReport) followReport(report GroupReport, now time.Duration) timedReport {
	if r.Term == report.Term {
		r.load.addGrowth(r.LoadTotal, report.LoadTotal, now-r.receivedAt, now)
	}
	return timedReport{GroupReport: report, receivedAt: now, load: r.load}
}

// loadSurvey is the loads at one time. Slices of shards are indexed by ShardID, and those of nodes by NodeID.
type loadSurvey struct {
	shardLoads []float64
	// These are the values of each nodeLoad.
	busyShares, stolenShares, gatewayRates []float64
	now                                    time.Duration
	// isIncomplete means that the control leader has just started, so that a busy shard may seem idle.
	isIncomplete bool
	// isMoveDue allows changes of leaders for the sake of their loads.
	isMoveDue bool
	// pinnedUntil outlasts the survey.
	pinnedUntil map[clustermap.ShardID]time.Duration
	// moveCount is a result of the plan.
	moveCount int
}

func newLoadSurvey(current *state) *loadSurvey {
	return &loadSurvey{
		shardLoads: make([]float64, len(current.shardRecords)), gatewayRates: make([]float64, len(current.Nodes)+1),
		busyShares: make([]float64, len(current.Nodes)+1), stolenShares: make([]float64, len(current.Nodes)+1),
	}
}

// loadSurveyor belongs to the monitor of one term.
type loadSurveyor struct {
	startedAt, nextMoveAt time.Duration
	pinnedUntil           map[clustermap.ShardID]time.Duration
}

// surveyLoads has isMoveDue once in each loadMoveInterval, and with isUrgent.
func (s *loadSurveyor) surveyLoads(l *leader, current *state, isUrgent bool) *loadSurvey {
	survey := newLoadSurvey(current)
	survey.now, survey.pinnedUntil = l.config.Scheduler.Now(), s.pinnedUntil
	survey.isIncomplete = survey.now < s.startedAt+downTimeout
	if survey.isMoveDue = !survey.isIncomplete && (isUrgent || survey.now >= s.nextMoveAt); survey.isMoveDue {
		s.nextMoveAt = survey.now + loadMoveInterval
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := range survey.shardLoads {
		survey.shardLoads[id] = l.reports[clustermap.ShardID(id)].load.value
	}
	for index := range current.Nodes {
		observed := &l.getSession(current, current.Nodes[index].ID).load
		survey.gatewayRates[index+1] = observed.gatewayRate.value
		survey.busyShares[index+1], survey.stolenShares[index+1] = observed.busyShare.value, observed.stolenShare.value
	}
	return survey
}

// displacesLeaders reports whether changes take the leaderships of a node, whose busy shards then need a fitting voter at once.
func displacesLeaders(current *state, changes *delta) bool {
	return slices.ContainsFunc(changes.Nodes, func(record nodeRecord) bool {
		return takesLeaderships(current.GetNode(record.ID)) && !takesLeaderships(&record.Node)
	})
}

// sumLoads sets nodeLoads and their means, once the leaders are assigned.
func (b *leaderBalance) sumLoads() {
	b.nodeLoads = make([]float64, len(b.limits))
	var totalLoad, totalCost, nodeCount float64
	for id, shards := range b.ledShards {
		for _, shard := range shards {
			b.nodeLoads[id] += b.shardLoads[shard]
		}
		if totalLoad += b.nodeLoads[id]; b.limits[id] > 0 {
			nodeCount++
		}
	}
	b.meanLoad = totalLoad / max(nodeCount, 1)
	for id, limit := range b.limits {
		if limit > 0 {
			totalCost += b.getCost(clustermap.NodeID(id), 0)
		}
	}
	b.meanCost = totalCost / max(nodeCount, 1)
}

func (b *leaderBalance) getSlowdown(id clustermap.NodeID) float64 {
	return 1 / (1 - min(b.stolenShares[id], maxStolenShare))
}

func (b *leaderBalance) getCost(id clustermap.NodeID, addedLoad float64) float64 {
	return (b.meanLoad + gatewayRequestLoad*b.gatewayRates[id] + b.nodeLoads[id] + addedLoad) * b.getSlowdown(id)
}

// isHarmless reports whether the load of shard cannot matter on the node with id. That includes a node that shares its machine.
func (b *leaderBalance) isHarmless(shard clustermap.ShardID, id clustermap.NodeID) bool {
	load := b.shardLoads[shard]
	return b.busyShares[id] == 0 || load <= idleLoadShare*b.meanLoad || (b.nodeLoads[id]+load)*b.getSlowdown(id) < minMovingLoad/2
}

// mayRestore reports whether shard may return to its default leader id.
func (b *leaderBalance) mayRestore(shard clustermap.ShardID, id clustermap.NodeID) bool {
	return !b.isIncomplete && b.isHarmless(shard, id) || b.isMoveDue && b.now >= b.pinnedUntil[shard] &&
		b.getCost(id, b.shardLoads[shard]) <= (1-minCostGain)*b.getCost(b.leaders[shard], 0)
}

// mayPassOn reports whether shard may move to the node with id, only to lower the number of its leader's shards.
func (b *leaderBalance) mayPassOn(shard clustermap.ShardID, id clustermap.NodeID) bool {
	return b.limits[b.leaders[shard]] == 0 || b.isHarmless(shard, id) || b.getCost(id, b.shardLoads[shard]) <= highCostRatio*b.meanCost
}

// moveLoads relieves the costliest nodes first.
func (b *leaderBalance) moveLoads() {
	for range maxLoadMoveCount {
		var sources []clustermap.NodeID
		for id := range clustermap.NodeID(len(b.limits)) {
			if b.busyShares[id] >= minMovingBusyShare && b.nodeLoads[id]*b.getSlowdown(id) >= minMovingLoad && b.getCost(id, 0) > highCostRatio*b.meanCost {
				sources = append(sources, id)
			}
		}
		slices.SortStableFunc(sources, func(left, right clustermap.NodeID) int { return cmp.Compare(b.getCost(right, 0), b.getCost(left, 0)) })
		for _, source := range sources {
			b.moveLoad(source)
		}
	}
}

// moveLoad makes the move from source that leaves the lowest cost on the costlier of its two nodes, if that gains enough.
func (b *leaderBalance) moveLoad(source clustermap.NodeID) {
	var bestShard clustermap.ShardID
	var bestTarget clustermap.NodeID
	sourceCost := b.getCost(source, 0)
	bestCost, bestTargetCost := sourceCost-idleLoadShare*b.meanLoad, 0.0
	for _, shard := range b.ledShards[source] {
		for _, id := range b.placements[shard] {
			targetCost := b.getCost(id, b.shardLoads[shard])
			cost := max(b.getCost(source, -b.shardLoads[shard]), targetCost)
			isBetter := targetCost <= (1-minCostGain)*sourceCost && (cost < bestCost || cost == bestCost && targetCost < bestTargetCost)
			if isBetter && b.limits[id] > 0 && b.getExcess(id) <= 0 && b.now >= b.pinnedUntil[shard] && b.canLead(id, shard) {
				bestShard, bestTarget, bestCost, bestTargetCost = shard, id, cost, targetCost
			}
		}
	}
	if bestTarget == 0 {
		return
	}
	if b.setLeader(bestShard, bestTarget); b.getExcess(bestTarget) > 0 && !b.shedLeadership(bestTarget) {
		b.setLeader(bestShard, source)
		return
	}
	b.pinnedUntil[bestShard] = b.now + minLoadStayTime
	b.moveCount++
}
