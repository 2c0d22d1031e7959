package health

import (
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// deviceConfirmationTime exceeds one stall of a device, which can delay many concurrent operations.
	deviceConfirmationTime = 2 * time.Second
	// evidenceUpdateTime is when the first evidence is replaced, which may predate the slow node's own measurements.
	evidenceUpdateTime = 5 * time.Second
	// busyLingerTime exceeds the time for which the late probes of a busy node are recent.
	busyLingerTime = 10 * time.Second
	// lastingTime exceeds the time for which the late probes of a shortage of a few seconds are recent.
	lastingTime = 12 * time.Second
	// uninterruptedTime of late probes demotes any node of a small cluster, where it delays a large share of the requests.
	uninterruptedTime = 8 * time.Second
	// A node that has shed its leaderships after lastingTime is demoted after maxLateTime.
	maxLateTime = 3 * lastingTime
	// lateTimeDecayDivisor slows the decay of tracker.lateTime, so that repeated bursts add up.
	lateTimeDecayDivisor = 8
	// A first sign of slowness demotes a node only while under one in exceptionShareDivisor others, or under
	// maxFailedCount, have had a verdict within recentVerdictTime.
	exceptionShareDivisor = 100
	recentVerdictTime     = 2 * time.Minute
	// measurementDelay is the time in which a node's own measurements follow its peers' observations.
	measurementDelay = time.Second
	// loadReportTime allows also for the queue that a node's own load builds ahead of its report.
	loadReportTime = 2 * measurementDelay
	// slowHistoryTime without evidence ends the count of a node's verdicts.
	slowHistoryTime = 3 * maxBackoff
	// At most one in slowShareDivisor nodes is slow or has a slow disk, because the others take over its work.
	slowShareDivisor = 5
)

// slowVerdict is the Judge's state of one way in which a node can be slow.
type slowVerdict struct {
	// evidence is "" unless the verdict is in force.
	evidence string
	// These are for how long there has been evidence, and none.
	accusedTime, clearTime time.Duration
	// isProvisional means that the verdict is in force for late probes that have been neither lasting nor severe.
	isProvisional bool
}

func (v *slowVerdict) getLimits() evidenceLimits {
	if v.evidence != "" {
		return continuationLimits
	}
	return startLimits
}

// update takes the evidence of one round. It starts the verdict once evidence has lasted for minAccusedTime, and ends
// it after a backoff that doubles with verdictCount.
func (v *slowVerdict) update(evidence string, elapsed, minAccusedTime time.Duration, verdictCount *int) {
	addElapsed(&v.accusedTime, evidence != "", elapsed)
	addElapsed(&v.clearTime, evidence == "", elapsed)
	switch {
	case v.evidence == "" && evidence != "" && v.accusedTime >= minAccusedTime:
		v.evidence = evidence
		*verdictCount++
	case v.evidence != "" && v.accusedTime >= evidenceUpdateTime && v.accusedTime-elapsed < evidenceUpdateTime:
		v.evidence = evidence
	case v.clearTime >= slowHistoryTime:
		v.evidence, *verdictCount = "", 0
	case v.clearTime >= computeBackoff(*verdictCount-1):
		v.evidence = ""
	}
}

func (t *tracker) hasSlowVerdict() bool {
	return t.slowNode.evidence != "" || t.slowDisk.evidence != ""
}

// verdictCounts is the numbers of nodes that are up, and that have each kind of verdict.
type verdictCounts struct{ up, slow, shedding, recent int }

// addTracker adds the verdicts of t, times sign.
func (c *verdictCounts) addTracker(t *tracker, sign int) {
	if t.hasSlowVerdict() {
		c.slow += sign
	}
	if t.sheddingEvidence != "" {
		c.shedding += sign
	}
	if t.sheddingEvidence != "" || t.slowNode.evidence != "" || t.SlowCount > 0 && t.slowNode.clearTime < recentVerdictTime {
		c.recent += sign
	}
}

// getLimit returns the most nodes with one kind of verdict. A cluster that can do without maxFailedCount nodes may avoid as many.
func (c verdictCounts) getLimit() int {
	return max(1, c.up/slowShareDivisor, min(maxFailedCount, c.up-clustermap.VoterCount))
}

// isException reports whether so few nodes have verdicts that one more is a fault of its node, and not the noise of the cluster.
func (c verdictCounts) isException(isSevere bool) bool {
	limit := max(maxFailedCount, c.up/exceptionShareDivisor)
	return c.recent < limit || isSevere && c.slow < 2*limit
}

