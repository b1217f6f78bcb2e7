# `make lint` runs these cases with `promtool test rules`. Time starts at 0.
rule_files: [bkv-alerts.yml]
evaluation_interval: 5m
tests:
  - name: a healthy fleet raises no alert
    interval: 5m
    input_series:
      - {series: 'bkv_metrics_timestamp_seconds{repository="r"}', values: 0+300x48}
      - {series: 'bkv_metrics_exit_code{repository="r"}', values: 0x48}
      - {series: 'bkv_oldest_unsaved_timestamp_seconds{branch="lab/1"}', values: -60+300x48}
      - {series: 'bkv_watch_healthy{repository="r"}', values: 1x48}
      - {series: 'bkv_server_health{server="a", health="behind"}', values: 1x48}
      - {series: 'bkv_server_health{server="a", health="lost"}', values: 0x48}
      - {series: 'bkv_server_health{server="a", health="split"}', values: 0x48}
      - {series: 'bkv_server_health{server="a", health="unreachable"}', values: 0 1 1 0x45}
      - {series: 'bkv_server_behind_refs{server="a"}', values: 3x48}
      - {series: 'bkv_server_missing_commits{server="a"}', values: 0x48}
      - {series: 'bkv_server_free_bytes{server="a"}', values: 11x48}
      - {series: 'bkv_server_size_bytes{server="a"}', values: 100x48}
      - {series: 'bkv_server_last_scrub_timestamp_seconds{server="a"}', values: 0x48}
      - {series: 'bkv_branch_heartbeat_timestamp_seconds{branch="lab/1"}', values: -3600+300x48}
      - {series: 'bkv_branch_watcher_failing{branch="lab/1"}', values: 1 1 0x46}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[4h])', eval_time: 4h, exp_samples: []}

  - name: each fault raises its own alert
    interval: 5m
    input_series:
      - {series: 'bkv_metrics_timestamp_seconds{repository="stopped"}', values: 0x48}
      - {series: 'bkv_metrics_exit_code{repository="broken"}', values: 2x48}
      - {series: 'bkv_metrics_exit_code{repository="admin"}', values: 8x48}
      - {series: 'bkv_oldest_unsaved_timestamp_seconds{branch="lab/1"}', values: 0x48}
      - {series: 'bkv_watch_healthy{repository="lab"}', values: 0x48}
      - {series: 'bkv_server_health{repository="admin", server="a", health="lost"}', values: 1x48}
      - {series: 'bkv_server_missing_commits{repository="admin", server="a"}', values: 2x48}
      - {series: 'bkv_server_health{repository="admin", server="b", health="unreachable"}', values: 1x48}
      - {series: 'bkv_server_missing_commits{server="c"}', values: 1x48}
      - {series: 'bkv_server_behind_refs{server="c"}', values: 500x48}
      - {series: 'bkv_server_health{server="d", health="split"}', values: 1x48}
      - {series: 'bkv_server_free_bytes{server="c"}', values: 0x48}
      - {series: 'bkv_server_size_bytes{server="c"}', values: 100x48}
      - {series: 'bkv_server_last_scrub_timestamp_seconds{server="c"}', values: -4000000x48}
      - {series: 'bkv_branch_heartbeat_timestamp_seconds{branch="lab/2"}', values: 0x48}
      - {series: 'bkv_branch_watcher_failing{branch="lab/3"}', values: 1x48}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="BkvMetricsStale"}', value: 1}
          - {labels: '{alertname="BkvMetricsFailing"}', value: 1}
          - {labels: '{alertname="BkvCommitsUnsaved"}', value: 1}
          - {labels: '{alertname="BkvWatchUnhealthy"}', value: 1}
          - {labels: '{alertname="BkvServerLostData"}', value: 2}
          - {labels: '{alertname="BkvServerUnreachable"}', value: 1}
          - {labels: '{alertname="BkvServerBehind"}', value: 2}
          - {labels: '{alertname="BkvServerLowSpace"}', value: 1}
          - {labels: '{alertname="BkvScrubOverdue"}', value: 1}
          - {labels: '{alertname="BkvLabSilent"}', value: 1}
          - {labels: '{alertname="BkvLabFailing"}', value: 1}

  - name: a series that vanishes raises an alert
    interval: 5m
    input_series:
      - {series: 'bkv_metrics_timestamp_seconds{repository="empty"}', values: 0+300x6 stale}
      - {series: 'bkv_metrics_timestamp_seconds{repository="admin"}', values: 0+300x48}
      - {series: 'bkv_server_health{server="a", health="lost"}', values: 0x48}
      - {series: 'bkv_branch_heartbeat_timestamp_seconds{branch="lab/1"}', values: 0x6 stale}
    promql_expr_test:
      - expr: 'count by (alertname, repository, branch) (ALERTS{alertstate="firing"})'
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="BkvMetricsMissing", repository="empty"}', value: 1}
          - {labels: '{alertname="BkvLabSilent", branch="lab/1"}', value: 1}

  - name: a remote without any series raises an alert
    interval: 5m
    input_series:
      - {series: 'bkv_metrics_timestamp_seconds{repository="lab"}', values: 0+300x48}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 4h
        exp_samples: [{labels: '{alertname="BkvRemoteUnmonitored"}', value: 1}]

  - name: a new server has 30 days for its first scrub
    interval: 5m
    input_series:
      - {series: 'bkv_server_health{server="a", health="lost"}', values: 0x9000}
      - {series: 'bkv_server_last_scrub_timestamp_seconds{server="a"}', values: 0x9000}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 29d, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 31d
        exp_samples: [{labels: '{alertname="BkvNeverScrubbed"}', value: 1}]
