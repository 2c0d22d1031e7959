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
	// baseLoadFactor times the mean load stands for a node's work as a gateway and a follower.
	baseLoadFactor = 2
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

// updateLoad returns the load of a shard after report, which follows previous.
func updateLoad(previous *timedReport, report *GroupReport, now time.Duration) smoothValue {
	load := previous.load
	if previous.Term == report.Term && now-previous.receivedAt >= heartbeatInterval/2 && report.LoadTotal >= previous.LoadTotal {
		load.addSample(float64(report.LoadTotal-previous.LoadTotal)/(now-previous.receivedAt).Seconds(), now)
	}
	return load
}

// loadSurvey is the loads at one time. Slices of shards are indexed by ShardID, and those of nodes by NodeID.
type loadSurvey struct {
	shardLoads []float64
	// busyShares and stolenShares are those of health.Measurements.
	busyShares, stolenShares []float64
	now                      time.Duration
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
		shardLoads: make([]float64, len(current.shardRecords)),
		busyShares: make([]float64, len(current.Nodes)+1), stolenShares: make([]float64, len(current.Nodes)+1),
	}
}

// loadSurveyor belongs to the monitor of one term.
type loadSurveyor struct {
	startedAt, nextMoveAt time.Duration
	pinnedUntil           map[clustermap.ShardID]time.Duration
}

// surveyLoads has isMoveDue once in each loadMoveInterval, and only with mayMove.
func (s *loadSurveyor) surveyLoads(l *leader, current *state, mayMove bool) *loadSurvey {
	survey := newLoadSurvey(current)
	survey.now, survey.pinnedUntil = l.config.Scheduler.Now(), s.pinnedUntil
	survey.isIncomplete = survey.now < s.startedAt+downTimeout
	if survey.isMoveDue = mayMove && !survey.isIncomplete && survey.now >= s.nextMoveAt; survey.isMoveDue {
		s.nextMoveAt = survey.now + loadMoveInterval
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := range survey.shardLoads {
		survey.shardLoads[id] = l.reports[clustermap.ShardID(id)].load.value
	}
	for index := range current.Nodes {
		observed := l.getSession(current, current.Nodes[index].ID)
		survey.busyShares[index+1], survey.stolenShares[index+1] = observed.busyShare.value, observed.stolenShare.value
	}
	return survey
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
	return (baseLoadFactor*b.meanLoad + b.nodeLoads[id] + addedLoad) * b.getSlowdown(id)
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
