# Prometheus's rules for one cluster. In prometheus.yml:
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: corrow
#       static_configs: [{targets: ["n01:9400", "n02:9400"]}]  # every node
#
# Every node reports the whole cluster as it sees it. The rules take the best view, since a node that is cut
# off sees all others as lost. To watch a live run, alert on `time() - corrow_dataset_watermark / 1e9` too.
groups:
  - name: corrow
    rules:
      - alert: CorrowNodeDown
        expr: up{job="corrow"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Start it, or see \"A dead machine\" in docs/operations.md."
      - alert: CorrowNoMetrics
        expr: absent(corrow_catalog_quorum)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node serves metrics, so the cluster is down or is not scraped."
      - alert: CorrowNoQuorum
        expr: max(corrow_catalog_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The catalog has no quorum, so nothing can be written."
      - alert: CorrowDataUnreadable
        expr: max(corrow_redundancy_tolerates) < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some data can't be read. Bring machines back."
      - alert: CorrowNoFailureToSpare
        expr: max(corrow_redundancy_tolerates) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "One more failure would stop writes or make data unreadable."
      - alert: CorrowRedundancyLow
        expr: max(corrow_redundancy_tolerates) < 2
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "For six hours the cluster has not been able to lose two machines."
      - alert: CorrowNodeTakesNoWrites
        expr: max(corrow_nodes{state="unwritable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} node(s) take no writes. `corrow status` says why."
      - alert: CorrowDiskInTrouble
        expr: corrow_node_disk_state{state!~"up|retiring"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is {{ $labels.state }}."
      - alert: CorrowDiskFilling
        expr: corrow_node_disk_free_bytes / corrow_node_disk_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} has {{ $value | humanizePercentage }} free."
      - alert: CorrowDiskRots
        expr: increase(corrow_fragments_lost_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found lost or damaged fragments."
      - alert: CorrowCatalogFilling
        expr: max(corrow_catalog_bytes / corrow_catalog_quota_bytes) > 0.75
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The catalog is {{ $value | humanizePercentage }} full."
      - alert: CorrowBackupOld
        expr: time() - max(max_over_time(corrow_last_backup_timestamp_seconds[2d])) > 2 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The catalog has had no backup for two days. Run `corrow catalog backup`."
      - alert: CorrowRestoreAwaitsReview
        expr: max(corrow_restore_awaits_review) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A restore awaits agreement. Run `corrow catalog review`."
      - alert: CorrowOverloaded
        expr: sum(rate(corrow_requests_total{operation="search",outcome="overloaded"}[5m])) / sum(rate(corrow_requests_total{operation="search"}[5m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches are turned away. `corrow status` shows whose take the cores."
      - alert: CorrowInternalErrors
        expr: sum by (operation) (increase(corrow_requests_total{outcome="internal"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.operation }} has failed on a bug."
      - alert: CorrowAppendsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(corrow_request_seconds_bucket{operation="append"}[5m]))) > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One append in a hundred takes over {{ $value | humanizeDuration }}."
