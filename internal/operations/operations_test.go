package operations

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/status"
)

func newTestSample(minute int, logicalBytes, sealBytes, compactionBytes int64) sample {
	current := &status.Status{LogicalBytesSealed: logicalBytes, CapacityBytesWritten: status.BytesByCause{"seal": sealBytes, "compaction": compactionBytes}}
	return newSample(current, time.Unix(int64(60*minute), 0))
}

func TestChartCountsIdleCompactionTowardTheNextInterval(t *testing.T) {
	built := buildChart("", []sample{
		newTestSample(0, 100, 125, 0), newTestSample(1, 200, 250, 0), newTestSample(2, 200, 250, 100), newTestSample(3, 300, 375, 100),
	}, status.DeviceCapacity)
	if len(built.Intervals) != 2 || built.Intervals[0].Amplification != 1.25 || built.Intervals[1].Amplification != 2.25 || built.Scale != 3 {
		t.Errorf("chart is %+v, expected intervals of 1.25 and 2.25", built)
	}
	if parts := built.Total.Parts; len(parts) != 2 || parts[0] != (barPart{"seal", 1.25}) {
		t.Errorf("the lifetime bar has %v", parts)
	}
}

func TestHistoryIsBoundedAndCoversItsSpan(t *testing.T) {
	var recorded history
	for second := 0; second < 2*int(historySpan.Seconds()); second += 5 {
		recorded.addSample(sample{Time: time.Unix(int64(second), 0)})
	}
	samples := recorded.listSamples()
	if span := samples[len(samples)-1].Time.Sub(samples[0].Time); len(samples) > 2*historyResolution || span > historySpan || span < historySpan-time.Hour {
		t.Errorf("the history has %d samples over %v", len(samples), span)
	}
}

func TestPageEscapesConfiguredText(t *testing.T) {
	const markup = `<script>alert(1)</script>`
	page, err := renderPage(&status.Status{ClusterID: markup, Problems: []string{markup}, Nodes: []status.Node{{
		Node:    clustermap.Node{Address: markup, Rack: markup},
		Devices: []status.Device{{DeviceInfo: status.DeviceInfo{Path: "/disk", Failure: markup}}},
	}}}, nil)
	if err != nil || strings.Contains(string(page), "<script") || strings.Count(string(page), "&lt;script&gt;") != 5 {
		t.Errorf("error is %v, and the page is:\n%s", err, page)
	}
}
