package bench

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/tools/localcluster"
)

// Monitor reads the counters of a Stripeseal cluster.
type Monitor struct {
	GetStatus func(context.Context) (*status.Status, error)
	// Directory, if set, is a local cluster's, whose processes and files are measured too.
	Directory string
}

// Snapshot is a cluster's counters at one time.
type Snapshot struct {
	status *status.Status
	// processes has the running nodes by process ID. It is empty without Monitor.Directory.
	processes      map[int]processCounters
	allocatedBytes int64
}

type processCounters struct {
	writtenBytes int64
	cpuTime      time.Duration
}

// TakeSnapshot returns nil for a nil Monitor.
func (m *Monitor) TakeSnapshot(ctx context.Context) (*Snapshot, error) {
	if m == nil {
		return nil, nil
	}
	current, err := m.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	snapshot := &Snapshot{status: current, processes: map[int]processCounters{}}
	if m.Directory == "" {
		return snapshot, nil
	}
	cluster, err := localcluster.Load(m.Directory)
	if err != nil {
		return nil, err
	}
	for index, node := range cluster.Nodes {
		if counters, err := readProcessCounters(node.PID); err == nil && cluster.IsRunning(index) {
			snapshot.processes[node.PID] = counters
		}
		for _, path := range node.CapacityDevices {
			if info, err := os.Stat(path); err == nil { // A destroyed node has no files.
				snapshot.allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
	}
	return snapshot, nil
}

func (s *Snapshot) hasAllShards() bool {
	return s.status.ShardCount > 0 && s.status.ServingShardCount == s.status.ShardCount
}

func (s *Snapshot) getSpace() Space {
	return Space{
		LiveBytes: s.status.LiveBytes, StagedBytes: s.status.StagedBytes, DeadBytes: s.status.DeadBytes,
		DeadShare:   divide(s.status.DeadBytes, s.status.DeadBytes+s.status.LiveBytes+s.status.RetainedBytes-s.status.StagedBytes),
		StoredBytes: s.status.StoredBytes, PaddingBytes: s.status.PaddingBytes, AllocatedBytes: s.allocatedBytes,
	}
}

// CompareSnapshots reports what a cluster did between two snapshots, or returns nil without them.
// phase, if not nil, is the load in that interval.
func CompareSnapshots(before, after *Snapshot, phase *PhaseReport) *ClusterReport {
	if before == nil || after == nil {
		return nil
	}
	report := &ClusterReport{
		NodeCount: len(after.status.Nodes), ShardCount: after.status.ShardCount, ChunkSize: after.status.Settings.ChunkSize,
		WrittenBytes:         after.status.LogicalBytesWritten - before.status.LogicalBytesWritten,
		SealedBytes:          after.status.LogicalBytesSealed - before.status.LogicalBytesSealed,
		CapacityBytesWritten: status.BytesByCause{}, CapacityBytesRead: status.BytesByCause{}, SSDBytesWritten: status.BytesByCause{},
		Space: after.getSpace(),
	}
	report.LogicalBytes = report.WrittenBytes - (after.status.StagedBytes - before.status.StagedBytes)
	if !before.hasAllShards() || !after.hasAllShards() {
		report.Warnings = append(report.Warnings, "a shard had no leader, so the logical byte counts are incomplete")
	}
	report.addDeviceCounters(before.status.Nodes, after.status.Nodes)

	capacityBytes, ssdBytes := report.CapacityBytesWritten.GetTotal(), report.SSDBytesWritten.GetTotal()
	capacityBytes -= report.CapacityBytesWritten[device.CauseRepair.String()]
	report.CapacityAmplification = divide(capacityBytes, report.LogicalBytes)
	report.CapacityPerSealedByte = divide(capacityBytes, report.SealedBytes)
	report.SSDAmplification = divide(ssdBytes, report.LogicalBytes)
	report.SSDPerWrittenByte = divide(ssdBytes, report.WrittenBytes)
	report.TotalAmplification = divide(capacityBytes+ssdBytes, report.LogicalBytes)

	var cpuTime time.Duration
	for pid, counters := range after.processes {
		report.KernelBytesWritten += counters.writtenBytes - before.processes[pid].writtenBytes
		cpuTime += counters.cpuTime - before.processes[pid].cpuTime
	}
	for pid := range before.processes {
		if _, isRunning := after.processes[pid]; !isRunning {
			report.Warnings = append(report.Warnings, fmt.Sprintf("process %d has exited, so the kernel's counts omit it", pid))
		}
	}
	report.KernelAmplification, report.CPUSeconds = divide(report.KernelBytesWritten, report.LogicalBytes), cpuTime.Seconds()
	if phase != nil {
		var servedBytes int64
		for name, operation := range phase.Operations {
			if name != operationPut && name != operationReadBack {
				servedBytes += operation.ByteCount
			}
		}
		report.ReadAmplification = divide(report.CapacityBytesRead.GetTotal(), servedBytes)
		report.CPUPerTile = divide(cpuTime.Microseconds(), phase.TileCount)
	}
	return report
}

// addDeviceCounters sums the differences of the nodes that answered both times with the same SSD.
func (r *ClusterReport) addDeviceCounters(before, after []status.Node) {
	addDevices := func(node status.Node, sign int64) {
		for _, drive := range node.Devices {
			if drive.Kind == status.DeviceSSD {
				addBytes(r.SSDBytesWritten, drive.BytesWritten, sign)
			} else {
				addBytes(r.CapacityBytesWritten, drive.BytesWritten, sign)
				addBytes(r.CapacityBytesRead, drive.BytesRead, sign)
			}
		}
	}
	var omitted []int
	for index, node := range after {
		switch {
		case index >= len(before) && node.IsReachable:
			addDevices(node, 1)
		case !node.IsReachable || !before[index].IsReachable || node.Incarnation != before[index].Incarnation:
			omitted = append(omitted, index)
		default:
			addDevices(node, 1)
			addDevices(before[index], -1)
		}
	}
	if omitted != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the device counts omit nodes %v, which were unreachable or lost their SSD", omitted))
	}
}

func addBytes(total, counts status.BytesByCause, sign int64) {
	for cause, count := range counts {
		if total[cause] += sign * count; total[cause] == 0 {
			delete(total, cause)
		}
	}
}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
