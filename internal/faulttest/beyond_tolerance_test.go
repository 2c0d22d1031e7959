package faulttest

import (
	"slices"
	"testing"

	"stripeseal/internal/localcluster/clustertest"
)

// Every node is a voter of every shard, so three failures stop all requests.
func TestRequestsFailInTimeBeyondTolerance(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, GetClusterOptions(t.TempDir(), 5))
	faultNames := []string{"kill_three_or_more", "pause_three"}
	report, err := RunFaults(t.Context(), cluster, faultNames, Options{RecordDirectory: t.TempDir(), Seed: 1, Progress: t.Output()})
	checkReport(t, report, err)
	for _, name := range faultNames {
		if stall := slices.Max(report.summariesByName[name].stalls); stall > maxTimeToError {
			t.Errorf("a request took %v during %s, expected at most %v", stall, name, maxTimeToError)
		}
	}
	if report.summariesByName["kill_three_or_more"].errorCount == 0 {
		t.Error("no request failed during kill_three_or_more")
	}
}
