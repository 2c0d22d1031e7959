package jobs

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
)

// Three of the five chunks are on lost nodes, and the last checkpoint may name the segment.
func TestBrokenSegmentWithoutTilesIsNotUnreadableData(t *testing.T) {
	nodes := newRackNodes(5, 1)
	for index := range nodes {
		if nodes[index].State = clustermap.NodeUp; index < 3 {
			nodes[index].State = clustermap.NodeLost
		}
	}
	jobs, fake := newReportingSet(t, nodes)
	for liveBytes, expected := range []int{0, -1} {
		broken, report := &state.Segment{}, Report{IsFullyRedundant: true, SurvivableFailures: 2, VerifiedChunkMargin: new(2)}
		broken.Layout, broken.LiveBytes, broken.VacatedIndex = newPlacedLayout(2, 1, 2, 3, 4, 5), liveBytes, 1
		report.Placement = &PlacementReport{FutureStopMargin: new(2), FutureRackMargin: new(2)}
		jobs.addOtherSegment(&report, broken, &fake.clusterMap, NewPlacementAnalyzer(nodes, nil))
		if report.SurvivableFailures != expected || report.IsFullyRedundant {
			t.Errorf("with %d live bytes, SurvivableFailures is %d and IsFullyRedundant %v, expected %d and false",
				liveBytes, report.SurvivableFailures, report.IsFullyRedundant, expected)
		}
	}
}
