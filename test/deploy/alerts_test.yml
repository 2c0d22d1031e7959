rule_files: [../../deploy/alerts.yml]
tests:
  - name: one isolated node does not raise a cluster alert
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_health{job="cluster", instance="a", health="unavailable"}', values: 1x10}
      - {series: 'stripeseal_cluster_health{job="cluster", instance="b", health="unavailable"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: StripesealUnavailable}
      - eval_time: 8m
        alertname: StripesealUnavailable
        exp_alerts:
          - exp_labels: {job: cluster, severity: critical}
            exp_annotations: {summary: A shard has no quorum or has unreadable data.}
  - name: repair is stalled only once it stops writing
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_degraded_segments{job="cluster"}', values: 5x240}
      - {series: 'stripeseal_cluster_degraded_checkpoint_stripes{job="cluster"}', values: 2x240}
      - {series: 'stripeseal_cluster_written_bytes_total{job="cluster", kind="capacity", cause="repair"}', values: 0+1x120 120x120}
    alert_rule_test:
      - {eval_time: 2h, alertname: StripesealRepairStalled}
      - eval_time: 4h
        alertname: StripesealRepairStalled
        exp_alerts:
          - exp_labels: {job: cluster, severity: critical}
            exp_annotations: {summary: "7 stripes are degraded, and repair writes nothing."}
  - name: repair is not stalled while a node is held, but is once the node is lost, despite the restart of another
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_degraded_segments{job="cluster"}', values: 5x300}
      - {series: 'stripeseal_cluster_degraded_checkpoint_stripes{job="cluster"}', values: 0x300}
      - {series: 'stripeseal_cluster_written_bytes_total{job="cluster", kind="capacity", cause="repair"}', values: 0x300}
      - {series: 'stripeseal_cluster_nodes{job="cluster", state="down"}', values: 1x240 0x40 1x4 0x13}
    alert_rule_test:
      - {eval_time: 2h, alertname: StripesealRepairStalled}
      - {eval_time: 250m, alertname: StripesealRepairStalled}
      - eval_time: 285m
        alertname: StripesealRepairStalled
        exp_alerts:
          - exp_labels: {job: cluster, severity: critical}
            exp_annotations: {summary: "5 stripes are degraded, and repair writes nothing."}
  - name: latency alerts follow the share of requests above each limit
    interval: 1m
    input_series:
      - {series: 'stripeseal_s3_request_seconds_count{job="nodes", method="PUT"}', values: 0+6000x60}
      - {series: 'stripeseal_s3_request_seconds_bucket{job="nodes", method="PUT", le="0.02"}', values: 0+5970x30 184800+5700x29}
      - {series: 'stripeseal_s3_request_seconds_count{job="nodes", method="GET"}', values: 0+6000x60}
      - {series: 'stripeseal_s3_request_seconds_bucket{job="nodes", method="GET", le="0.1"}', values: 0+5970x30 184800+5700x29}
      - {series: 'stripeseal_shard_request_seconds_count{instance="a", method="write"}', values: 0+6000x60}
      - {series: 'stripeseal_shard_request_seconds_bucket{instance="a", method="write", le="1.5"}', values: 0+6000x30 185999+5999x29}
    alert_rule_test:
      - {eval_time: 30m, alertname: StripesealWritesSlow}
      - {eval_time: 30m, alertname: StripesealReadsSlow}
      - {eval_time: 30m, alertname: StripesealWritesStalled}
      - eval_time: 55m
        alertname: StripesealWritesSlow
        exp_alerts:
          - exp_labels: {job: nodes, severity: warning}
            exp_annotations: {summary: 5% of S3 writes take over 20 ms.}
      - eval_time: 55m
        alertname: StripesealReadsSlow
        exp_alerts:
          - exp_labels: {job: nodes, severity: warning}
            exp_annotations: {summary: 5% of S3 reads take over 100 ms.}
      - eval_time: 55m
        alertname: StripesealWritesStalled
        exp_alerts:
          - exp_labels: {instance: a, method: write, severity: warning}
            exp_annotations: {summary: Writes to the shards of a keep taking over 1.5 s.}
  - name: a pause of expiry raises an alert once it lasts
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_expiry_paused{job="cluster"}', values: 0 1 0 1x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: StripesealExpiryPaused}
      - eval_time: 10m
        alertname: StripesealExpiryPaused
        exp_alerts:
          - exp_labels: {job: cluster, severity: warning}
            exp_annotations: {summary: Expiry is paused until the clocks are corrected or the time is confirmed.}
  - name: a demoted node is named once, also if its fault changes
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_node_demoted{job="cluster", instance="a", id="7", address="g", fault="flapping"}', values: 1 stale}
      - {series: 'stripeseal_cluster_node_demoted{job="cluster", instance="b", id="7", address="g", fault="unreachable"}', values: _ 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: StripesealNodeDemoted
        exp_alerts:
          - exp_labels: {job: cluster, id: "7", address: g, severity: warning}
            exp_annotations: {summary: "Node 7 (g) is unreachable for its peers, or flapping."}
  - name: a slow node and a slow disk are named at once
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_node_demoted{job="cluster", instance="a", id="7", address="g", fault="slow"}', values: 1 1}
      - {series: 'stripeseal_cluster_node_slow_disk{job="cluster", instance="a", id="8", address="h"}', values: 1 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: StripesealNodeDemoted}
      - eval_time: 0m
        alertname: StripesealNodeSlow
        exp_alerts:
          - exp_labels: {job: cluster, id: "7", address: g, severity: warning}
            exp_annotations: {summary: "The processor, link or SSD of node 7 (g) is slow. `stripeseal status` has the evidence."}
      - eval_time: 0m
        alertname: StripesealDiskSlow
        exp_alerts:
          - exp_labels: {job: cluster, id: "8", address: h, severity: warning}
            exp_annotations: {summary: "A capacity disk of node 8 (h) is slow. `stripeseal status` names it."}
  - name: a bucket is named from 80% of its quota
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_bucket_quota_ratio{job="cluster", bucket="site-a"}', values: 0.79 0.8}
    alert_rule_test:
      - {eval_time: 0m, alertname: StripesealQuotaNearlyReached}
      - eval_time: 1m
        alertname: StripesealQuotaNearlyReached
        exp_alerts:
          - exp_labels: {job: cluster, bucket: site-a, severity: warning}
            exp_annotations: {summary: The bucket site-a uses 80% of its quota.}
  - name: a backup that lags, was never complete, or is suspended
    interval: 1m
    input_series:
      - {series: 'stripeseal_cluster_replication_lag_seconds{job="cluster", bucket="slides"}', values: 300 301 Inf}
      - {series: 'stripeseal_cluster_replication_suspended{job="cluster", bucket="slides"}', values: 0 1}
    alert_rule_test:
      - {eval_time: 0m, alertname: StripesealBackupLagging}
      - {eval_time: 0m, alertname: StripesealBackupSuspended}
      - eval_time: 2m
        alertname: StripesealBackupLagging
        exp_alerts:
          - exp_labels: {job: cluster, bucket: slides, severity: critical}
            exp_annotations: {summary: "The backup of slides is over 5 minutes behind its source, or not complete yet."}
      - eval_time: 1m
        alertname: StripesealBackupSuspended
        exp_alerts:
          - exp_labels: {job: cluster, bucket: slides, severity: critical}
            exp_annotations: {summary: "The source of the backup slides may have lost data, so its deletes are not copied."}