// planSlowNodes adds the verdicts on slow nodes and disks to planned. They never change a node's state, so its data
// keeps counting.
func (j *Judge) planSlowNodes(planned []clustermap.Node, round Round) {
	var counts verdictCounts
	for index := range planned {
		if planned[index].State == clustermap.NodeUp {
			counts.up++
			counts.addTracker(&j.trackers[index], 1)
		}
	}
	for index := range planned {
		node, tracked := &planned[index], &j.trackers[index]
		if node.State == clustermap.NodeUp {
			counts.addTracker(tracked, -1)
			tracked.observeSpeed(node.ID, round, counts, tracked.hasSlowVerdict() || !round.IsInMinority && counts.slow < counts.getLimit())
			counts.addTracker(tracked, 1)
		} else {
			tracked.observeSpeed(node.ID, round, counts, tracked.hasSlowVerdict())
		}
		switch node.SlowDisk, node.SheddingEvidence = "", ""; {
		case node.IsDemoted() || node.State == clustermap.NodeLost:
		case tracked.slowNode.evidence != "":
			node.Demotion = clustermap.Demotion{Fault: clustermap.FaultSlow, Evidence: tracked.slowNode.evidence}
		default:
			node.SlowDisk, node.SheddingEvidence = tracked.slowDisk.evidence, tracked.sheddingEvidence
		}
	}
}

// observeSpeed ignores all evidence unless mayBeSlow. others omits the verdicts of t.
func (t *tracker) observeSpeed(id clustermap.NodeID, round Round, others verdictCounts, mayBeSlow bool) {
	survey, isSlow := round.Survey, t.slowNode.evidence != ""
	if t.busyTimeLeft = max(t.busyTimeLeft-round.Elapsed, 0); survey.isBusy(id) {
		t.busyTimeLeft = busyLingerTime
	}
	var lateProbes, slowSSD, slowDisk string
	if mayBeSlow {
		slowDisk = survey.describeSlowDisk(id, t.slowDisk.getLimits())
	}
	if mayBeSlow && (t.busyTimeLeft == 0 || isSlow) {
		slowSSD = survey.describeSlowSSD(id, t.slowNode.getLimits())
		if isSlow || survey.isStillLate(id) {
			lateProbes = survey.describeLateProbes(id, t.slowNode.getLimits())
		}
	}
	t.updateLateTime(lateProbes, round, others)
	confirmationTime := deviceConfirmationTime
	if !others.isException(false) {
		confirmationTime = lastingTime
	}
	if lateProbes != "" || slowSSD == "" {
		t.judgeLateProbes(id, lateProbes, round, others)
	} else {
		t.slowNode.update(slowSSD, round.Elapsed, confirmationTime, &t.SlowCount)
	}
	t.slowDisk.update(slowDisk, round.Elapsed, confirmationTime, &t.SlowDiskCount)
}

// updateLateTime also starts and ends the shedding of leaderships. evidence may be "".
func (t *tracker) updateLateTime(evidence string, round Round, others verdictCounts) {
	if evidence == "" {
		t.lateTime = max(t.lateTime-round.Elapsed/lateTimeDecayDivisor, 0)
	} else if t.slowNode.evidence == "" {
		t.lateTime = min(t.lateTime+round.Elapsed, maxLateTime)
	}
	if t.lateTime == 0 {
		t.sheddingEvidence = ""
	} else if t.sheddingEvidence == "" && t.lateTime >= lastingTime && others.shedding < others.getLimit() && round.canShed() {
		t.sheddingEvidence = evidence
	}
}

func (r Round) canShed() bool { return r.Survey.clusterMap.HasLevel(clustermap.Level4) }

// judgeLateProbes updates t.slowNode with evidence, which may be "". A demotion adds work to the other nodes. So it needs
// lasting evidence while those are saturated and the node only shares their lack of processor time, or while many of a large cluster are slow.
func (t *tracker) judgeLateProbes(id clustermap.NodeID, evidence string, round Round, others verdictCounts) {
	survey, verdict := round.Survey, &t.slowNode
	isSevere := evidence != "" && survey.describeLateProbes(id, severeLimits) != ""
	isDoubtful := survey.isSaturated && (evidence == "" || survey.measurements[id-1].isPausing())
	isLasting := t.lateTime >= maxLateTime || t.lateTime >= lastingTime && !round.canShed()
	var minAccusedTime time.Duration
	switch {
	case isLasting, isSevere && others.isException(true):
	case isDoubtful, !others.isException(false) && survey.clusterMap.IsLarge():
		minAccusedTime = sched.Forever
	case !others.isException(false):
		minAccusedTime = uninterruptedTime
	case survey.isSaturated:
		minAccusedTime = measurementDelay
	}
	isNew := verdict.evidence == ""
	verdict.update(evidence, round.Elapsed, minAccusedTime, &t.SlowCount)
	verdict.isProvisional = (isNew && !isLasting || verdict.isProvisional) && verdict.evidence != "" && !isSevere && verdict.accusedTime < lastingTime
	if verdict.isProvisional && (isDoubtful || survey.isBusy(id) && verdict.accusedTime <= loadReportTime) {
		verdict.evidence, verdict.isProvisional = "", false
		t.SlowCount--
	}
}
