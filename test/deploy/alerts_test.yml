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
      - {series: 'stripeseal_cluster_degraded_segments{job="cluster"}', values: 7x240}
      - {series: 'stripeseal_cluster_written_bytes_total{job="cluster", kind="capacity", cause="repair"}', values: 0+1x120 120x120}
    alert_rule_test:
      - {eval_time: 2h, alertname: StripesealRepairStalled}
      - eval_time: 4h
        alertname: StripesealRepairStalled
        exp_alerts:
          - exp_labels: {job: cluster, severity: critical}
            exp_annotations: {summary: "7 segments are degraded, and repair writes nothing."}
