package status

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

func TestSpaceThatTakesNoChunkIsNotFree(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*clustermap.Node, *DeviceInfo)
		expected string
	}{
		"drained node":  {func(node *clustermap.Node, _ *DeviceInfo) { node.IsDraining = true }, "90.0% full"},
		"draining node": {func(node *clustermap.Node, info *DeviceInfo) { node.IsDraining, info.UsedBytes = true, 25 }, "95.0% full"},
		"drained disk":  {func(_ *clustermap.Node, info *DeviceInfo) { info.DrainingChunkCount = new(0) }, "90.0% full"},
		"lost node":     {func(node *clustermap.Node, info *DeviceInfo) { node.State, info.UsedBytes = clustermap.NodeLost, 25 }, "90.0% full"},
	} {
		current, reports := buildHealthyCluster()
		for _, report := range reports {
			report.DeviceInfos = append(report.DeviceInfos, DeviceInfo{SizeBytes: 100, UsedBytes: 90})
		}
		reports[5].DeviceInfos[1].UsedBytes = 0
		test.change(&current.Nodes[5], &reports[5].DeviceInfos[1])
		warnings := strings.Join(newView(current, testMapVersion, reports).summarize(nil, time.Time{}).Warnings, "; ")
		if !strings.Contains(warnings, test.expected) {
			t.Errorf("%s: the warnings are %q, expected %q", name, warnings, test.expected)
		}
	}
}
