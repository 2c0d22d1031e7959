package jobs

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/segment"
)

func TestRetentionKeepsEverySegmentThatARecoveryMayUse(t *testing.T) {
	for name, tested := range map[string]struct {
		segment       state.Segment
		otherRecovery clustermap.Recovery
		mayFree       bool
	}{
		"deleted":                        {mayFree: true},
		"live":                           {segment: state.Segment{LiveBytes: 1}},
		"referenced by a child":          {segment: state.Segment{References: make([]state.SegmentReference, 1)}},
		"compacted without a checkpoint": {segment: state.Segment{VacatedIndex: 1}},
		"unreported recovery of shard 2": {otherRecovery: clustermap.Recovery{Generation: 1}},
		"reported recovery of shard 2":   {otherRecovery: clustermap.Recovery{Generation: 1, IsReported: true}, mayFree: true},
	} {
		jobs, fake := newReportingSet(t, nil)
		fake.clusterMap.Shards = []clustermap.Shard{{ID: 1}, {ID: 2, Recovery: tested.otherRecovery}}
		tested.segment.Layout = &segment.Layout{}
		if mayFree := jobs.retention.mayFreeSegment(&tested.segment, &fake.clusterMap); mayFree != tested.mayFree {
			t.Errorf("%s: mayFreeSegment returned %t, expected %t", name, mayFree, tested.mayFree)
		}
	}
}
