package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
)

func newStatus() *Status {
	return &Status{
		Health: HealthOK, Problems: []string{}, Warnings: []string{}, Nodes: []Node{}, SurvivableFailures: -1,
		CapacityBytesWritten: BytesByCause{"seal": 0, "compaction": 0, "repair": 0}, CapacityBytesRead: BytesByCause{},
		SSDBytesWritten: BytesByCause{"journal": 0, "index": 0}, SSDBytesRead: BytesByCause{},
	}
}

// summarize is a pure function of the view and the control group's counter records.
func (v *view) summarize(records []control.CounterRecord, now time.Time) *Status {
	summary := newStatus()
	summary.CountersTime = now.UTC()
	summary.ClusterID, summary.MapVersion, summary.Settings = v.clusterMap.ClusterID, v.clusterMap.Version, v.clusterMap.Settings
	summary.FeatureLevel, summary.LegalHoldCount = summary.Settings.GetLevel(), v.clusterMap.LegalHoldCount
	summary.ControlLeader, summary.ShardCount = v.controlLeader, len(v.clusterMap.Shards)
	for index, node := range v.clusterMap.Nodes {
		var record control.CounterRecord
		if index < len(records) {
			record = records[index]
		}
		summary.addNode(node, v.nodes[index], record, now)
	}
	summary.undeleteCounts, summary.FillPercent = countUndeletePeriods(v.clusterMap.Buckets), summary.GetCapacity().getFillPercent()
	summary.addObservedFaults(v)
	summary.addShards(v)
	summary.addRebalanceProgress(v)
	switch {
	case v.control == nil:
		summary.lowerHealth(HealthDegraded, "the control group has no leader")
	case v.countControlVoters() < clustermap.VoterCount:
		summary.lowerHealth(HealthDegraded, "the control group has fewer than %d healthy voters", clustermap.VoterCount)
	}
	summary.checkPendingShards(v)
	summary.checkNodes(v)
	summary.checkFullSSDs(v)
	summary.IsFullyRedundant = summary.Health == HealthOK
	summary.checkLostTiles()
	summary.checkRefusals()
	summary.checkLeases(v)
	summary.SurvivesRackLoss = summary.IsFullyRedundant && len(summary.listNodeIDs((*Node).hasDataAndFullSSD)) == 0 && v.survivesRackLoss() && v.survivesFutureRackLoss(summary)
	summary.addWarnings()
	summary.addBackups(v, now)
	summary.checkVerifiedTime(v)
	summary.KnownTotals = v.findKnownTotals(records)
	summary.SlideRecordCount = v.countSlideRecords(summary.KnownTotals)
	summary.computeAmplification()
	summary.addForecast(v.nodes)
	return summary
}

func (s *Status) addNode(member clustermap.Node, report *NodeReport, record control.CounterRecord, now time.Time) {
	node := Node{Node: member, IsReachable: report != nil, Devices: []Device{}}
	var infos []DeviceInfo
	if report != nil {
		record, infos = record.Merge(report.NodeCounters, now), report.DeviceInfos
		node.JournalUsedBytes, node.JournalCapacityBytes = report.JournalUsedBytes, report.JournalCapacityBytes
		s.IndexBytes += report.IndexBytes
		node.ClockErrorSeconds = report.ClockError.Seconds()
		node.SetAside, node.AuditFailure, node.SSDFill = report.SetAside, report.AuditFailure, report.SSDFill
		node.Certificates, node.Latency = report.Certificates, report.Latency
		node.Program, node.Refusal = report.Program, report.Refusal
	}
	for index, counters := range record.GetTotals() {
		drive := Device{Kind: DeviceCapacity, BytesWritten: BytesByCause{}, BytesRead: BytesByCause{}}
		written, read := s.CapacityBytesWritten, s.CapacityBytesRead
		if index == 0 {
			drive.Kind, written, read = DeviceSSD, s.SSDBytesWritten, s.SSDBytesRead
		}
		if index < len(infos) {
			drive.DeviceInfo = infos[index]
		}
		drive.BytesWritten.add(counters.Written)
		drive.BytesRead.add(counters.Read)
		written.add(counters.Written)
		read.add(counters.Read)
		if index < len(record.Baselines) {
			drive.ProjectedLifeDays = drive.projectLifeDays(record.Baselines[index], now)
		}
		node.Devices = append(node.Devices, drive)
	}
	s.Nodes = append(s.Nodes, node)
}

