package node

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// minActiveReadCount confirmed reads between two heartbeats exceed those of the sweeps of an idle cluster.
const minActiveReadCount = 20

func (n *Node) startProber() {
	n.Prober = health.StartProber(health.Config{
		Scheduler: n.config.Scheduler, Server: n.config.Server, Transport: n.config.Transport,
		Maps: n.Agent, NodeID: n.Identity.NodeID,
	})
}

// canLead implements replication.Config.CanServe.
func (n *Node) canLead() bool { return n.Agent.HasConfirmedMap() && !n.Prober.IsDemoted() }

// measureSelf is called for each heartbeat. While the node serves requests, it keeps the latency probes going.
func (n *Node) measureSelf(disks []chunkstore.DiskStatus) (measured health.Measurements) {
	if !n.Agent.GetMap().HasLevel(clustermap.Level3) {
		return measured
	}
	now, ssd := n.config.Scheduler.Now(), n.config.SSD
	measured.SSDLatency = max(ssd.GetLatency(device.OperationWrite, now), ssd.GetLatency(device.OperationSync, now))
	for _, status := range disks {
		disk := n.config.drives.findDisk(status.Path)
		if disk == nil || status.State != chunkstore.DiskOK || status.IsDrained() {
			continue
		}
		latency := max(disk.GetLatency(device.OperationRead, now), disk.GetLatency(device.OperationWrite, now))
		if latency > max(measured.DiskLatency, time.Millisecond) {
			measured.DiskLatency, measured.DiskPath = latency, status.Path
		}
	}
	measured.PauseCount = n.Prober.CountPauses()
	confirmationID := n.Host.GetLastConfirmationID()
	previousID := n.lastConfirmationID.Swap(confirmationID)
	if previousID != 0 && confirmationID-previousID >= minActiveReadCount || n.config.governor.IsPacing() {
		n.Prober.NoteActivity()
	}
	// A busy gateway has no active replica, but its peers probe it.
	if n.config.MeasureLoad != nil && n.Prober.IsMeasuringLatency() {
		measured.CoreCount, measured.BytesPerSecond = n.config.MeasureLoad()
	}
	if n.config.countGatewayRequests != nil {
		measured.GatewayRequestCount = n.config.countGatewayRequests()
	}
	if n.config.MeasureMachine != nil && n.Prober.IsMeasuringLatency() {
		measured.BusyShare, measured.StolenShare = n.config.MeasureMachine(measured.CoreCount)
	}
	return measured
}

// loadMeter has the kernel's totals for this process at the last measurement.
type loadMeter struct {
	mutex                 sync.Mutex
	measuredAt            time.Time
	cpuSeconds, byteCount float64
}

// measureLoad implements Config.MeasureLoad. Without /proc it returns zeros.
func (m *loadMeter) measureLoad() (coreCount, bytesPerSecond float64) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	times, _ := process.Stat()
	transfers, _ := process.IO()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cpuSeconds, byteCount := times.CPUTime(), float64(transfers.RChar+transfers.WChar)
	// An early heartbeat must not turn one clock tick into a high load.
	elapsed := max(time.Since(m.measuredAt).Seconds(), 1)
	coreCount, bytesPerSecond = (cpuSeconds-m.cpuSeconds)/elapsed, (byteCount-m.byteCount)/elapsed
	m.measuredAt, m.cpuSeconds, m.byteCount = time.Now(), cpuSeconds, byteCount
	return coreCount, bytesPerSecond
}
