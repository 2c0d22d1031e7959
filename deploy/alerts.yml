# Prometheus alert rules for the jobs in prometheus.yml. docs/alerts.md has an entry for each.
# A cluster alert needs all scraped nodes to agree, because one of them may be cut off.
groups:
  - name: stripeseal
    rules:
      - alert: StripesealUnavailable
        expr: min by (job) (stripeseal_cluster_health{health="unavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard has no quorum or has unreadable data."
      - alert: StripesealNoFailureMargin
        expr: max by (job) (stripeseal_cluster_survivable_failures) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "One more failure makes data unavailable."
      - alert: StripesealControlUnavailable
        expr: max by (job) (stripeseal_cluster_control_available) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The control group has no leader."
      - alert: StripesealClusterMetricsAbsent
        expr: absent(stripeseal_cluster_health)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node reports the cluster's health."
      - alert: StripesealDegraded
        expr: max by (job) (stripeseal_cluster_health{health="ok"}) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Redundancy has been reduced, or writes refused, for an hour."
      - alert: StripesealNodeDown
        expr: up{job="stripeseal"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: StripesealNodeDemoted
        expr: max by (job, id, address) (stripeseal_cluster_node_demoted{fault!="slow"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.id }} ({{ $labels.address }}) is unreachable for its peers, or flapping."
      - alert: StripesealNodeSlow
        expr: max by (job, id, address) (stripeseal_cluster_node_demoted{fault="slow"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The processor, link or SSD of node {{ $labels.id }} ({{ $labels.address }}) is slow. `stripeseal status` has the evidence."
      - alert: StripesealDiskSlow
        expr: max by (job, id, address) (stripeseal_cluster_node_slow_disk) == 1
        labels: {severity: warning}
        annotations:
          summary: "A capacity disk of node {{ $labels.id }} ({{ $labels.address }}) is slow. `stripeseal status` names it."
      # Repair waits by design for a node that is down and not lost: in a hold, or in the repair delay.
      - alert: StripesealRepairStalled
        expr: >-
          min by (job) (min_over_time(stripeseal_cluster_degraded_segments[1h])
          + min_over_time(stripeseal_cluster_degraded_checkpoint_stripes[1h])) > 0
          and max by (job) (increase(stripeseal_cluster_written_bytes_total{kind="capacity", cause="repair"}[1h])) == 0
          unless min by (job) (min_over_time(stripeseal_cluster_nodes{state="down"}[15m])) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes are degraded, and repair writes nothing."
      - alert: StripesealDiskFailed
        expr: stripeseal_disk_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.device }} of {{ $labels.instance }} is out of service."
      - alert: StripesealCorruptChunks
        expr: increase(stripeseal_disk_corrupt_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.device }} of {{ $labels.instance }} returned corrupt chunks."
      - alert: StripesealCapacityLow
        expr: max by (job) (stripeseal_cluster_capacity_used_bytes / stripeseal_cluster_capacity_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The capacity disks are {{ $value | humanizePercentage }} full."
      - alert: StripesealSSDSpaceLow
        expr: max by (job, id, address) (stripeseal_cluster_node_ssd_low) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The SSD of node {{ $labels.id }} ({{ $labels.address }}) is full or nearly full."
      - alert: StripesealFileSystemFull
        expr: max by (job, id, address) (stripeseal_cluster_node_file_system_full) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The file systems of the capacity disks of node {{ $labels.id }} ({{ $labels.address }}) are full."
      - alert: StripesealStagingFilling
        expr: stripeseal_journal_used_bytes / stripeseal_journal_capacity_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The journal of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: StripesealRequestsRefused
        expr: >-
          sum by (job, outcome) (rate(stripeseal_s3_requests_total{outcome=~"full|overloaded|unavailable|unknown_outcome"}[5m])) > 0
          or sum by (job, outcome) (rate(stripeseal_shard_requests_total{outcome=~"full|overloaded|unavailable"}[5m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Requests end as {{ $labels.outcome }}."
      - alert: StripesealWritesRefused
        expr: stripeseal_refusing_writes == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The shards that {{ $labels.instance }} leads refuse writes."
      - alert: StripesealAmplificationHigh
        expr: max by (job) (stripeseal_cluster_capacity_amplification) > 2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Capacity disks take {{ $value | humanize }} bytes per logical byte."
      - alert: StripesealCompactionBehind
        expr: min by (job) (stripeseal_cluster_reclaim_backlog_bytes / stripeseal_cluster_live_bytes) > 2
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The compaction backlog is {{ $value | humanize }} times the live bytes."
      - alert: StripesealCheckpointBehind
        expr: max by (job) (stripeseal_cluster_checkpoint_lag_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "An index checkpoint lags by {{ $value | humanizeDuration }}."
      - alert: StripesealExpiryPaused
        expr: max by (job) (stripeseal_cluster_expiry_paused) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Expiry is paused until the clocks are corrected or the time is confirmed.
      - alert: StripesealQuotaNearlyReached
        expr: max by (job, bucket) (stripeseal_cluster_bucket_quota_ratio) >= 0.8
        labels: {severity: warning}
        annotations:
          summary: "The bucket {{ $labels.bucket }} uses {{ $value | humanizePercentage }} of its quota."
      - alert: StripesealBackupLagging
        expr: max by (job, bucket, prefix) (stripeseal_cluster_replication_lag_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "The backup of {{ $labels.bucket }} is over 5 minutes behind its source, or not complete yet."
      - alert: StripesealBackupSuspended
        expr: max by (job, bucket, prefix) (stripeseal_cluster_replication_suspended) == 1
        labels: {severity: critical}
        annotations:
          summary: "The source of the backup {{ $labels.bucket }} may have lost data, so its deletes are not copied."
      - alert: StripesealBackupConfigurationStale
        expr: max by (job, bucket, prefix) (stripeseal_cluster_replication_configuration_failing) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backup of {{ $labels.bucket }} fails to copy the configuration, the audit log or the purges."
      - alert: StripesealDriveWorn
        expr: max by (job, kind) (stripeseal_cluster_max_wear_ratio) > 0.8
        labels: {severity: warning}
        annotations:
          summary: "A drive ({{ $labels.kind }}) has used {{ $value | humanizePercentage }} of its rating."
      - alert: StripesealCertificateExpiring
        expr: stripeseal_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: StripesealWritesSlow
        expr: >-
          1 - sum by (job) (rate(stripeseal_s3_request_seconds_bucket{method=~"PUT|DELETE", le="0.02"}[5m]))
          / sum by (job) (rate(stripeseal_s3_request_seconds_count{method=~"PUT|DELETE"}[5m])) > 0.01
          and sum by (job) (rate(stripeseal_s3_request_seconds_count{method=~"PUT|DELETE"}[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of S3 writes take over 20 ms."
      - alert: StripesealReadsSlow
        expr: >-
          1 - sum by (job) (rate(stripeseal_s3_request_seconds_bucket{method="GET", le="0.1"}[5m]))
          / sum by (job) (rate(stripeseal_s3_request_seconds_count{method="GET"}[5m])) > 0.01
          and sum by (job) (rate(stripeseal_s3_request_seconds_count{method="GET"}[5m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of S3 reads take over 100 ms."
      - alert: StripesealWritesStalled
        expr: >-
          increase(stripeseal_shard_request_seconds_count{method="write"}[5m])
          - ignoring (le) increase(stripeseal_shard_request_seconds_bucket{method="write", le="1.5"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes to the shards of {{ $labels.instance }} keep taking over 1.5 s."
