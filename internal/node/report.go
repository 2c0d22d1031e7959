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
	return control.NodeReport{StorageEpoch: storage.StorageEpoch, FillPercent: storage.FillPercent, IsRebuilding: storage.IsRebuilding, Groups: n.application.getGroupReports()}
}

// GetDeviceCounters implements control.Source.
func (n *Node) GetDeviceCounters() []device.Counters { return n.config.getDeviceCounters() }

func (c *Config) getDeviceCounters() []device.Counters {
	counters := make([]device.Counters, 1+len(c.CapacityDisks)+len(c.RemovedCounters))
	counters[0] = c.SSD.GetCounters()
	for index, removed := range c.RemovedCounters {
		counters[index] = removed
	}
	for position, index := range c.listDeviceIndexes() {
		counters[index] = c.CapacityDisks[position].Disk.GetCounters()
	}
	return counters
}

// listDeviceIndexes returns the index in the counters and in DeviceInfos of each of Config.CapacityDisks.
func (c *Config) listDeviceIndexes() (indexes []int) {
	for index := 1; len(indexes) < len(c.CapacityDisks); index++ {
		if _, isRemoved := c.RemovedCounters[index]; !isRemoved {
			indexes = append(indexes, index)
		}
	}
	return indexes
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
		DeviceInfos:      make([]status.DeviceInfo, 1+len(storage.Disks)+len(n.config.RemovedCounters)),
		JournalUsedBytes: usage.Used, JournalCapacityBytes: usage.Capacity,
	}
	copy(report.DeviceInfos, n.config.DeviceInfos)
	for position, index := range n.config.listDeviceIndexes() {
		disk, info := storage.Disks[position], &report.DeviceInfos[index]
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
