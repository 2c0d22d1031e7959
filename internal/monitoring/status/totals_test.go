package status

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/device"
)

func TestPartialTotalsAreNotShown(t *testing.T) {
	type reports = []*NodeReport
	for name, test := range map[string]struct {
		change   func(*clustermap.Map, reports)
		expected KnownTotals
	}{
		"healthy":                          {func(*clustermap.Map, reports) {}, KnownTotals{true, true, true}},
		"parent with given tiles":          {func(_ *clustermap.Map, r reports) { r[1].Shards[0].IsHandingOff = true }, KnownTotals{true, false, true}},
		"map from before a split":          {func(_ *clustermap.Map, r reports) { r[1].Shards[0].Range = &tile.Range{End: "a"} }, KnownTotals{false, false, true}},
		"shard without a leader":           {func(m *clustermap.Map, _ reports) { m.Shards = append(m.Shards, clustermap.Shard{ID: 2}) }, KnownTotals{false, false, true}},
		"unresponsive node and no records": {func(_ *clustermap.Map, r reports) { r[5] = nil }, KnownTotals{true, true, false}},
	} {
		current, nodeReports := buildHealthyCluster()
		nodeReports[1].Shards[0].TileCount = 4321
		test.change(current, nodeReports)
		summary := newView(current, testMapVersion, nodeReports).summarize(nil, time.Time{})
		var text strings.Builder
		var fields map[string]any
		encoded, err := json.Marshal(summary)
		if err != nil || json.Unmarshal(encoded, &fields) != nil || summary.PrintSummary(&text) != nil {
			t.Fatalf("%s: cannot print the status %s: %v", name, encoded, err)
		}
		for field, isKnown := range map[string]bool{
			"tile_count": test.expected.HasTileTotals, "logical_bytes_written": test.expected.HasLogicalTotals,
			"ssd_bytes_written": test.expected.HasDeviceTotals, "capacity_amplification": test.expected.HasAmplification(),
		} {
			if value, exists := fields[field]; !exists || (value != nil) != isKnown {
				t.Errorf("%s: %s is %v, expected a value: %v", name, field, value, isKnown)
			}
		}
		if strings.Contains(text.String(), "4,321") != test.expected.HasTileTotals || strings.Contains(text.String(), "1.50x") != test.expected.HasAmplification() {
			t.Errorf("%s: expected only the totals %+v in:\n%s", name, test.expected, &text)
		}
	}
}

func TestUnknownFieldsAreFieldsOfTheStatus(t *testing.T) {
	encoded, err := json.Marshal(Status{KnownTotals: KnownTotals{true, true, true}})
	for _, name := range (KnownTotals{}).listUnknownFields() {
		if err != nil || !strings.Contains(string(encoded), `"`+name+`":`) {
			t.Errorf("the status has no field %s: %s, %v", name, encoded, err)
		}
	}
}

func TestReadsWearOnlyCapacityDisks(t *testing.T) {
	current, reports := buildHealthyCluster()
	reports[0].DeviceInfos = []DeviceInfo{{EnduranceBytes: 11000}, {EnduranceBytes: 9000}}
	reports[0].Devices[0].Read[device.CauseRead], reports[0].Devices[1].Read[device.CauseRead] = 5000, 2250
	joinedAt := time.Unix(1e9, 0)
	records := []control.CounterRecord{control.CounterRecord{}.Merge(reports[0].NodeCounters, joinedAt)}
	summary := newView(current, testMapVersion, reports).summarize(records, joinedAt.Add(24*time.Hour))
	if drives := summary.Nodes[0].Devices; drives[0].ProjectedLifeDays != 10 || drives[1].ProjectedLifeDays != 2 {
		t.Errorf("the projected lives are %v and %v days, expected 10 and 2", drives[0].ProjectedLifeDays, drives[1].ProjectedLifeDays)
	}
	var output strings.Builder
	if err := summary.PrintWear(&output); err != nil || !strings.Contains(output.String(), "33.3%") {
		t.Errorf("the output lacks 33.3%%, with error %v:\n%s", err, &output)
	}
}

func TestCapacityAmplificationExcludesOnlyRepair(t *testing.T) {
	current := Status{LogicalBytesSealed: 100}
	current.HasLogicalTotals, current.HasDeviceTotals = true, true
	current.CapacityBytesWritten = map[string]int64{"seal": 125, "rebalance": 100, "repair": 1000}
	if current.computeAmplification(); current.CapacityAmplification != 2.25 {
		t.Fatalf("amplification is %v, expected 2.25", current.CapacityAmplification)
	}
}

func TestEverySumOverShardsCanBeUnknown(t *testing.T) {
	var report shard.Report
	for _, field := range reflect.ValueOf(&report).Elem().Fields() {
		if field.CanInt() && field.CanSet() {
			field.SetInt(7)
		}
	}
	summary := &Status{}
	before, errBefore := json.Marshal(summary)
	summary.addReport(leaderReport{Report: &report})
	after, errAfter := json.Marshal(summary)
	if errBefore != nil || errAfter != nil || !bytes.Equal(before, after) {
		t.Errorf("one shard's report has changed the status without totals\n%s\nto\n%s\nwith the errors %v and %v", before, after, errBefore, errAfter)
	}
}
