package operations

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

func newTestSample(minute int, logicalBytes, sealBytes, compactionBytes int64) sample {
	current := &status.Status{LogicalBytesSealed: logicalBytes, CapacityBytesWritten: status.BytesByCause{"seal": sealBytes, "compaction": compactionBytes}}
	return newSample(current, time.Unix(int64(60*minute), 0))
}

func TestChartShowsIdleCompactionWhereItHappens(t *testing.T) {
	samples := []sample{newTestSample(0, 100, 125, 0), newTestSample(10, 200, 250, 0), newTestSample(11, 200, 250, 3400)}
	idle := buildChart("", samples, status.DeviceCapacity)
	if len(idle.Intervals) != 11 || !slices.Equal(idle.Intervals[10].Parts, []barPart{{"compaction", 3400}}) || idle.ScaleBytes != 3400 {
		t.Fatalf("the chart is %+v, expected 11 intervals with compaction in the last", idle)
	}
	later := buildChart("", append(samples, newTestSample(12, 300, 375, 3400)), status.DeviceCapacity)
	if !reflect.DeepEqual(later.Intervals[:11], idle.Intervals) {
		t.Errorf("a later sample has changed the intervals from %+v to %+v", idle.Intervals, later.Intervals[:11])
	}
	if amplification := later.Lifetime.FormatAmplification(later.Lifetime.GetBytes("seal")); amplification != "1.25x" {
		t.Errorf("the lifetime amplification of seals is %s, expected 1.25x", amplification)
	}
}

func TestChartCountsEveryByteOnce(t *testing.T) {
	for _, spanMinutes := range []int{4, 47, 49, 500, 1440} {
		// The third sample is older than the second, but its node's clock is ahead.
		built := buildChart("", []sample{
			newTestSample(7, 100, 125, 0), newTestSample(8, 900, 1125, 70), newTestSample(9, 800, 1000, 70), newTestSample(7+spanMinutes, 1000, 1250, 777),
		}, status.DeviceCapacity)
		var logicalBytes, writtenBytes int64
		for _, interval := range built.Intervals {
			logicalBytes += interval.LogicalBytes
			writtenBytes += interval.WrittenBytes
		}
		if logicalBytes != 900 || writtenBytes != 1125+777 || built.Window.WrittenBytes != writtenBytes || len(built.Intervals) > maxIntervalCount+1 {
			t.Errorf("%d minutes give %d intervals with %d logical and %d written bytes", spanMinutes, len(built.Intervals), logicalBytes, writtenBytes)
		}
	}
}

func TestHistoryDropsSamplesOfAClockThatWasAhead(t *testing.T) {
	var recorded history
	recorded.addSample(newTestSample(400*24*60, 0, 0, 0))
	recorded.addSample(newTestSample(1, 0, 0, 0))
	if samples := recorded.listSamples(); len(samples) != 1 || samples[0].Time.Unix() != 60 {
		t.Errorf("the samples are %v", samples)
	}
}

