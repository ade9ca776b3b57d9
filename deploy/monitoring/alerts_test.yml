# promtool test rules alerts_test.yml
# Each alert fires for the instance "ill", and not for "well", which is a near miss.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: Down
    interval: 30s
    input_series:
      - {series: 'up{instance="ill",job="tidewater"}', values: '0x20'}
      - {series: 'up{instance="well",job="tidewater"}', values: '1x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDown",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: NotInStep
    interval: 30s
    input_series:
      - {series: 'tidewater_in_step{instance="ill"}', values: '0x20'}
      - {series: 'tidewater_in_step{instance="well"}', values: '1x17 0x2'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterNotInStep",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: FeedLate
    interval: 30s
    input_series:
      - {series: 'tidewater_final_lag_seconds{instance="ill"}', values: '3+30x20'}
      - {series: 'tidewater_final_lag_seconds{instance="well"}', values: '0.4x19 3'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterFeedLate",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: TooFewPeers
    interval: 30s
    input_series:
      - {series: 'tidewater_operators{instance="ill"}', values: '21x20'}
      - {series: 'tidewater_peers_connected{instance="ill"}', values: '14x20'}
      - {series: 'tidewater_operators{instance="well"}', values: '21x20'}
      - {series: 'tidewater_peers_connected{instance="well"}', values: '15x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterTooFewPeers",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: Equivocation
    interval: 30s
    input_series:
      - {series: 'tidewater_forked_operators{instance="ill"}', values: '0x20'}
      - {series: 'tidewater_double_voting_operators{instance="ill"}', values: '1x20'}
      - {series: 'tidewater_forked_operators{instance="well"}', values: '0x20'}
      - {series: 'tidewater_double_voting_operators{instance="well"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterEquivocation",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: TransactionStuck
    interval: 30s
    input_series:
      - {series: 'tidewater_oldest_pending_age_seconds{instance="ill"}', values: '5x20'}
      - {series: 'tidewater_final_lag_seconds{instance="ill"}', values: '0.4x20'}
      - {series: 'tidewater_oldest_pending_age_seconds{instance="well"}', values: '5x20'}
      - {series: 'tidewater_final_lag_seconds{instance="well"}', values: '4x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterTransactionStuck",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: ValveOpen
    interval: 30s
    input_series:
      - {series: 'tidewater_valve_floor_seconds{instance="ill"}', values: '0.002x20'}
      - {series: 'tidewater_valve_floor_seconds{instance="well"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterValveOpen",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: Shedding
    interval: 30s
    input_series:
      - {series: 'tidewater_gateway_refusals_total{instance="ill",code="busy"}', values: '0+500x20'}
      - {series: 'tidewater_gateway_transactions_total{instance="ill"}', values: '0+10000x20'}
      - {series: 'tidewater_gateway_refusals_total{instance="well",code="busy"}', values: '0+50x20'}
      - {series: 'tidewater_gateway_transactions_total{instance="well"}', values: '0+10000x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterShedding",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: Shedding by advice
    interval: 30s
    input_series:
      - {series: 'tidewater_gateway_account_advice{instance="ill"}', values: '300x20'}
      - {series: 'tidewater_gateway_account_advice{instance="well"}', values: '20000x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterShedding",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: LeadersChurn
    interval: 30s
    input_series:
      - {series: 'tidewater_view_changes_total{instance="ill"}', values: '0+1x20'}
      - {series: 'tidewater_view_changes_total{instance="well"}', values: '7x10 8x9'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterLeadersChurn",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: PeerLagging
    interval: 30s
    input_series:
      - {series: 'tidewater_lane_lag_seconds{instance="ill",operator="3"}', values: '60x20'}
      - {series: 'tidewater_final_lag_seconds{instance="ill"}', values: '0.4x20'}
      - {series: 'tidewater_lane_lag_seconds{instance="well",operator="3"}', values: '60x20'}
      - {series: 'tidewater_final_lag_seconds{instance="well"}', values: '60x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterPeerLagging",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: PeerDissents
    interval: 30s
    input_series:
      - {series: 'tidewater_lane_minority_dissents_total{instance="ill",operator="3"}', values: '0+270x20'}
      - {series: 'tidewater_lane_pairs_total{instance="ill",operator="3"}', values: '0+1000x20'}
      - {series: 'tidewater_lane_minority_dissents_total{instance="well",operator="3"}', values: '0+50x20'}
      - {series: 'tidewater_lane_pairs_total{instance="well",operator="3"}', values: '0+60x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterPeerDissents",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DiskFilling
    interval: 1m
    input_series:
      - {series: 'tidewater_disk_free_bytes{instance="filling"}', values: '700e9-2e9x40'}
      - {series: 'tidewater_disk_free_bytes{instance="low"}', values: '2e9x40'}
      - {series: 'tidewater_disk_free_bytes{instance="well"}', values: '900e9-2e9x40'}
      - {series: 'tidewater_disk_free_bytes{instance="pruning"}', values: '3e9x40'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDiskFilling",alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{instance="filling"}', value: 1}, {labels: '{instance="low"}', value: 1}]

  - name: SlowDisk
    interval: 30s
    input_series:
      - {series: 'tidewater_work_seconds_sum{instance="ill",stage="sync"}', values: '0+30x20'}
      - {series: 'tidewater_work_seconds_count{instance="ill",stage="sync"}', values: '0+300x20'}
      - {series: 'tidewater_work_seconds_sum{instance="well",stage="sync"}', values: '0+1x20'}
      - {series: 'tidewater_work_seconds_count{instance="well",stage="sync"}', values: '0+300x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterSlowDisk",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: ClockOff
    interval: 30s
    input_series:
      - {series: 'tidewater_wall_clock_ahead_seconds{instance="ill"}', values: '-1+0x20'}
      - {series: 'tidewater_wall_clock_ahead_seconds{instance="well"}', values: '0.01x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterClockOff",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BadPeerMessages
    interval: 30s
    input_series:
      - {series: 'tidewater_bad_peer_messages_total{instance="ill"}', values: '0x18 1x1'}
      - {series: 'tidewater_bad_peer_messages_total{instance="well"}', values: '4x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBadPeerMessages",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: HistoryLost
    interval: 30s
    input_series:
      - {series: 'tidewater_lost_positions{instance="ill"}', values: '900x30'}
      - {series: 'tidewater_lost_positions{instance="well"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterHistoryLost",alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: HistoryMissing
    interval: 30s
    input_series:
      - {series: 'tidewater_missing_positions{instance="ill"}', values: '900x30'}
      - {series: 'tidewater_missing_positions{instance="well"}', values: '9000-100x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterHistoryMissing",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]
