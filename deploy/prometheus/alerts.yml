# The recommended alerts. Add this file to rule_files in prometheus.yml, and scrape every process.
# Each finding fires one of the first three rules. Metrics name no subject, so run `ostraka status` for it and the next step.
groups:
  - name: ostraka
    rules:
      - alert: OstrakaUnavailable
        expr: max by (kind) (ostraka_cluster_findings{severity="unavailable"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Saves or S3 requests fail: {{ $labels.kind }}" }
      - alert: OstrakaQuorumUndetermined
        expr: max by (kind) (ostraka_cluster_findings{kind="quorum_undetermined"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Saves may fail, because nothing confirms a write quorum" }
      - alert: OstrakaDegraded
        expr: max by (kind) (ostraka_cluster_findings{severity="degraded"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Redundancy has not recovered: {{ $labels.kind }}" }
      - alert: OstrakaUnstable
        # A crash loop alternates between kinds of finding, and so restarts the time of each alert above.
        expr: avg_over_time(max(ostraka_cluster_health{health="healthy"})[30m:]) < 0.5 unless on () ALERTS{alertname="OstrakaDegraded", alertstate="firing"}
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The cluster is mostly not healthy, with changing findings" }
      - alert: OstrakaNotice
        expr: max by (kind) (ostraka_cluster_findings{severity="notice"}) > 0
        for: 1h
        labels: { severity: info }
        annotations: { summary: "The cluster needs attention: {{ $labels.kind }}" }
      - alert: OstrakaDataAtRisk
        expr: max by (kind) (ostraka_cluster_findings{kind=~"file_lost|mass_outage", severity!="notice"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The cluster cannot restore redundancy by itself: {{ $labels.kind }}" }
      - alert: OstrakaNoStatus
        expr: absent(ostraka_cluster_health)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No controller leads, so no process can start and no finding is reported" }
      - alert: OstrakaNoWriteSlack
        expr: min(ostraka_cluster_tolerable_write_losses) < 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "One more loss, or none, stops an allocation's writes" }
      - alert: OstrakaDiskFilling
        expr: ostraka_node_available_bytes / ostraka_node_capacity_bytes < 0.15
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} is filling" }
      - alert: OstrakaS3Errors
        expr: sum by (status) (rate(ostraka_gateway_errors_total{status=~"500|503|507"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "S3 clients get the status {{ $labels.status }}" }
