package control

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
)

const (
	monitorInterval = 500 * time.Millisecond
	// batchDelay is the least time between two rounds of the monitor, so that the changes of nodes
	// that start together share a version.
	batchDelay = 100 * time.Millisecond
	// The counters of a node are committed every counterInterval if they have grown by
	// minCounterGrowth. The threshold keeps that commit from causing the next one.
	counterInterval  = 10 * time.Second
	minCounterGrowth = 1 << 20
	// The silence of a node that is down is committed in silenceStepCount steps, of at most maxSilenceStep.
	silenceStepCount = 8
	maxSilenceStep   = 15 * time.Second
)

// session is what the leader knows about one node.
type session struct {
	// last is the latest heartbeat, or nil.
	last *heartbeat
	// unresponsiveSince is the time of that heartbeat, or of the start of the leader's observation.
	unresponsiveSince time.Duration
	mapVersion        uint64
	load              nodeLoad
}

type timedReport struct {
	GroupReport
	receivedAt time.Duration
	// load is the rate of LoadTotal. It outlasts a change of the leader.
	load smoothValue
}

// newSession allows one more heartbeatInterval, in which the node finds the leader.
func (l *leader) newSession(current *state) session {
	return session{unresponsiveSince: l.config.Scheduler.Now() + heartbeatInterval, mapVersion: current.Version}
}

// getSession requires l.mutex.
func (l *leader) getSession(current *state, id clustermap.NodeID) *session {
	for len(l.sessions) < int(id) {
		added := l.newSession(current)
		if index := len(l.sessions); index < len(current.nodeRecords) && current.nodeRecords[index].State == clustermap.NodeDown {
			added.unresponsiveSince -= current.nodeRecords[index].Silence
		}
		l.sessions = append(l.sessions, added)
	}
	return &l.sessions[id-1]
}

