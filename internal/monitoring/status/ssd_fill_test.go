package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

func TestFullSSDCountsAsAFailure(t *testing.T) {
	type ids = []clustermap.NodeID
	for _, test := range []struct {
		fill                           SSDFill
		stopped                        ids
		expectedCount, expectedMargin  int
		expectedWarning, expectedError string
	}{
		{SSDNearlyFull, ids{3, 4}, 2, 0, "nearly full on node 3", "<nil>"},
		{SSDFull, ids{4}, 1, 0, "is full on node 3", "<nil>"},
		{SSDFull, ids{4, 5}, 1, 0, "is full on node 3", "counts as a failure"},
		{SSDFull, ids{3}, 1, 0, "is full on node 3", "too full for its next start"},
	} {
		current, reports := buildRackCluster()
		reports[2].SSDFill = test.fill
		observed := newView(current, testMapVersion, reports)
		summary := observed.summarize(nil, time.Time{})
		if summary.Health != HealthOK || summary.SurvivableFailures != test.expectedCount || summary.SurvivesRackLoss != (test.fill != SSDFull) ||
			!strings.Contains(strings.Join(summary.Warnings, ""), test.expectedWarning) {
			t.Errorf("%+v: health %s, %d survivable failures, SurvivesRackLoss %v, warnings %q", test, summary.Health, summary.SurvivableFailures, summary.SurvivesRackLoss, summary.Warnings)
		}
		if margin, err := observed.checkStop(summary, test.stopped); margin != test.expectedMargin || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: checkStop returned %d and %v", test, margin, err)
		}
	}
}

func TestRefusalOfWritesNamesAFullSSD(t *testing.T) {
	for _, refusal := range []string{"", "capacity disks are full"} {
		for _, fill := range []SSDFill{SSDNearlyFull, SSDFull} {
			current, reports := buildRackCluster()
			reports[2].SSDFill, reports[1].Refusal = fill, refusal
			reports[1].Shards[0].IsFull, reports[1].Shards[0].IsFullyRedundant = refusal == "", false
			observed := newView(current, testMapVersion, reports)
			_, err := observed.checkStop(observed.summarize(nil, time.Time{}), []clustermap.NodeID{4})
			if err == nil || strings.Contains(err.Error(), "the SSD is full on node 3") != (fill == SSDFull) {
				t.Errorf("with the SSD fill %s and the refusal %q, checkStop returned %v", fill, refusal, err)
			}
		}
	}
}
