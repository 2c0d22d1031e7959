package operations

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"stripeseal/internal/base/version"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// metricWriter receives the samples of one scrape. Its methods take labels as name and value pairs.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeSample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	pairs := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		pairs[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("stripeseal_"+name, help, nil, pairs), kind, value)
}

func (w metricWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeSample(prometheus.GaugeValue, name, help, value, labels)
}

func (w metricWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels...)
}

func (w metricWriter) writeCounter(name, help string, value int64, labels ...string) {
	w.writeSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (w metricWriter) writeDeviceState(index int, isOutOfService, isHung bool) {
	w.writeFlag("disk_failed", "Whether a drive is out of service.", isOutOfService, "device", getDeviceName(index))
	w.writeFlag("disk_hung", "Whether a drive is out of service because its I/O does not complete.", isHung, "device", getDeviceName(index))
}

// collectorFunc is an unchecked prometheus.Collector, which runs only during a scrape.
type collectorFunc func(metricWriter)

func (collectorFunc) Describe(chan<- *prometheus.Desc)          {}
func (f collectorFunc) Collect(output chan<- prometheus.Metric) { f(output) }

func getDeviceName(index int) string {
	if index == 0 {
		return string(status.DeviceSSD)
	}
	return string(status.DeviceCapacity) + "-" + strconv.Itoa(index-1)
}

func (s *Service) collectNodeMetrics(output metricWriter) {
	node := s.node.Load()
	output.writeGauge("node_info", "The node's ID and version.", 1, "id", strconv.Itoa(int(node.ID)), "version", version.GetVersion())
	node.VisitS3RequestCounts(func(method, outcome string, count int64) {
		output.writeCounter("s3_requests_total", "S3 requests to this gateway.", count, "method", method, "outcome", outcome)
	})
	for index, method := range shardMethods {
		for outcome, name := range outcomeNames {
			output.writeCounter("shard_requests_total", "Attempts by gateways and Go clients at this node's shards. A batch counts once.",
				s.requestCounts[index][outcome].Load(), "method", method.name, "outcome", name)
		}
	}
	for index, counters := range node.GetDeviceCounters() {
		for cause := range device.CauseCount {
			labels := []string{"device", getDeviceName(index), "cause", cause.String()}
			output.writeCounter("device_written_bytes_total", "Bytes written to a drive.", counters.Written[cause], labels...)
			output.writeCounter("device_read_bytes_total", "Bytes read from a drive.", counters.Read[cause], labels...)
		}
	}
	usage := node.GetJournalUsage()
	output.writeGauge("journal_used_bytes", "Space in use in the journal.", float64(usage.Used))
	output.writeGauge("journal_capacity_bytes", "Limit of the journal.", float64(usage.Capacity))
	staging := node.GetStagingCounts()
	for code := replication.StagingCode(1); int(code) < len(staging.BytesByCode); code++ {
		output.writeCounter("staged_bytes_total", "Payload bytes that this node has proposed.", staging.BytesByCode[code], "code", code.String())
	}
	output.writeCounter("staging_copy_entries_total", "Coded payloads that were also sent whole, because a voter was late.", staging.CopiedCount)
	output.writeCounter("staging_truncations_total", "Elections that removed an uncommitted entry with too few fragments.", staging.TruncationCount)
	output.writeReplicationCounts(&staging)
	output.writeFlag("refusing_writes", "Whether the shards that this node leads keep refusing writes.", node.GetRefusal() != "")
	isSSDHung := node.IsSSDHung()
	output.writeDeviceState(0, isSSDHung, isSSDHung)
	for index, disk := range node.GetDiskStatuses() {
		labels := []string{"device", getDeviceName(index)}
		output.writeDeviceState(index, disk.IsOutOfService(), disk.State == chunkstore.DiskHung)
		output.writeGauge("disk_capacity_bytes", "Usable size of a capacity disk.", float64(disk.CapacityBytes), labels...)
		output.writeGauge("disk_available_bytes", "Free space on a capacity disk.", float64(disk.AvailableBytes), labels...)
		output.writeCounter("disk_corrupt_chunks_total", "Chunks that failed their checksum.", disk.CorruptChunkCount, labels...)
	}
	for name, expiresAt := range s.config.GetCertificateExpiries() {
		output.writeGauge("certificate_expiry_timestamp_seconds", "End of a loaded certificate's validity.", float64(expiresAt.Unix()), "certificate", name)
	}
}

func collectClusterMetrics(output metricWriter, current *status.Status) {
	for _, health := range []status.Health{status.HealthOK, status.HealthDegraded, status.HealthUnavailable} {
		output.writeFlag("cluster_health", "1 for the current health.", current.Health == health, "health", string(health))
	}
	output.writeGauge("cluster_survivable_failures", "Further node failures that the worst-placed data can take, or -1.", float64(current.SurvivableFailures))
	output.writeFlag("cluster_survives_rack_loss", "Whether the health is ok and all data can lose any one rack.", current.SurvivesRackLoss)
	output.writeFlag("cluster_control_available", "Whether the control group has a leader.", current.ControlLeader != 0)
	output.writeGauge("cluster_shards", "Shards.", float64(current.ShardCount))
	output.writeGauge("cluster_serving_shards", "Shards that have a leader and a quorum.", float64(current.ServingShardCount))
	output.writeGauge("cluster_redundant_shards", "Shards with full redundancy.", float64(current.RedundantShardCount))
	collectBackupMetrics(output, current.Backups)
	stateCounts := map[clustermap.NodeState]int{clustermap.NodeUp: 0, clustermap.NodeDown: 0, clustermap.NodeLost: 0}
	drainingChunkCount := 0
	for _, node := range current.Nodes {
		stateCounts[node.State]++
		drainingChunkCount += node.DrainingChunkCount
		collectNodeConditions(output, &node)
	}
	for state, count := range stateCounts {
		output.writeGauge("cluster_nodes", "Nodes by their state in the cluster map.", float64(count), "state", string(state))
	}
	for kind, written := range map[status.DeviceKind]status.BytesByCause{status.DeviceSSD: current.SSDBytesWritten, status.DeviceCapacity: current.CapacityBytesWritten} {
		output.writeGauge("cluster_max_wear_ratio", "Largest used share of a drive's rating: writes for an SSD, reads plus writes for a capacity disk.", summarizeDevices(current.Nodes, kind).MaxWearRatio, "kind", string(kind))
		if !current.HasDeviceTotals {
			continue
		}
		for cause := range device.CauseCount {
			output.writeCounter("cluster_written_bytes_total", "Bytes written to all drives of a kind.", written[cause.String()], "kind", string(kind), "cause", cause.String())
		}
	}
	for encryption, count := range current.CountEncryption() {
		output.writeGauge("cluster_drives", "Drives of the answering nodes, by their encryption.", float64(count), "encryption", string(encryption))
	}
	capacity := current.GetCapacity()
	output.writeGauge("cluster_capacity_bytes", "Size of the reachable capacity disks that take chunks.", float64(capacity.SizeBytes))
	output.writeGauge("cluster_capacity_used_bytes", "Space in use on the reachable capacity disks.", float64(capacity.UsedBytes))
	// A partial sum would look like a counter reset.
	if !current.HasAmplification() {
		return
	}
	output.writeCounter("cluster_logical_written_bytes_total", "Tile contents written.", current.LogicalBytesWritten)
	output.writeCounter("cluster_logical_sealed_bytes_total", "Tile contents that have reached a segment.", current.LogicalBytesSealed)
	output.writeGauge("cluster_capacity_amplification", "Capacity bytes written, without repair, per logical byte sealed.", current.CapacityAmplification)
	output.writeGauge("cluster_ssd_amplification", "SSD bytes written per logical byte written.", current.SSDAmplification)
	if !current.HasTileTotals {
		return
	}
	output.writeGauge("cluster_tiles", "Live tiles.", float64(current.TileCount))
	for _, bucket := range current.Buckets {
		output.writeGauge("cluster_bucket_tiles", "Objects of a bucket.", float64(bucket.TileCount), "bucket", bucket.Name)
		output.writeGauge("cluster_bucket_bytes", "Contents of the objects of a bucket.", float64(bucket.Bytes), "bucket", bucket.Name)
		output.writeGauge("cluster_bucket_quota_ratio", "Used share of a bucket's quota, or 0.", bucket.GetQuotaRatio(), "bucket", bucket.Name)
	}
	if current.Forecast != nil && current.Forecast.DaysUntilFull != nil {
		output.writeGauge("cluster_days_until_full", "Days until puts are refused, at the growth of up to a week.", *current.Forecast.DaysUntilFull)
	}
	if current.UploadBytes != nil {
		output.writeGauge("cluster_upload_bytes", "Parts of open uploads, and part tables.", float64(*current.UploadBytes))
	}
	if current.AuditLogBytes != nil {
		output.writeGauge("cluster_audit_log_bytes", "Size of the audit log.", float64(*current.AuditLogBytes))
	}
	output.writeGauge("cluster_live_bytes", "Contents of live tiles.", float64(current.LiveBytes))
	output.writeGauge("cluster_retained_bytes", "Contents of deleted and overwritten tiles that can be restored.", float64(current.RetainedBytes))
	output.writeGauge("cluster_staged_bytes", "Contents of tiles that are not sealed yet.", float64(current.StagedBytes))
	output.writeGauge("cluster_dead_bytes", "Contents of deleted tiles that are not reclaimed yet.", float64(current.DeadBytes))
	output.writeGauge("cluster_reclaim_backlog_bytes", "Dead bytes in segments that are due for compaction.", float64(current.ReclaimBacklogBytes))
	output.writeGauge("cluster_compaction_budget_bytes", "Capacity bytes that compaction may still write.", float64(current.CompactionBudgetBytes))
	output.writeGauge("cluster_checkpoint_lag_seconds", "Longest time for which a delete or a seal has been waiting for an index checkpoint.", current.CheckpointLagSeconds)
	output.writeGauge("cluster_unverified_time_seconds", "Cluster time minus verified time.", current.UnverifiedTimeSeconds)
	output.writeFlag("cluster_expiry_paused", "Whether expiry waits for a confirmation of the time.", current.IsExpiryPaused)
	output.writeGauge("cluster_segments", "Segments.", float64(current.SegmentCount))
	output.writeGauge("cluster_degraded_segments", "Segments with a missing or unreachable chunk: the repair backlog.", float64(current.DegradedSegmentCount))
	output.writeGauge("cluster_degraded_checkpoint_stripes", "Stripes of index checkpoints that lack a chunk.", float64(current.DegradedCheckpointStripeCount))
	output.writeGauge("cluster_draining_chunks", "Chunks that remain on draining nodes.", float64(drainingChunkCount))
}

// collectNodeConditions writes the cluster metrics that name a node.
func collectNodeConditions(output metricWriter, node *status.Node) {
	if node.State == clustermap.NodeRemoved {
		return
	}
	labels := []string{"id", strconv.Itoa(int(node.ID)), "address", node.Address}
	output.writeFlag("cluster_node_ssd_low", "Whether a node's SSD is full or nearly full.", node.SSDFill != "", labels...)
	output.writeFlag("cluster_node_file_system_full", "Whether the file systems of a node's capacity disks are full.",
		node.IsFileSystemFull && node.State == clustermap.NodeUp, labels...)
	output.writeFlag("cluster_node_demoted", "Whether a node is unreachable, flapping or slow.", node.IsDemoted(),
		append(labels, "fault", string(node.Demotion.Fault))...)
	output.writeFlag("cluster_node_slow_disk", "Whether a capacity disk of a node is slow.", node.SlowDisk != "", labels...)
}

// deviceSummary describes the drives of one kind.
type deviceSummary struct {
	SizeBytes, UsedBytes int64
	// MaxWearRatio is 0 if no drive has a rating.
	MaxWearRatio float64
	Written      status.BytesByCause
}

func summarizeDevices(nodes []status.Node, kind status.DeviceKind) deviceSummary {
	summary := deviceSummary{Written: status.BytesByCause{}}
	for _, node := range nodes {
		for _, drive := range node.Devices {
			if drive.Kind != kind {
				continue
			}
			summary.SizeBytes, summary.UsedBytes = summary.SizeBytes+drive.SizeBytes, summary.UsedBytes+drive.UsedBytes
			for cause, count := range drive.BytesWritten {
				summary.Written[cause] += count
			}
			summary.MaxWearRatio = max(summary.MaxWearRatio, drive.GetWearRatio())
		}
	}
	return summary
}