func (l *leader) recordHeartbeat(received *heartbeat, mapVersion uint64) {
	current, now := l.group.getState(), l.config.Scheduler.Now()
	node := current.GetNode(received.Node)
	if node == nil || node.Incarnation != received.Incarnation {
		return
	}
	if len(received.Devices) > 0 {
		l.mergeCounters(received.NodeCounters)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, report := range received.Groups {
		if previous := l.reports[report.Shard]; report.Term >= previous.Term {
			l.reports[report.Shard] = previous.followReport(report, now)
			received.Measurements.LeaderLoad += l.reports[report.Shard].load.value
		}
	}
	observed := l.getSession(current, node.ID)
	observed.load.addHeartbeat(observed.last, received, now-observed.unresponsiveSince, now)
	observed.last, observed.unresponsiveSince, observed.mapVersion = received, now, mapVersion
	if planned := planNodeState(*node, received, 0, current.Settings); !node.IsDemoted() && planned != *node &&
		(isUrgentChange(node, planned) || !current.IsLarge()) {
		l.monitorSignal.Notify()
	}
}

func (l *leader) runMonitor() {
	scheduler := l.config.Scheduler
	countersCommittedAt, observedAt := scheduler.Now(), scheduler.Now()
	holds := holdCountdown{countedAt: scheduler.Now()}
	var batcher changeBatcher
	surveyor := loadSurveyor{startedAt: scheduler.Now(), lastMoves: map[clustermap.ShardID]loadMove{}}
	planNodes := func(current *state) (command, error) {
		if current.Version == 0 {
			return l.planFirstMap()
		}
		// Time in which this process did not run is not silence of the other nodes.
		stall := max(0, scheduler.Now()-observedAt-2*monitorInterval)
		elapsed := scheduler.Now() - observedAt - stall
		observedAt = scheduler.Now()
		changes := l.planNodeStates(current, elapsed, stall, holds.takeElapsed(current.Nodes, observedAt))
		if !batcher.admitChanges(current, changes, observedAt) {
			return command{}, nil
		}
		l.logNodeChanges(current, changes)
		return command{Delta: changes}, addPlacement(current, changes, l.getRecentReports(), surveyor.surveyLoads(l, current, displacesLeaders(current, changes)))
	}
	var separator rackSeparator
	planRacks := func(current *state) (command, error) {
		return command{Delta: separator.planPositions(current)}, nil
	}
	planShards := func(current *state) (command, error) {
		loads := surveyor.surveyLoads(l, current, false)
		changes := planPlacement(current, l.getRecentReports(), loads)
		if loads.moveCount > 0 {
			l.config.Logger.Info("moving the leaderships of busy shards", "count", loads.moveCount)
		}
		return command{Delta: changes}, nil
	}
	planRebalance := func(current *state) (command, error) {
		return command{Delta: planRebalanceProgress(current, l.getRecentReports())}, nil
	}
	planBuckets := func(current *state) (command, error) {
		changes, err := l.closedBuckets.planReopening(current, scheduler.Now())
		return command{Delta: changes}, err
	}
	for !l.isStopped.Load() {
		err := l.commit(planNodes)
		if err == nil {
			err = l.commit(l.planTimeSave)
		}
		if err == nil {
			err = l.commit(l.planLevel3End)
		}
		if err == nil {
			err = l.commit(l.planReleasedHoldExpiry)
		}
		if err == nil {
			err = l.commit(planBuckets)
		}
		if err == nil {
			err = l.commit(planRacks)
		}
		if err == nil {
			err = l.commit(planShards)
		}
		if err == nil {
			err = l.commit(planRebalance)
		}
		if err == nil && scheduler.Now()-countersCommittedAt >= counterInterval {
			countersCommittedAt, err = scheduler.Now(), l.commitCounters(minCounterGrowth)
		}
		if err != nil && !l.isStopped.Load() {
			l.config.Logger.Warn("cannot update the cluster map", "error", err)
		}
		l.notifyRevokedNodes()
		sched.Sleep(scheduler, batchDelay)
		l.monitorSignal.Wait(context.Background(), monitorInterval-batchDelay)
	}
}

// planFirstMap commits the cached map. No later one can exist, so it is the first of its generation.
func (l *leader) planFirstMap() (command, error) {
	cached := l.group.agent.state.Load()
	if clustermap.GetGeneration(cached.Version) != clustermap.GetGeneration(l.term) {
		l.config.Scheduler.Go(l.group.agent.CheckIncarnation) // It fetches the map of a later generation.
		return command{}, fmt.Errorf("map version %d is not of the generation of term %d", cached.Version, l.term)
	}
	return command{Delta: cached.getDelta(0)}, nil
}

// planNodeStates first subtracts stall from the silence of every node, and holdElapsed from its hold. elapsed is the
// time since the last call, without stall.
func (l *leader) planNodeStates(current *state, elapsed, stall, holdElapsed time.Duration) *delta {
	changes, now := current.newDelta(), l.config.Scheduler.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	planned, isNodeLost := make([]clustermap.Node, len(current.Nodes)), false
	isInMinority := l.isInMinority(current)
	for index, node := range current.Nodes {
		observed := l.getSession(current, node.ID)
		if stall > 0 {
			observed.last, observed.unresponsiveSince = nil, min(observed.unresponsiveSince+stall, now)
			l.majority = majorityEvidence{}
		}
		planned[index] = planNodeState(node, observed.last, now-observed.unresponsiveSince, current.Settings)
		if isInMinority && planned[index].State == clustermap.NodeLost && node.State != clustermap.NodeLost {
			planned[index].State = clustermap.NodeDown // Otherwise the minority would become a majority.
		}
	}
	l.judge.PlanNodes(planned, health.Round{
		Survey: l.buildSurvey(current), Elapsed: elapsed, IsInMinority: isInMinority,
		GetStoredHistory: func(id clustermap.NodeID) health.History { return current.nodeRecords[id-1].History },
	})
	for index, node := range current.Nodes {
		isNodeLost = isNodeLost || node.State != clustermap.NodeLost && planned[index].State == clustermap.NodeLost
	}
	clustermap.UnifyRacks(planned)
	for index, record := range current.nodeRecords {
		node, observed := planned[index], l.getSession(current, record.ID)
		node.HoldTime = planHoldTime(node, holdElapsed, isNodeLost)
		history := l.judge.GetHistory(node.ID)
		isHistoryChanged := isHistoryDue(record, history, current.Settings)
		record.History = history
		isFillChanged := node.FillPercent != record.FillPercent || node.IsFileSystemFull != record.IsFileSystemFull ||
			node.CheckpointQuotaBytes != record.CheckpointQuotaBytes
		record.CheckpointQuotaBytes = node.CheckpointQuotaBytes
		isHoldChanged := node.HoldTime != record.HoldTime
		silence := planSilence(record.Silence, node.State, now-observed.unresponsiveSince, current.Settings)
		isSilenceChanged := silence != record.Silence
		record.FillPercent, record.IsFileSystemFull, record.HoldTime, record.Silence = node.FillPercent, node.IsFileSystemFull, node.HoldTime, silence
		if node != record.Node {
			record.Node = node
			changes.setNode(record)
		} else if isFillChanged || isHoldChanged || isSilenceChanged || isHistoryChanged {
			record.Version = changes.Version
			changes.Nodes = append(changes.Nodes, record)
		}
	}
	planRingPositions(current, changes)
	return changes
}

func (l *leader) logNodeChanges(current *state, changes *delta) {
	for index := range changes.Nodes {
		node := &changes.Nodes[index].Node
		previous, logger := current.GetNode(node.ID), l.config.Logger.With("id", node.ID, "address", node.Address)
		if node.State != previous.State {
			logger.Info("node state changed", "from", previous.State, "to", node.State)
		}
		if node.Demotion != previous.Demotion && node.IsDemoted() {
			logger.Warn("demoted a node", "reason", node.Demotion)
		}
		if node.SlowDisk != previous.SlowDisk && node.SlowDisk != "" {
			logger.Warn("found a slow capacity disk", "reason", node.SlowDisk)
		}
		if node.SheddingEvidence != "" && previous.SheddingEvidence == "" {
			logger.Warn("moving the leaderships of a node", "reason", node.SheddingEvidence)
		}
	}
}

// buildSurvey uses the nodes whose heartbeats arrive. It requires l.mutex.
func (l *leader) buildSurvey(current *state) health.Survey {
	now := l.config.Scheduler.Now()
	getReport := func(id clustermap.NodeID) NodeReport {
		if observed := l.getSession(current, id); observed.last != nil && now-observed.unresponsiveSince < downTimeout {
			return observed.last.NodeReport
		}
		return NodeReport{}
	}
	survey := health.NewSurvey(&current.Map, func(id clustermap.NodeID) []health.Observation { return getReport(id).Observations })
	return survey.WithMeasurements(func(id clustermap.NodeID) health.Measurements { return getReport(id).Measurements })
}

func getSilenceStep(settings clustermap.Settings) time.Duration {
	return min(settings.RepairDelay/silenceStepCount, maxSilenceStep)
}

// isHistoryDue reports whether history must replace that of record, even if nothing else of the node changes.
func isHistoryDue(record nodeRecord, history health.History, settings clustermap.Settings) bool {
	growth := history.Downtime - record.History.Downtime
	return growth < 0 || record.IsDemoted() && growth >= getSilenceStep(settings)
}

// planSilence returns the next nodeRecord.Silence of a node that has been unresponsive for observed.
func planSilence(recorded time.Duration, state clustermap.NodeState, observed time.Duration, settings clustermap.Settings) time.Duration {
	if state != clustermap.NodeDown {
		return 0
	}
	if observed-recorded < getSilenceStep(settings) {
		return recorded
	}
	return observed
}

func (l *leader) getRecentReports() map[clustermap.ShardID]GroupReport {
	now := l.config.Scheduler.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recent := make(map[clustermap.ShardID]GroupReport, len(l.reports))
	for id, report := range l.reports {
		if now-report.receivedAt < downTimeout {
			recent[id] = report.GroupReport
		}
	}
	return recent
}