func (s *Status) addShards(v *view) {
	var leaderless, leaseExpired, unreported, unreadable, degraded []clustermap.ShardID
	s.SurvivableFailures = min(spareVoterCount, max(v.countControlVoters()-clustermap.QuorumSize, 0))
	if v.control != nil {
		s.countReplicas(v.clusterMap.Control.Nodes, v.control.Voters)
	}
	for _, group := range v.clusterMap.Shards {
		report, isCommitting := v.shards[group.ID], slices.Contains(v.committingShards, group.ID)
		if report.Report == nil {
			s.countReplicas(group.Nodes, nil)
			if isCommitting || v.committingShards == nil && v.hasUnresponsiveLeader(group.ID) {
				unreported, s.SurvivableFailures = append(unreported, group.ID), min(s.SurvivableFailures, 0)
			} else {
				leaderless, s.SurvivableFailures = append(leaderless, group.ID), -1
			}
			continue
		}
		s.countReplicas(group.Nodes, report.Voters)
		s.addReport(report)
		if isCommitting {
			s.ServingShardCount++
			degraded, s.SurvivableFailures = append(degraded, group.ID), min(s.SurvivableFailures, 0)
			continue
		}
		reachableCount := v.countReachable(report.Voters)
		s.SurvivableFailures = max(-1, min(s.SurvivableFailures, report.SurvivableFailures, reachableCount-clustermap.QuorumSize))
		// The leader counts the payloads of a failed voter until its liveness timeout.
		s.SurvivableFailures = min(s.SurvivableFailures, max(report.SurvivableFailures-(report.HealthyVoterCount-reachableCount), 0))
		// A leader commits nothing without a quorum of voters that are caught up. Its negative margin is then no evidence of unreadable data.
		if !v.hasQuorum(group.ID) {
			leaderless = append(leaderless, group.ID)
			continue
		}
		if v.isLeaseExpired(report.leader) {
			leaseExpired = append(leaseExpired, group.ID)
		}
		s.ServingShardCount++
		switch {
		case report.SurvivableFailures < 0:
			unreadable = append(unreadable, group.ID)
		case report.IsFullyRedundant && report.MapVersion >= v.nodesVersion && reachableCount >= clustermap.VoterCount:
			s.RedundantShardCount++
		default:
			degraded = append(degraded, group.ID)
		}
	}
	s.reportShards(HealthUnavailable, leaderless, "no leader with a quorum")
	s.reportShards(HealthUnavailable, unreadable, "unreadable data")
	s.reportShards(HealthUnavailable, leaseExpired, "a leader that refuses clients, because it cannot check for revoked credentials")
	s.reportShards(HealthDegraded, unreported, "a leader with a quorum that has not answered, and unknown redundancy")
	s.reportShards(HealthDegraded, degraded, "reduced or unverified redundancy")
}

func (s *Status) getNode(id clustermap.NodeID) *Node {
	if id == 0 || int(id) > len(s.Nodes) {
		// A report can name a node that has joined since the map was read.
		return &Node{}
	}
	return &s.Nodes[id-1]
}

func (s *Status) countReplicas(placement, voters []clustermap.NodeID) {
	for _, id := range clustermap.UniteNodes(placement, voters) {
		s.getNode(id).ReplicaCount++
	}
}

// checkLostTiles follows the checks of redundancy, because no repair ends a loss, and maintenance must go on.
func (s *Status) checkLostTiles() {
	var losses []string
	if s.LostTileCount > 0 {
		losses = append(losses, fmt.Sprintf("the content of %d tiles", s.LostTileCount))
	}
	if count := s.Settings.ObjectCheck.IncompleteCount; count > 0 {
		losses = append(losses, fmt.Sprintf("pieces of %d large objects", count))
	}
	if len(losses) > 0 {
		s.lowerHealth(HealthDegraded, "a forced recovery has lost %s; `stripeseal unreadable` lists them", strings.Join(losses, " and "))
	}
	if s.Settings.ObjectCheck.IsPending() {
		s.lowerHealth(HealthDegraded, "the large objects are not checked yet after a forced recovery")
	}
}

func (s *Status) hasLostTiles() bool {
	return s.LostTileCount > 0 || s.Settings.ObjectCheck.IncompleteCount > 0
}

// IsOKExceptForLostTiles reports whether the health is HealthOK, or is lowered only by the losses of checkLostTiles.
func (s *Status) IsOKExceptForLostTiles() bool {
	return s.Health == HealthOK || s.IsFullyRedundant && s.hasLostTiles() && len(s.Problems) == 1
}

