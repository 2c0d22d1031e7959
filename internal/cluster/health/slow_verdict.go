package health

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// deviceConfirmationTime exceeds one stall of a device, which can delay many concurrent operations.
	deviceConfirmationTime = 2 * time.Second
	// evidenceUpdateTime is when the first evidence is replaced, which may predate the slow node's own measurements.
	evidenceUpdateTime = 5 * time.Second
	// busyLingerTime is how long the late probes of a busy node remain in the observations.
	busyLingerTime = suspicionTime + 3*time.Second
	// lastingTime exceeds the time for which the late probes of a shortage of a few seconds remain in the observations.
	lastingTime = 12 * time.Second
	// measurementDelay is the time in which a node's own measurements follow its peers' observations.
	measurementDelay = time.Second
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
	case v.accusedTime >= evidenceUpdateTime && v.accusedTime-elapsed < evidenceUpdateTime:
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

// planSlowNodes adds the verdicts on slow nodes and disks to planned. They never change a node's state, so its data
// keeps counting.
func (j *Judge) planSlowNodes(planned []clustermap.Node, round Round) {
	upCount, slowCount := 0, 0
	for index := range planned {
		if planned[index].State == clustermap.NodeUp {
			upCount++
			if j.trackers[index].hasSlowVerdict() {
				slowCount++
			}
		}
	}
	for index := range planned {
		node, tracked := &planned[index], &j.trackers[index]
		hadVerdict := tracked.hasSlowVerdict()
		mayStart := node.State == clustermap.NodeUp && !round.IsInMinority && slowCount < max(1, upCount/slowShareDivisor)
		if tracked.observeSpeed(node.ID, round, hadVerdict || mayStart); tracked.hasSlowVerdict() && !hadVerdict {
			slowCount++
		}
		switch node.SlowDisk = ""; {
		case node.IsDemoted() || node.State == clustermap.NodeLost:
		case tracked.slowNode.evidence != "":
			node.Demotion = clustermap.Demotion{Fault: clustermap.FaultSlow, Evidence: tracked.slowNode.evidence}
		default:
			node.SlowDisk = tracked.slowDisk.evidence
		}
	}
}

// observeSpeed ignores all evidence unless mayBeSlow.
func (t *tracker) observeSpeed(id clustermap.NodeID, round Round, mayBeSlow bool) {
	survey := round.Survey
	if t.busyTimeLeft = max(t.busyTimeLeft-round.Elapsed, 0); survey.isBusy(id) {
		t.busyTimeLeft = busyLingerTime
	}
	var lateProbes, slowSSD, slowDisk string
	if mayBeSlow {
		slowDisk = survey.describeSlowDisk(id, t.slowDisk.getLimits())
	}
	if mayBeSlow && (t.busyTimeLeft == 0 || t.slowNode.evidence != "") {
		lateProbes, slowSSD = survey.describeLateProbes(id, t.slowNode.getLimits()), survey.describeSlowSSD(id, t.slowNode.getLimits())
	}
	if lateProbes != "" || slowSSD == "" {
		t.judgeLateProbes(id, lateProbes, round)
	} else {
		t.slowNode.update(slowSSD, round.Elapsed, deviceConfirmationTime, &t.SlowCount)
	}
	t.slowDisk.update(slowDisk, round.Elapsed, deviceConfirmationTime, &t.SlowDiskCount)
}

// judgeLateProbes updates t.slowNode with evidence, which may be "". A demotion adds work to the other nodes. While
// those are saturated, a node that only shares their lack of processor time needs lasting or severe evidence.
func (t *tracker) judgeLateProbes(id clustermap.NodeID, evidence string, round Round) {
	survey, verdict := round.Survey, &t.slowNode
	isSevere := evidence != "" && survey.describeLateProbes(id, severeLimits) != ""
	isDoubtful := survey.isSaturated && (evidence == "" || survey.measurements[id-1].isPausing())
	var minAccusedTime time.Duration
	switch {
	case isSevere:
	case isDoubtful:
		minAccusedTime = lastingTime
	case survey.isSaturated:
		minAccusedTime = measurementDelay
	}
	isNew := verdict.evidence == ""
	verdict.update(evidence, round.Elapsed, minAccusedTime, &t.SlowCount)
	verdict.isProvisional = (isNew || verdict.isProvisional) && verdict.evidence != "" && !isSevere && verdict.accusedTime < lastingTime
	if verdict.isProvisional && isDoubtful {
		verdict.evidence, verdict.isProvisional = "", false
		t.SlowCount--
	}
}
