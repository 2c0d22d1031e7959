package bench

import (
	"context"
	"os"
	"runtime"
	"testing"
	"testing/synctest"

	"stripeseal/internal/monitoring/status"
)

func buildStatus(writtenBytes, stagedBytes int64, capacity, ssd status.BytesByCause) *status.Status {
	return &status.Status{
		ShardCount: 1, ServingShardCount: 1, LogicalBytesWritten: writtenBytes, StagedBytes: stagedBytes,
		Nodes: []status.Node{{IsReachable: true, Devices: []status.Device{
			{Kind: status.DeviceSSD, BytesWritten: ssd},
			{Kind: status.DeviceCapacity, BytesWritten: capacity, BytesRead: status.BytesByCause{"read": writtenBytes}},
		}}},
	}
}

func TestAmplificationExcludesStagingAndRepair(t *testing.T) {
	before := &Snapshot{status: buildStatus(100, 100, status.BytesByCause{"seal": 50}, status.BytesByCause{"journal": 300})}
	after := &Snapshot{status: buildStatus(1100, 600, status.BytesByCause{"seal": 675, "compaction": 125, "repair": 999}, status.BytesByCause{"journal": 3300})}
	load := &PhaseReport{Operations: map[string]OperationReport{operationPut: {ByteCount: 1000}, operationScan: {ByteCount: 250}}}
	report := CompareSnapshots(before, after, load)
	if report.LogicalBytes != 500 || report.CapacityAmplification != 1.5 || report.SSDAmplification != 6 || report.SSDPerWrittenByte != 3 ||
		report.TotalAmplification != 7.5 || report.ReadAmplification != 4 || report.Warnings != nil {
		t.Errorf("report is %+v", report)
	}
	after.status.Nodes[0].IsReachable, after.status.ServingShardCount = false, 0
	if warnings := CompareSnapshots(before, after, load).Warnings; len(warnings) != 2 {
		t.Errorf("warnings are %q, expected one for the node and one for the shard", warnings)
	}
}

func TestReclaimWaitsForTheDeadShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deadBytes := int64(1200)
		monitor := &Monitor{GetStatus: func(context.Context) (*status.Status, error) {
			deadBytes -= 100
			return &status.Status{ShardCount: 1, ServingShardCount: 1, LiveBytes: 1000, DeadBytes: deadBytes}, nil
		}}
		store := newFakeTarget()
		runner, err := newTestRunner(t, store, monitor, "reclaim --wave-min 0.5 --wave-max 0.5")
		if err != nil {
			t.Fatal(err)
		}
		report, err := runner.Run(t.Context())
		if err != nil || !report.Reclaim.IsReclaimed || report.Reclaim.Seconds != 8 || len(store.tiles) < 2200 || len(store.tiles) > 2600 {
			t.Errorf("error %v, %d tiles left, report %+v", err, len(store.tiles), report.Reclaim)
		}
	})
}

func TestProcessCountersOfThisProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("requires /proc")
	}
	const minCPUTime = 50_000_000
	for getOwnCPUTime() < minCPUTime {
		runtime.Gosched()
	}
	counters, err := readProcessCounters(os.Getpid())
	if err != nil || counters.cpuTime < minCPUTime/2 || counters.cpuTime > getOwnCPUTime() {
		t.Errorf("error %v, CPU time %v, expected about %v", err, counters.cpuTime, getOwnCPUTime())
	}
}
