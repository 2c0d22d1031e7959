package status

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/device"
)

// The disk uses a quarter of its rating in the last day.
func TestLifeOfADiskDoesNotDependOnTheAgeOfItsNode(t *testing.T) {
	const day = 24 * time.Hour
	joinedAt := time.Unix(0, 0)
	current, reports := buildHealthyCluster()
	reports[0].DeviceInfos = append(reports[0].DeviceInfos, DeviceInfo{EnduranceBytes: 3000})
	newCounters := func(deviceCount int) control.NodeCounters {
		return control.NodeCounters{Node: 1, Incarnation: 1, Devices: make([]device.Counters, deviceCount)}
	}
	for name, record := range map[string]control.CounterRecord{
		"added later":                  control.CounterRecord{}.Merge(newCounters(1), joinedAt),
		"record of an earlier release": {NodeCounters: newCounters(2), Since: joinedAt},
	} {
		records := []control.CounterRecord{record.Merge(newCounters(2), joinedAt.Add(15*day))}
		summary := newView(current, testMapVersion, reports).summarize(records, joinedAt.Add(16*day))
		if days := summary.Nodes[0].Devices[1].ProjectedLifeDays; days != 3 {
			t.Errorf("%s: the projected life is %v days, expected 3", name, days)
		}
	}
}