func (s *Status) addReport(report leaderReport) {
	s.getNode(report.leader).LeaderCount++
	for id, count := range report.DrainingChunkCount {
		s.getNode(id).DrainingChunkCount += count
	}
	if report.IsFull {
		s.FullShardCount++
	}
	s.LogicalBytesWritten += report.LogicalBytesWritten
	s.LogicalBytesSealed += report.LogicalBytesSealed
	s.TileCount += report.TileCount
	s.LostTileCount += report.LostTileCount
	s.SlideIndexTileCount += report.SlideIndexTileCount
	s.LiveBytes += report.LiveBytes - report.RetainedBytes
	s.RetainedTileCount, s.RetainedBytes = s.RetainedTileCount+report.RetainedTileCount, s.RetainedBytes+report.RetainedBytes
	s.DeadBytes += report.DeadBytes
	s.StagedBytes += report.StagedBytes
	s.SegmentCount += report.SegmentCount
	// A leader of feature level 2 does not report the two parts.
	ownCount := report.DegradedSegmentCount - report.DegradedCheckpointStripeCount - report.DegradedReferenceCount
	s.DegradedSegmentCount += min(ownCount, report.SegmentCount)
	s.DegradedCheckpointStripeCount += report.DegradedCheckpointStripeCount
	s.StoredBytes += report.StoredBytes
	s.PaddingBytes += report.PaddingBytes
	s.CheckpointBytes += report.CheckpointBytes
	s.CheckpointLagSeconds = max(s.CheckpointLagSeconds, report.CheckpointLag.Seconds())
	s.CompactionBudgetBytes += report.CompactionBudgetBytes
	s.ReclaimBacklogBytes += report.ReclaimBacklogBytes
	s.OverdueReclaimBytes += report.OverdueReclaimBytes
}

// checkPendingShards counts the children of unfinished splits, because each may take over tiles at
// any time, with the voters that it has then.
func (s *Status) checkPendingShards(v *view) {
	for _, group := range v.clusterMap.PendingShards {
		report := v.findGroup(group.ID)
		s.countReplicas(group.Nodes, report.Voters)
		if count := min(report.HealthyVoterCount, v.countReachable(report.Voters)); count < clustermap.VoterCount {
			s.lowerHealth(HealthDegraded, "shard %d, which is being split from shard %d, has %d healthy voters", group.ID, group.Parent, count)
			s.SurvivableFailures = min(s.SurvivableFailures, max(count-clustermap.QuorumSize, 0))
		}
	}
}

// findVerifiedMargin returns the least number of spare chunks, payload copies or voters that the shards have verified under the map, from 0 to spareVoterCount.
func (v *view) findVerifiedMargin() int {
	margin := spareVoterCount
	for _, group := range v.clusterMap.Shards {
		report := v.shards[group.ID]
		if report.Report == nil || report.MapVersion < v.nodesVersion {
			return 0
		}
		margin = min(margin, report.SurvivableFailures, *cmp.Or(report.VerifiedChunkMargin, &report.SurvivableFailures))
	}
	return max(margin, 0)
}

// checkNodes requires that the map describes every node as it is now, because the shards judge
// their redundancy by the map.
func (s *Status) checkNodes(v *view) {
	// The shards may still count the chunks and replicas of a node that has failed but is up in the map.
	margin := v.findVerifiedMargin()
	problems := make([]string, len(s.Nodes))
	for index := range s.Nodes {
		node, report := &s.Nodes[index], v.nodes[index]
		problem := ""
		switch {
		case !report.isInService() && (node.State == clustermap.NodeLost || node.State == clustermap.NodeRemoved):
		case node.IsDemoted() && node.State == clustermap.NodeLost:
		case node.IsDemoted() && !node.IsSlow():
			problem = "is " + node.Demotion.String()
		case report == nil:
			problem = "does not answer"
		case !report.isInService():
			problem = "is out of service, because its SSD is " + report.DeviceInfos[0].Failure
		case node.isPartitioned:
			problem = "cannot be reached by " + node.FailingLinks
		case report.IsStopping:
			problem = "is shutting down"
		case node.State != clustermap.NodeUp:
			problem = "answers, but is " + string(node.State) + " in the cluster map"
		case report.Incarnation != node.Incarnation || report.StorageEpoch != node.StorageEpoch:
			problem = "has restarted or lost chunks, and is not verified yet"
		}
		problems[index] = problem
		if problem != "" && node.State == clustermap.NodeUp {
			margin = max(0, margin-1)
		}
	}
	s.SurvivableFailures = min(s.SurvivableFailures, margin)
	s.reportNodes(problems)
	if s.RedundantShardCount == s.ShardCount && v.control != nil {
		for index := range s.Nodes {
			node := &s.Nodes[index]
			node.IsDrained = node.IsDraining && node.ReplicaCount == 0 && node.DrainingChunkCount == 0
		}
	}
}
