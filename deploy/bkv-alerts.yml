# Prometheus alert rules for the output of `bkv metrics` (docs/unattended.md).
groups:
  - name: bkv
    rules:
      - alert: BkvMetricsStale
        expr: time() - bkv_metrics_timestamp_seconds > 1800
        labels: {severity: warning}
        annotations: {summary: "bkv metrics has not run in {{ $labels.repository }} for 30 minutes."}
      # An empty or malformed file has no samples at all.
      - alert: BkvMetricsMissing
        expr: max_over_time(bkv_metrics_timestamp_seconds[1d]) unless bkv_metrics_timestamp_seconds
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The metrics of {{ $labels.repository }} on {{ $labels.instance }} have vanished."}
      - alert: BkvRemoteUnmonitored
        expr: absent(bkv_server_health)
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "No machine reports the servers; run bkv metrics origin in one clone."}
      # The rules for servers cover the exit codes 5, 6 and 8 of a remote.
      - alert: BkvMetricsFailing
        expr: bkv_metrics_exit_code > 0 unless ignoring(server, health) (bkv_server_health{health=~"lost|unreachable"} == 1)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "bkv metrics exits {{ $value }} in {{ $labels.repository }}."}

  - name: bkv-clone
    rules:
      - alert: BkvCommitsUnsaved
        expr: time() - bkv_oldest_unsaved_timestamp_seconds > 900
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Branch {{ $labels.branch }} has commits that are not on every server."}
      - alert: BkvWatchUnhealthy
        expr: bkv_watch_healthy == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "An import or export of {{ $labels.repository }} fails or is stale; bkv status names it."}

  - name: bkv-remote
    rules:
      - alert: BkvServerLostData
        expr: bkv_server_health{health="lost"} == 1 or on(instance, repository, server) bkv_server_missing_commits > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.server }} has lost data; see docs/repair.md."}
      - alert: BkvServerUnreachable
        expr: bkv_server_health{health="unreachable"} == 1
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.server }} is unreachable, so no push is saved."}
      # A push in progress leaves one server behind for a moment, and 3,000 labs always have one.
      - alert: BkvServerBehind
        expr: bkv_server_behind_refs > 20 or ignoring(health) bkv_server_health{health="split"} == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} has differed from the other server for an hour."}
      # Large pushes are refused below min-free-space, which is 5% by default.
      - alert: BkvServerLowSpace
        expr: bkv_server_free_bytes / bkv_server_size_bytes < 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} has less than 10% of its space left."}
      - alert: BkvScrubOverdue
        expr: time() - (bkv_server_last_scrub_timestamp_seconds != 0) > 45 * 86400
        labels: {severity: warning}
        annotations: {summary: "No scrub of {{ $labels.server }} has completed for 45 days."}
      - alert: BkvNeverScrubbed
        expr: bkv_server_last_scrub_timestamp_seconds == 0
        for: 30d
        labels: {severity: warning}
        annotations: {summary: "No scrub of {{ $labels.server }} has ever completed."}
      # A watcher sends a heartbeat every hour. A restore can remove the last one.
      - alert: BkvLabSilent
        expr: time() - last_over_time(bkv_branch_heartbeat_timestamp_seconds[1d]) > 3 * 3600
        labels: {severity: warning}
        annotations: {summary: "The watcher of {{ $labels.branch }} has sent no heartbeat for 3 hours."}
      - alert: BkvLabFailing
        expr: bkv_branch_watcher_failing == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The watcher of {{ $labels.branch }} fails; bkv remote status --branches shows its error."}
