package health

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// confirmationTime exceeds the time in which the observers of a restarted node report their next probe.
	confirmationTime = 3 * time.Second
	// evidenceLifetime ends the verdict on a node that no peer probes, as after their rollback to an earlier release.
	evidenceLifetime = time.Minute
	// The backoff starts at minBackoff, and doubles with each further outage, up to the repair delay at most.
	minBackoff = 10 * time.Second
	maxBackoff = 10 * time.Minute
	// A History ends after historyFactor times its downtime without a fault, but at least after minHistoryTime.
	minHistoryTime = time.Minute
	historyFactor  = 4
	// maxFailedCount is the number of failed nodes that all data survives.
	maxFailedCount = clustermap.VoterCount - clustermap.QuorumSize
)

// History is the recent faults of a node. The map stores it for the next control leader.
type History struct {
	OutageCount int `json:"outage_count,omitempty"`
	// Downtime is the total duration of the outages, up to the repair delay.
	Downtime time.Duration `json:"downtime,omitempty"`
	// SlowCount and SlowDiskCount are the numbers of recent verdicts that the node is slow, and that a capacity disk is.
	SlowCount     int `json:"slow_count,omitempty"`
	SlowDiskCount int `json:"slow_disk_count,omitempty"`
}

func (h History) getBackoff(settings clustermap.Settings) time.Duration {
	return min(computeBackoff(h.OutageCount-minFlapCount), settings.RepairDelay)
}

func computeBackoff(doublingCount int) time.Duration {
	const maxDoublingCount = 16
	return min(minBackoff<<min(max(doublingCount, 0), maxDoublingCount), maxBackoff)
}

// Judge turns a series of surveys into verdicts. Its zero value is that of a new control leader.
type Judge struct {
	// trackers has the node with ID n at index n-1.
	trackers []tracker
}

// tracker is the Judge's state of one incarnation of a node.
type tracker struct {
	History
	incarnation uint64
	// demotion is never clustermap.FaultSlow, which slowNode decides.
	demotion           clustermap.Demotion
	slowNode, slowDisk slowVerdict
	// lateTime grows while the node's probes are late, and decays otherwise. sheddingEvidence lasts until it is 0.
	lateTime         time.Duration
	sheddingEvidence string
	// busyTimeLeft is for how much longer the node's load explains its latency.
	busyTimeLeft time.Duration
	// isFaulty means that the node was unresponsive, unreachable or failing probes in the last round.
	isFaulty bool
	// These are for how long the node has been continuously found unreachable, without an observer, and without a fault.
	accusedTime, unobservedTime, workingTime time.Duration
}

// Round is the input of Judge.PlanNodes.
type Round struct {
	// Survey is of the current map, with measurements.
	Survey Survey
	// Elapsed is the time for which the leader has been observing since the last round.
	Elapsed time.Duration
	// IsInMinority means that the leader hears from under half of the nodes, so the fault may be its own.
	IsInMinority bool
	// GetStoredHistory returns the History that the current map has for a node.
	GetStoredHistory func(clustermap.NodeID) History
}

// PlanNodes adds its verdicts to planned, which is the nodes of the current map in the states that follow from their
// own heartbeats.
func (j *Judge) PlanNodes(planned []clustermap.Node, round Round) {
	current := round.Survey.clusterMap
	for _, node := range current.Nodes[len(j.trackers):] {
		j.trackers = append(j.trackers, restoreTracker(node, round.GetStoredHistory(node.ID)))
	}
	isComparable := !round.IsInMinority && round.Survey.isClusterStable()
	flapCount := minFlapCount * (1 + j.getMedianOutageCount(planned))
	for index := range planned {
		node, tracked := &planned[index], &j.trackers[index]
		if node.State == clustermap.NodeRemoved || node.Incarnation != tracked.incarnation {
			*tracked = tracker{incarnation: node.Incarnation}
		}
		if node.State != clustermap.NodeRemoved {
			tracked.observeNode(node, round, isComparable, flapCount)
		}
		node.Demotion = tracked.demotion
		if node.State == clustermap.NodeUp && node.Demotion.Fault == clustermap.FaultUnreachable {
			node.State = clustermap.NodeDown
		}
	}
	for index := range planned {
		if j.trackers[index].isLost(planned, &current.Nodes[index], round) {
			planned[index].State = clustermap.NodeLost
		}
	}
	j.planSlowNodes(planned, round)
}

// restoreTracker returns the state that the previous control leader has left in the map.
func restoreTracker(node clustermap.Node, history History) tracker {
	restored := tracker{History: history, incarnation: node.Incarnation, slowDisk: slowVerdict{evidence: node.SlowDisk}}
	if restored.sheddingEvidence = node.SheddingEvidence; node.SheddingEvidence != "" {
		restored.lateTime = lastingTime
	}
	if node.IsSlow() {
		restored.slowNode.evidence, node.Demotion = node.Demotion.Evidence, clustermap.Demotion{}
	}
	restored.demotion, restored.isFaulty = node.Demotion, !node.IsInNormalService()
	return restored
}

