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

  - name: Restarting
    interval: 30s
    input_series:
      - {series: 'process_start_time_seconds{instance="ill",job="tidewater"}', values: '1x10 2 stale 3 stale 4 stale 5x3'}
      - {series: 'process_start_time_seconds{instance="well",job="tidewater"}', values: '1x10 2 stale 3 stale 4x5'}
      - {series: 'up{instance="ill",job="tidewater"}', values: '1x11 0 1 0 1 0 1x3'}
      - {series: 'up{instance="well",job="tidewater"}', values: '1x11 0 1 0 1x5'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterRestarting",alertstate="firing"})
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

  - name: NotVoting
    interval: 30s
    input_series:
      - {series: 'tidewater_voting{instance="ill"}', values: '0x17 1 0x1'}
      - {series: 'tidewater_voting{instance="well"}', values: '1x17 0x2'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterNotVoting",alertstate="firing"})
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
      # It opens only between two scrapes, just before the tenth minute.
      - {series: 'tidewater_valve_positions_total{instance="ill"}', values: '0x19 900x10'}
      - {series: 'tidewater_valve_positions_total{instance="well"}', values: '900x30'}
    promql_expr_test:
      - expr: ALERTS{alertname="TidewaterValveOpen"}
        eval_time: 12m
        exp_samples: []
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
      - {series: 'tidewater_leader_changes_total{instance="ill"}', values: '0+1x20'}
      - {series: 'tidewater_leader_changes_total{instance="well"}', values: '7x10 8x9'}
      - {series: 'tidewater_view_changes_total{instance="well"}', values: '0+1x20'}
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

  - name: ReportsMissing
    interval: 30s
    input_series:
      - {series: 'tidewater_missing_reports{instance="ill"}', values: '900x30'}
      - {series: 'tidewater_missing_reports{instance="well"}', values: '9000-100x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterReportsMissing",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: ReportsLost
    interval: 30s
    input_series:
      - {series: 'tidewater_lost_reports{instance="ill"}', values: '900x30'}
      - {series: 'tidewater_lost_reports{instance="well"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterReportsLost",alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: HistoryShort
    interval: 30s
    input_series:
      - {series: 'tidewater_pruned_by_peers_positions{instance="ill"}', values: '900x30'}
      - {series: 'tidewater_lost_positions{instance="ill"}', values: '0x30'}
      - {series: 'tidewater_pruned_by_peers_positions{instance="paged"}', values: '900x30'}
      - {series: 'tidewater_lost_positions{instance="paged"}', values: '900x30'}
      - {series: 'tidewater_pruned_by_peers_positions{instance="well"}', values: '0x30'}
      - {series: 'tidewater_lost_positions{instance="well"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterHistoryShort",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: HistoryShort of reports
    interval: 30s
    input_series:
      - {series: 'tidewater_reports_pruned_by_peers{instance="ill"}', values: '5x40'}
      - {series: 'tidewater_lost_reports{instance="ill"}', values: '0x40'}
      - {series: 'tidewater_reports_pruned_by_peers{instance="well"}', values: '0x40'}
      - {series: 'tidewater_lost_reports{instance="well"}', values: '0x40'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterHistoryShort",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DiskDamaged
    interval: 30s
    input_series:
      - {series: 'tidewater_damaged_stretches_total{instance="ill"}', values: '0x5 1x15'}
      - {series: 'tidewater_damaged_stretches_total{instance="well"}', values: '3x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDiskDamaged",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: ScrubLate
    interval: 30s
    input_series:
      - {series: 'tidewater_scrub_age_seconds{instance="ill"}', values: '2600000+30x30'}
      - {series: 'tidewater_scrub_age_seconds{instance="well"}', values: '170000+30x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterScrubLate",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: ScrubLate, as it is stuck
    interval: 30s
    input_series:
      - {series: 'tidewater_scrub_stuck{instance="ill"}', values: '1x30'}
      - {series: 'tidewater_scrub_stuck{instance="well"}', values: '0x20 1x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterScrubLate",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: NoDoor
    interval: 30s
    input_series:
      - {series: 'tidewater_doors{instance="ill"}', values: '0x20'}
      - {series: 'tidewater_doors{instance="well"}', values: '1x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterNoDoor",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DoorUnlinked
    interval: 30s
    input_series:
      - {series: 'tidewater_door_linked{instance="ill"}', values: '0x20'}
      - {series: 'tidewater_door_linked{instance="well"}', values: '1x18 0x1'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDoorUnlinked",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: PeerLinkChurn
    interval: 15s
    input_series:
      - {series: 'tidewater_peer_connections_total{instance="ill",operator="3"}', values: '0+140x20'}
      - {series: 'tidewater_peer_connections_total{instance="well",operator="3"}', values: '0+3x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterPeerLinkChurn",alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DoorLinksChurn
    interval: 30s
    input_series:
      - {series: 'tidewater_door_links_ended_total{instance="ill"}', values: '0+1x20'}
      - {series: 'tidewater_door_links_ended_total{instance="well"}', values: '0x10 3x9'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDoorLinksChurn",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DoorFull
    interval: 30s
    input_series:
      - {series: 'tidewater_gateway_streams{instance="ill"}', values: '95x20'}
      - {series: 'tidewater_gateway_streams{instance="well"}', values: '85x20'}
      - {series: 'tidewater_gateway_stream_limit{instance="ill"}', values: '100x20'}
      - {series: 'tidewater_gateway_stream_limit{instance="well"}', values: '100x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDoorFull",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: DoorBehind
    interval: 30s
    input_series:
      - {series: 'tidewater_door_shed_total{instance="ill"}', values: '0+20x20'}
      - {series: 'tidewater_door_shed_total{instance="well"}', values: '0+5x20'}
      - {series: 'tidewater_gateway_transactions_total{instance="ill"}', values: '0+1000x20'}
      - {series: 'tidewater_gateway_transactions_total{instance="well"}', values: '0+1000x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterDoorBehind",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: LateStamps
    interval: 30s
    input_series:
      - {series: 'tidewater_late_frames_total{instance="ill"}', values: '0+20x20'}
      - {series: 'tidewater_late_frames_total{instance="well"}', values: '0+8x20'}
      - {series: 'tidewater_frames_total{instance="ill"}', values: '0+500x20'}
      - {series: 'tidewater_frames_total{instance="well"}', values: '0+500x20'}
      - {series: 'tidewater_door_link_frames_total{instance="ill"}', values: '0+500x20'}
      - {series: 'tidewater_door_link_frames_total{instance="well"}', values: '0+500x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterLateStamps",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: CertificateExpiring
    interval: 30s
    input_series:
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="ill"}', values: '1200000+0x20'}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="well"}', values: '1300000+0x20'}
      - {series: 'tidewater_certificate_lifetime_seconds{instance="ill"}', values: '7776000+0x20'}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="daily"}', values: '86400+0x20'}
      - {series: 'tidewater_certificate_lifetime_seconds{instance="daily"}', values: '86400+0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterCertificateExpiring",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: CertificateExpired
    interval: 30s
    input_series:
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="ill"}', values: '80000+0x20'}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="well"}', values: '90000+0x20'}
      - {series: 'tidewater_certificate_lifetime_seconds{instance="ill"}', values: '7776000+0x20'}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="daily"}', values: '86400+0x20'}
      - {series: 'tidewater_certificate_lifetime_seconds{instance="daily"}', values: '86400+0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterCertificateExpired",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BucketBehind
    interval: 30s
    input_series:
      - {series: 'tidewater_bucket_lag_seconds{instance="ill"}', values: '400+30x20'}
      - {series: 'tidewater_bucket_lag_seconds{instance="well"}', values: '200+30x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBucketBehind",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BucketHoldsPruning
    interval: 30s
    input_series:
      - {series: 'tidewater_bucket_overdue_bytes{instance="ill"}', values: '2e9x20'}
      - {series: 'tidewater_bucket_overdue_bytes{instance="well"}', values: '0x15 2e9x4'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBucketHoldsPruning",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BucketFailing
    interval: 30s
    input_series:
      - {series: 'tidewater_bucket_failures_total{instance="ill"}', values: '0+1x20'}
      - {series: 'tidewater_bucket_failures_total{instance="well"}', values: '0x10 3x9'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBucketFailing",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BucketGap
    interval: 30s
    input_series:
      - {series: 'tidewater_bucket_lacking_positions{instance="ill"}', values: '0x20'}
      - {series: 'tidewater_bucket_lacking_reports{instance="ill"}', values: '7x20'}
      - {series: 'tidewater_bucket_lacking_positions{instance="well"}', values: '0x15 7x4'}
      - {series: 'tidewater_bucket_lacking_reports{instance="well"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBucketGap",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]

  - name: BucketFalse
    interval: 30s
    input_series:
      - {series: 'tidewater_bucket_false_volumes_total{instance="ill"}', values: '1x20'}
      - {series: 'tidewater_bucket_false_volumes_total{instance="well"}', values: '0x20'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterBucketFalse",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="ill"}', value: 1}]
