package node

import (
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/version"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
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
	return control.NodeReport{
		StorageEpoch: storage.StorageEpoch, FillPercent: storage.FillPercent, IsFileSystemFull: storage.IsFileSystemFull,
		CapacityBytes: storage.CapacityBytes, IsRebuilding: storage.IsRebuilding, Groups: n.application.getGroupReports(),
		Observations: n.Prober.ListObservations(), CheckpointQuotaBytes: n.Shards.GetCheckpointQuota().GetNodeBytes(),
		Measurements: n.measureSelf(storage.Disks),
	}
}

func (n *Node) handleGetReport(accessKey string, request status.ReportRequest) (*status.NodeReport, error) {
	if err := n.Agent.AuthorizeWithLease(accessKey, ""); err != nil {
		return nil, err
	}
	if len(request.ProbedShards) > 0 {
		return &status.NodeReport{CommittingShards: n.Shards.ProbeShards(request.ProbedShards, status.ShardProbeTimeout)}, nil
	}
	publicMap, nodesVersion := n.Agent.GetPublicMap()
	// The list of drives only grows, so it has the index of each of disks.
	disks, usage := n.GetDiskStatuses(), n.Host.GetJournalUsage()
	report := &status.NodeReport{
		NodeCounters: control.NodeCounters{Node: n.Identity.NodeID, Incarnation: n.Identity.Incarnation, Devices: n.GetDeviceCounters()},
		Program:      status.Program{Version: version.GetVersion(), MaxLevel: clustermap.LatestLevel},
		ClusterID:    n.Identity.ClusterID, StorageEpoch: n.Chunks.GetStatus().StorageEpoch, MapVersion: publicMap.Version, NodesVersion: nodesVersion,
		DeviceInfos:      n.config.drives.getInfos(),
		AuditFailure:     n.getAuditFailure(),
		IsLeaseExpired:   !n.Agent.HasCurrentCredentials(),
		IsStopping:       n.Host.IsStopping(),
		Observations:     n.Prober.ListObservations(),
		SetAside:         n.setAside.getNames(),
		IndexBytes:       n.config.Store.GetTableSize(),
		JournalUsedBytes: usage.Used, JournalCapacityBytes: usage.Capacity,
	}
	if failure := n.getSSDFailure(); failure != nil {
		// The reports of the groups would wait for the SSD.
		report.DeviceInfos[0].Failure = failure.Error()
	} else {
		report.Control, report.Shards, report.Groups = n.Agent.GetControlReport(), n.Shards.GetReports(request.Stopped...), n.application.getGroupReports()
		report.Refusal, report.FollowedLeaders = n.Shards.GetRefusal(), n.Host.ListFollowedLeaders()
		report.Followers = n.Agent.ListFollowers()
		report.SSDFill = n.config.measureSSDFill(usage)
	}
	if len(request.Stopped) > 0 {
		sched.RunParallel(n.config.Scheduler, 2, func(index int) {
			if index == 0 {
				report.UnresponsiveDevices = n.findUnresponsiveDevices()
			} else {
				report.NewObservations = n.Prober.ProbePeers(probeTimeout)
			}
		})
	}
	for index, disk := range disks {
		info := &report.DeviceInfos[index]
		info.SizeBytes, info.UsedBytes, info.Failure = disk.CapacityBytes, disk.CapacityBytes-disk.AvailableBytes, disk.Error
		info.ReservedBytes = disk.ReservedBytes
		if disk.IsDraining && disk.State == chunkstore.DiskOK {
			info.DrainingChunkCount, info.DrainError = &disk.ChunkCount, disk.DrainError
		}
	}
	if report.Control != nil {
		report.PlannedRackVoterCount = new(n.Agent.CountPlannedRackVoters())
	}
	if report.Control != nil && len(request.Stopped) > 0 {
		report.PlannedVoterCount = new(n.Agent.CountPlannedVoters(request.Stopped))
	}
	if n.config.listCertificates != nil {
		report.Certificates = n.config.listCertificates()
	}
	if n.config.extendReport != nil {
		n.config.extendReport(report)
	}
	now, _ := n.Clock.Read()
	report.ClockError, report.Time = now.LocalError, n.Clock.GetReport()
	if request.IncludesMap {
		report.Map = publicMap
	}
	return report, nil
}
