package status

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/shard"
)

func TestCheckStopCountsOnlyNodesWithSpace(t *testing.T) {
	for _, test := range []struct {
		fillPercent      int
		isFileSystemFull bool
		stopped          clustermap.NodeID
		expected         error
	}{{80, false, 4, nil}, {88, false, 4, ErrCannotSeal}, {95, false, 4, ErrCannotSeal}, {3, true, 4, ErrCannotSeal}, {3, true, 3, nil}} {
		current, reports := buildHealthyCluster()
		current.Nodes[2].FillPercent, current.Nodes[2].IsFileSystemFull = test.fillPercent, test.isFileSystemFull
		reports[1].Shards[0].Placement = &shard.PlacementReport{FutureStopMargin: new(0)}
		observed := newView(current, testMapVersion, reports)
		summary := observed.summarize(nil, time.Time{})
		if _, err := observed.checkStop(summary, []clustermap.NodeID{test.stopped}); !errors.Is(err, test.expected) {
			t.Errorf("%+v: checkStop returned %v", test, err)
		}
		if strings.Contains(strings.Join(summary.Warnings, ""), "capacity disks are full on node 3") != test.isFileSystemFull {
			t.Errorf("%+v: the warnings are %q", test, summary.Warnings)
		}
	}
}
