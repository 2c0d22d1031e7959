package node

import (
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/status"
)

// NotifyMapChanged implements control.Source.
func (n *Node) NotifyMapChanged() {
	n.Host.NotifyMapChanged()
	n.Shards.NotifyMapChanged()
	n.mapChanged.Notify()
}

// GetNodeReport implements control.Source.
func (n *Node) GetNodeReport() control.NodeReport {
	storage := n.Chunks.GetStatus()
	return control.NodeReport{StorageEpoch: storage.StorageEpoch, FillPercent: storage.FillPercent, Groups: n.application.getGroupReports()}
}

// GetDeviceCounters implements control.Source.
func (n *Node) GetDeviceCounters() []device.Counters {
	counters := []device.Counters{n.config.SSD.GetCounters()}
	for _, disk := range n.config.CapacityDisks {
		counters = append(counters, disk.Disk.GetCounters())
	}
	return counters
}

func (n *Node) handleGetReport(accessKey string, request status.ReportRequest) (*status.NodeReport, error) {
	if err := n.Agent.AuthorizeAdmin(accessKey, ""); err != nil {
		return nil, err
	}
	publicMap, nodesVersion := n.Agent.GetPublicMap()
	storage, usage := n.Chunks.GetStatus(), n.Host.GetJournalUsage()
	report := &status.NodeReport{
		NodeCounters: control.NodeCounters{Node: n.Identity.NodeID, Incarnation: n.Identity.Incarnation, Devices: n.GetDeviceCounters()},
		ClusterID:    n.Identity.ClusterID, StorageEpoch: storage.StorageEpoch, MapVersion: publicMap.Version, NodesVersion: nodesVersion,
		Control: n.Agent.GetControlReport(), Shards: n.Shards.GetReports(), Groups: n.application.getGroupReports(),
		DeviceInfos:      make([]status.DeviceInfo, 1+len(storage.Disks)),
		JournalUsedBytes: usage.Used, JournalCapacityBytes: usage.Capacity,
	}
	copy(report.DeviceInfos, n.config.DeviceInfos)
	for index, disk := range storage.Disks {
		info := &report.DeviceInfos[1+index]
		info.SizeBytes, info.UsedBytes, info.Failure = disk.CapacityBytes, disk.CapacityBytes-disk.AvailableBytes, disk.Error
		if disk.IsDraining && disk.State == chunkstore.DiskOK {
			info.DrainingChunkCount = &disk.ChunkCount
		}
	}
	if request.IncludesMap {
		report.Map = publicMap
	}
	return report, nil
}
