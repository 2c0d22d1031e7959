package health

import (
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/cluster/clustermap"
)

// minAccuserCount keeps a single node or link from demoting another node.
const minAccuserCount = 2

// Survey is the observations of all nodes at one time.
type Survey struct {
	clusterMap *clustermap.Map
	// reports has the observations of the node with ID n at index n-1, in the order of their observers.
	reports [][]report
	// measurements is indexed like reports, and median has the median of each field. WithMeasurements sets them.
	measurements []Measurements
	median       Measurements
	// isSaturated means that more nodes lack processor time than may be demoted, so the others cannot take over their work.
	isSaturated bool
}

// report is one Observation, with all others of its observer.
type report struct {
	Observation
	observer     clustermap.NodeID
	observations []Observation
}

// NewSurvey calls getObservations for each node that is up. That returns nil if the node has sent no current ones.
func NewSurvey(clusterMap *clustermap.Map, getObservations func(observer clustermap.NodeID) []Observation) Survey {
	survey := Survey{clusterMap: clusterMap, reports: make([][]report, len(clusterMap.Nodes))}
	for index := range clusterMap.Nodes {
		observer := &clusterMap.Nodes[index]
		if observer.State != clustermap.NodeUp {
			continue
		}
		observations := getObservations(observer.ID)
		for _, observation := range observations {
			if id := observation.Node; clusterMap.GetNode(id) != nil {
				survey.reports[id-1] = append(survey.reports[id-1], report{observation, observer.ID, observations})
			}
		}
	}
	return survey
}

// isCredible reports whether the observer has had no failure, in the probes of mask, with at least half of its other
// peers in normal service. Otherwise the fault may be its own, or that of the whole cluster.
func (s Survey) isCredible(accusation report, mask uint32) bool {
	balance, comparedCount := 0, 0
	for _, other := range accusation.observations {
		if other.Node == accusation.Node || !s.clusterMap.GetNode(other.Node).IsInNormalService() {
			continue
		}
		if comparedCount++; other.Failures&mask == 0 {
			balance++
		} else {
			balance--
		}
	}
	return comparedCount > 0 && balance >= 0
}

// FindFault returns the fault of which most observers credibly accuse the node with id, or the zero value.
func (s Survey) FindFault(id clustermap.NodeID) clustermap.Demotion {
	if accusers := s.describeAccusers(id, Observation.isFailing, recentMask); accusers != "" {
		return clustermap.Demotion{Fault: clustermap.FaultUnreachable, Evidence: "every probe fails from " + accusers}
	}
	if accusers := s.describeAccusers(id, Observation.isFlapping, windowMask); accusers != "" {
		return clustermap.Demotion{Fault: clustermap.FaultFlapping, Evidence: "probes fail repeatedly from " + accusers}
	}
	return clustermap.Demotion{}
}

// describeAccusers returns "" unless over half of the node's observers accuse it, and are credible by mask.
func (s Survey) describeAccusers(id clustermap.NodeID, isAccusation func(Observation) bool, mask uint32) string {
	var accusations []report
	reports := s.reports[id-1]
	for _, received := range reports {
		if isAccusation(received.Observation) && s.isCredible(received, mask) {
			accusations = append(accusations, received)
		}
	}
	if !isMajority(len(accusations), len(reports)) {
		return ""
	}
	return describeObservers(accusations, len(reports))
}

func isMajority(accuserCount, observerCount int) bool {
	return accuserCount >= minAccuserCount && 2*accuserCount > observerCount
}

func describeObservers(failed []report, observerCount int) string {
	ids := make([]string, len(failed))
	for index, received := range failed {
		ids[index] = fmt.Sprint(received.observer)
	}
	return fmt.Sprintf("%d of its %d peers (IDs %s): %s", len(ids), observerCount, strings.Join(ids, ", "), failed[0].Error)
}

// DescribeFailingLinks names the observers whose probes of the node with id all fail, whoever is at fault, or returns
// "". isWidespread means that they are at least half of its observers, as on both sides of a cut through the cluster.
func (s Survey) DescribeFailingLinks(id clustermap.NodeID) (description string, isWidespread bool) {
	reports := s.reports[id-1]
	failing := slices.DeleteFunc(slices.Clone(reports), func(received report) bool { return !received.isFailing() })
	if len(failing) == 0 {
		return "", false
	}
	return describeObservers(failing, len(reports)), len(failing) >= minAccuserCount && 2*len(failing) >= len(reports)
}

// IsObserved reports whether any peer has probed the node with id.
func (s Survey) IsObserved(id clustermap.NodeID) bool { return len(s.reports[id-1]) > 0 }

// Confirm returns nil if over half of the observers of the node with id succeeded in their latest probe.
func (s Survey) Confirm(id clustermap.NodeID) error {
	successCount, cause, reports := 0, "no peer has probed it", s.reports[id-1]
	for _, received := range reports {
		if received.Failures&lastProbeMask == 0 {
			successCount++
		} else {
			cause = received.Error
		}
	}
	if 2*successCount <= len(reports) {
		return fmt.Errorf("only %d of %d peers can fetch from node %d: %s", successCount, len(reports), id, cause)
	}
	return nil
}

// isClusterStable reports whether over half of the members are in normal service, and have passed all recent probes
// of most of their observers. A node without observers has passed none.
func (s Survey) isClusterStable() bool {
	memberCount, stableCount := 0, 0
	for index, reports := range s.reports {
		node, failedCount := &s.clusterMap.Nodes[index], 0
		if !node.IsMember() {
			continue
		}
		for _, received := range reports {
			if received.Failures&recentMask != 0 {
				failedCount++
			}
		}
		if memberCount++; node.IsInNormalService() && 2*failedCount < len(reports) {
			stableCount++
		}
	}
	return 2*stableCount > memberCount
}