// GetHistory returns the History of a node of the last round.
func (j *Judge) GetHistory(id clustermap.NodeID) History { return j.trackers[id-1].History }

func (j *Judge) getMedianOutageCount(nodes []clustermap.Node) int {
	counts := make([]int, 1, 1+len(nodes))
	for index := range nodes {
		if nodes[index].State != clustermap.NodeRemoved {
			counts = append(counts, j.trackers[index].OutageCount)
		}
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// observeNode updates the verdict and the history. An outage counts toward flapCount only if isComparable, which
// means that the other nodes work.
func (t *tracker) observeNode(node *clustermap.Node, round Round, isComparable bool, flapCount int) {
	settings, wasFaulty, wasDemoted := round.Survey.clusterMap.Settings, t.isFaulty, t.demotion.Fault != ""
	isAccused := t.updateVerdict(node, round, flapCount)
	t.isFaulty = isAccused || node.State != clustermap.NodeUp || t.demotion.Fault == clustermap.FaultUnreachable
	addElapsed(&t.workingTime, !t.isFaulty, round.Elapsed)
	// The probes of a demoted node also show the outages that are counted already.
	isCounted := wasFaulty || wasDemoted && isAccused && t.demotion.Fault == clustermap.FaultFlapping
	if t.isFaulty && !isCounted && isComparable && node.HoldTime == 0 {
		if t.OutageCount++; t.OutageCount >= flapCount && t.demotion.Fault == "" {
			t.demotion = t.describeOutages()
		}
	}
	if t.isFaulty && !round.IsInMinority && node.HoldTime == 0 {
		t.Downtime = min(t.Downtime+round.Elapsed, settings.RepairDelay)
	}
	if backoff := t.getBackoff(settings); !t.isFaulty && t.workingTime >= backoff {
		t.demotion = clustermap.Demotion{}
		if t.workingTime-backoff >= max(minHistoryTime, historyFactor*t.Downtime) {
			t.OutageCount, t.Downtime = 0, 0
		}
	}
}

// updateVerdict applies the survey, and reports whether the peers accuse the node although it sends heartbeats.
func (t *tracker) updateVerdict(node *clustermap.Node, round Round, flapCount int) (isAccused bool) {
	found := round.Survey.FindFault(node.ID)
	isAccused = found.Fault != "" && node.State == clustermap.NodeUp && !round.IsInMinority
	addElapsed(&t.accusedTime, isAccused && found.Fault == clustermap.FaultUnreachable, round.Elapsed)
	addElapsed(&t.unobservedTime, !round.Survey.IsObserved(node.ID), round.Elapsed)
	isAccused = isAccused && (found.Fault != clustermap.FaultUnreachable || t.accusedTime >= confirmationTime)
	switch {
	case t.demotion.Fault != clustermap.FaultUnreachable:
		if isAccused && t.demotion.Fault != found.Fault {
			t.demotion = found
		}
	case t.unobservedTime < evidenceLifetime && round.Survey.Confirm(node.ID) != nil:
		// The lack of accusers is no evidence that the node works.
	case t.OutageCount >= flapCount:
		t.demotion = t.describeOutages()
	default:
		t.demotion = clustermap.Demotion{}
	}
	return isAccused
}

// addElapsed extends total while condition holds, and otherwise resets it.
func addElapsed(total *time.Duration, condition bool, elapsed time.Duration) {
	if *total += elapsed; !condition {
		*total = 0
	}
}

func (t *tracker) describeOutages() clustermap.Demotion {
	evidence := fmt.Sprintf("it has failed at least %d times in short succession, while the other nodes worked", t.OutageCount)
	return clustermap.Demotion{Fault: clustermap.FaultFlapping, Evidence: evidence}
}

// isLost reports whether the data of a demoted node is rebuilt. previous is the node in the current map.
func (t *tracker) isLost(planned []clustermap.Node, previous *clustermap.Node, round Round) bool {
	node, wasLost := &planned[previous.ID-1], previous.State == clustermap.NodeLost
	switch {
	case !node.IsDemoted():
		return false
	case node.State == clustermap.NodeUp && !canDoWithout(planned, node.ID):
		return false // It works at present, and its chunks and its votes may be needed.
	case wasLost:
		return true
	}
	isOverdue := t.Downtime >= round.Survey.clusterMap.Settings.RepairDelay
	return t.isFaulty && isOverdue && node.HoldTime == 0 && !round.IsInMinority
}

// canDoWithout reports whether all data is readable, and stripes can be sealed, without the node with id.
func canDoWithout(nodes []clustermap.Node, id clustermap.NodeID) bool {
	failedCount, storageCount := 0, 0
	for index := range nodes {
		switch node := &nodes[index]; {
		case node.State == clustermap.NodeRemoved:
		case node.ID == id || node.State != clustermap.NodeUp:
			failedCount++
		case node.CanStoreChunks():
			storageCount++
		}
	}
	return failedCount <= maxFailedCount && storageCount >= clustermap.VoterCount
}
