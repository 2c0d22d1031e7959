package status

import (
	"math"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// buildFilledStatus returns 8 nodes of 1 TB each.
func buildFilledStatus(fillPercent int64) *Status {
	const sizeBytes = 1e12
	current := &Status{CountersTime: time.Unix(1e9, 0), StoredBytes: 8 * sizeBytes / 100 * fillPercent, KnownTotals: KnownTotals{HasTileTotals: true}}
	for id := range clustermap.NodeID(8) {
		member := clustermap.Node{ID: id + 1, State: clustermap.NodeUp, CapacityBytes: sizeBytes, FillPercent: int(fillPercent)}
		disk := Device{Kind: DeviceCapacity, DeviceInfo: DeviceInfo{SizeBytes: sizeBytes, UsedBytes: sizeBytes / 100 * fillPercent}}
		current.Nodes = append(current.Nodes, Node{Node: member, IsReachable: true, Devices: []Device{{Kind: DeviceSSD}, disk}})
	}
	return current
}

func TestForecastUsesTheOldestSample(t *testing.T) {
	forecast := func(samples ...*NodeReport) *Status {
		current := buildFilledStatus(50)
		current.Nodes[0].IsReachable, current.Nodes[0].Devices = false, nil
		current.addForecast(samples)
		return current
	}
	newReport := func(age time.Duration, fillPercent int64) *NodeReport {
		return &NodeReport{OldestUsage: &UsageSample{time.Unix(1e9, 0).Add(-age), buildFilledStatus(fillPercent).StoredBytes}}
	}
	growing := forecast(nil, newReport(time.Hour, 0), newReport(48*time.Hour, 40))
	if expected := float64(chunkstore.FullPercent-50) / 5; math.Abs(*growing.Forecast.DaysUntilFull-expected) > 0.01 || len(growing.Warnings) != 1 {
		t.Errorf("the forecast is %v days with the warnings %q, expected %v days and one", *growing.Forecast.DaysUntilFull, growing.Warnings, expected)
	}
	if burst := forecast(newReport(time.Hour, 0)); burst.Forecast.DaysUntilFull == nil || len(burst.Warnings) > 0 {
		t.Errorf("an hour's growth gives %+v with the warnings %q, expected a forecast without a warning", burst.Forecast, burst.Warnings)
	}
	for expected, current := range map[string]*Status{"not filling": forecast(newReport(time.Hour, 60)), "unknown": forecast(newReport(time.Second, 0))} {
		if actual := current.Forecast.FormatTimeUntilFull(); actual != expected {
			t.Errorf("the time until full is %q, expected %q", actual, expected)
		}
	}
}

func TestDrainThatOverfillsTheOtherNodesIsNamed(t *testing.T) {
	if err := buildFilledStatus(70).CheckDrainSpace(1); err != nil {
		t.Errorf("a drain to 80%% returned %v", err)
	}
	for fillPercent, expected := range map[int64]string{77: "88.0% full, and compaction", 91: "104.0% full, so they would refuse puts"} {
		if err := buildFilledStatus(fillPercent).CheckDrainSpace(1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("a drain at %d%% returned %v, expected %q", fillPercent, err, expected)
		}
	}
}

func TestEachPhaseOfADrainHasANextStep(t *testing.T) {
	for expected, current := range map[string]*Status{"Keep node 1 running": buildFilledStatus(50), "have no space": buildFilledStatus(91), "node remove": buildFilledStatus(0)} {
		current.Nodes[0].IsDraining, current.Nodes[0].IsDrained = true, current.StoredBytes == 0
		if steps := strings.Join(current.ListNextSteps(), "\n"); !strings.Contains(steps, expected) {
			t.Errorf("the next steps are %q, expected %q", steps, expected)
		}
	}
}