func TestPeerLinksPreferLiveNodesOfDifferentRacks(t *testing.T) {
	var members []clustermap.Node
	for id := range clustermap.NodeID(60) {
		members = append(members, clustermap.Node{ID: id + 1, S3Endpoint: "http://gateway", Rack: fmt.Sprint(id / 20), State: clustermap.NodeUp})
	}
	members[1].State, members[2].S3Endpoint = clustermap.NodeDown, ""
	var ids []clustermap.NodeID
	for _, peer := range selectPeers(members, 1) {
		ids = append(ids, peer.ID)
	}
	if expected := []clustermap.NodeID{4, 21, 41, 5, 22, 42, 6, 23}; !slices.Equal(ids, expected) {
		t.Errorf("the peers are %v, expected %v", ids, expected)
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
	member := clustermap.Node{ID: 2, Address: markup, Rack: markup, S3Endpoint: "javascript:alert(1)//"}
	page, err := renderPage(&status.Status{ClusterID: markup, Problems: []string{markup}, Warnings: []string{markup}, Nodes: []status.Node{{
		Node: member, Program: status.Program{Version: markup},
		Devices: []status.Device{{DeviceInfo: status.DeviceInfo{Path: markup, Failure: markup, EnduranceBytes: 1}}},
	}}}, nil, []clustermap.Node{member}, 1)
	text := string(page)
	if err != nil || strings.Count(text, "<script") != 1 || strings.Count(text, "&lt;script&gt;") != 9 || strings.Contains(text, `href="javascript`) {
		t.Errorf("error is %v, and the page is:\n%s", err, page)
	}
}

func TestPageCountsTheDrivesWithAnUnknownLife(t *testing.T) {
	ssd := status.Device{Kind: status.DeviceSSD}
	ratedSSD := status.Device{Kind: status.DeviceSSD, DeviceInfo: status.DeviceInfo{EnduranceBytes: 1}}
	unratedDisk := status.Device{Kind: status.DeviceCapacity, DeviceInfo: status.DeviceInfo{SizeBytes: 1}}
	unlistedDisk := status.Device{Kind: status.DeviceCapacity}
	page, err := renderPage(&status.Status{Nodes: []status.Node{
		{IsReachable: true, Devices: []status.Device{ratedSSD, unratedDisk, unlistedDisk}},
		{Devices: []status.Device{ssd, unlistedDisk}},
		{Node: clustermap.Node{State: clustermap.NodeRemoved}, Devices: []status.Device{ssd}},
	}}, nil, nil, 1)
	if err != nil || !strings.Contains(string(page), "unknown for 3 drives") {
		t.Errorf("error is %v, and the page is:\n%s", err, page)
	}
}

func TestEveryCauseHasAColor(t *testing.T) {
	for cause := range device.CauseCount {
		if !regexp.MustCompile(`\.` + cause.String() + `\b[^{]*\{ background`).MatchString(pageStyle) {
			t.Errorf("page.css has no background for the cause %v", cause)
		}
	}
}

func TestUsageHistoryIsSavedAndCoversAWeek(t *testing.T) {
	var recorded, loaded history
	now, ssd := time.Unix(0, 0), device.NewDirectory(t.TempDir(), device.Options{})
	for ; now.Unix() < int64(3*usageSpan.Seconds()); now = now.Add(sampleInterval) {
		recorded.addUsage(status.UsageSample{Time: now})
	}
	if err := errors.Join(recorded.save(ssd), loaded.load(ssd)); err != nil {
		t.Fatal(err)
	}
	if age := now.Sub(loaded.findOldestUsage(now).Time); age > usageSpan || age < usageSpan-usageInterval || len(loaded.usage) > 100 {
		t.Errorf("the oldest of %d samples is %v old, expected a week", len(loaded.usage), age)
	}
	if stale := loaded.findOldestUsage(now.Add(2 * usageSpan)); stale != nil {
		t.Errorf("a sample of %v is used two weeks later", stale.Time)
	}
}

func TestPageDoesNotCountRemovedNodes(t *testing.T) {
	disks := []status.Device{{Kind: status.DeviceCapacity, DeviceInfo: status.DeviceInfo{SizeBytes: 1 << 30}}}
	page, err := renderPage(&status.Status{Nodes: []status.Node{
		{Node: clustermap.Node{ID: 1, State: clustermap.NodeUp}, IsReachable: true, Devices: disks},
		{Node: clustermap.Node{ID: 2, State: clustermap.NodeRemoved}, IsReachable: true, Devices: disks},
	}}, nil, nil, 1)
	if err != nil || !strings.Contains(string(page), "<small>1, not counting 1 removed;") || !regexp.MustCompile(`of 1(\.0+)? GiB in service`).Match(page) {
		t.Errorf("error is %v, and the page is:\n%s", err, page)
	}
}
