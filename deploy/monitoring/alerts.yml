# Prometheus alert rules for one operator, its doors and its followers. "page" needs someone now, and "warn" can wait for the morning.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The node or door does not answer."
          description: "Read the end of its log. A node stops itself when its disk is full or fails."

      - alert: TidewaterRestarting
        expr: changes(process_start_time_seconds[10m]) > 3 and up{job="tidewater"}
        labels: {severity: page}
        annotations:
          summary: "The node or door has started more than three times in ten minutes."
          description: "Read its log before each start. If that gives no cause, see whether the kernel ended it for want of memory."

      - alert: TidewaterNotInStep
        expr: tidewater_in_step == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The node is not in step with the network."
          description: "/health/ready on the client port says why. Do not restart a node that is catching up."

      - alert: TidewaterNotVoting
        expr: avg_over_time(tidewater_voting[2m]) < 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "This operator does not vote, so it counts as one of the f faulty."
          description: "After an empty or old disk it waits for its peers' leave, and tidewater status says why. Replace no other disk, and restart no other operator, until it votes."

      - alert: TidewaterFeedLate
        expr: tidewater_final_lag_seconds > 2
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The feed is more than 2 s late here, and past 2.5 s new transactions are refused."
          description: "Run tidewater status to see whether it is this node or the network."

      - alert: TidewaterTooFewPeers
        expr: tidewater_operators - 1 - tidewater_peers_connected > (tidewater_operators - 1) / 4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "More than f operators are out of reach."
          description: "Check this machine's network and firewall, then call the other operators."

      - alert: TidewaterPeerLinkChurn
        expr: increase(tidewater_peer_connections_total[1m]) > 30
        labels: {severity: page}
        annotations:
          summary: "The link to operator {{ $labels.operator }} is made again and again."
          description: "Two processes with one key do that, yours or theirs. The log gives the cause."

      - alert: TidewaterEquivocation
        expr: tidewater_forked_operators + tidewater_double_voting_operators > 0
        labels: {severity: page}
        annotations:
          summary: "An operator has signed conflicting reports or votes."
          description: "Make sure that only one process has your key. tidewater audit names an operator whose reports fork."

      - alert: TidewaterTransactionStuck
        expr: tidewater_oldest_pending_age_seconds > 2 and tidewater_final_lag_seconds < 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "Blocks are final on time, but a transaction has been pending for over 2 s."
          description: "Look at the valve and at each operator's dissent, then run tidewater audit."

      - alert: TidewaterValveOpen
        expr: increase(tidewater_valve_positions_total[1m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "The valve was open in the last minute, so lying operators could win close races."
          description: "Planted cycles or heavy packet loss open it. Run tidewater audit --last 2m --skip-signatures. Act on accounts marked YES and operators marked AT FAULT, never on CANNOT TELL alone."

      - alert: TidewaterShedding
        expr: rate(tidewater_gateway_refusals_total{code="busy"}[1m]) / ignoring (code) (rate(tidewater_gateway_transactions_total[1m]) + rate(tidewater_door_link_transactions_total[1m]) or rate(tidewater_gateway_transactions_total[1m])) > 0.01 or min_over_time(tidewater_gateway_account_advice[1m]) < 20000
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "Over 1% of transactions are refused as busy, or clients are asked to hold back."
          description: "The network is over its capacity. Look at the work by stage to see whether this node is the slow one."

      - alert: TidewaterLeadersChurn
        expr: increase(tidewater_leader_changes_total[10m]) > 10
        labels: {severity: warn}
        annotations:
          summary: "The leader changed more than 10 times in 10 minutes."
          description: "Look for an overloaded machine or a bad link among the leaders."

      - alert: TidewaterPeerLagging
        expr: tidewater_lane_lag_seconds > 2 and ignoring (operator) tidewater_final_lag_seconds < 2
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "The reports of operator {{ $labels.operator }} are late or have stopped."
          description: "It counts as one of the f faulty. Tell that operator."

      - alert: TidewaterPeerDissents
        expr: rate(tidewater_lane_minority_dissents_total[5m]) / (rate(tidewater_lane_pairs_total[5m]) > 5) > 0.2
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Operator {{ $labels.operator }} reports over 20% of neighbours in an order that at most f share."
          description: "Distance can do that too. Compare it with the others at its site, and run tidewater audit."

      - alert: TidewaterDiskFilling
        expr: predict_linear(tidewater_disk_free_bytes[30m], 6 * 3600) < 0 or tidewater_disk_free_bytes < 2 * 2^30
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The data's disk has under 2 GiB free, or will be full within 6 hours."
          description: "The node stops when it is full, and equal disks fill at all operators together. Enlarge it, or set retain."

      - alert: TidewaterSlowDisk
        expr: rate(tidewater_work_seconds_sum{stage="sync"}[1m]) / rate(tidewater_work_seconds_count{stage="sync"}[1m]) > 0.05
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "A sync of the log takes over 50 ms on average."
          description: "Every report and vote waits for one. Give the node a local SSD of its own."

      - alert: TidewaterClockOff
        expr: abs(tidewater_wall_clock_ahead_seconds) > 0.25
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "This machine's clock is over 250 ms from the other operators'."
          description: "The node steers by theirs meanwhile. Mend the time service."

      - alert: TidewaterBadPeerMessages
        expr: increase(tidewater_bad_peer_messages_total[5m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "A peer sent a malformed or badly signed message."
          description: "The log names it. Compare the format versions in tidewater version."

      - alert: TidewaterHistoryMissing
        expr: tidewater_missing_positions > 0 and deriv(tidewater_missing_positions[5m]) >= 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "Part of the feed is missing here, and is not being fetched."
          description: "Too few peers answer. Replace no disk until this operator is ready."

      - alert: TidewaterHistoryLost
        expr: tidewater_lost_positions > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Part of the feed is missing here, and no peer offers it."
          description: "The log names the positions. Keep every disk and copy, and bring back any operator that is down. If the peers pruned them, setting retain accepts that."

      - alert: TidewaterReportsMissing
        expr: tidewater_missing_reports > 0 and deriv(tidewater_missing_reports[5m]) >= 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The reports of some blocks are missing here, and are not being fetched."
          description: "Too few peers answer. Replace no disk until this operator is ready."

      - alert: TidewaterReportsLost
        expr: tidewater_lost_reports > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "No peer offers the reports of some blocks, so they cannot be audited."
          description: "The log names the blocks. Bring back any operator that is down, and keep its disk. A follower needs an upstream node that keeps them."

      - alert: TidewaterHistoryShort
        expr: tidewater_pruned_by_peers_positions > 0 and tidewater_lost_positions == 0 or tidewater_reports_pruned_by_peers > 0 and tidewater_lost_reports == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "This node holds less of the feed or the reports than its retain allows, as its peers pruned it first."
          description: "Make sure that a follower has that part. It ends once this node's own retention passes it."

      - alert: TidewaterDiskDamaged
        expr: increase(tidewater_damaged_stretches_total[1d]) > 0
        labels: {severity: warn}
        annotations:
          summary: "The scrub found damaged data within the last day."
          description: "The node fetches it again, and its log names the file. Check the disk, and replace it if this recurs."

      - alert: TidewaterBucketBehind
        expr: tidewater_bucket_lag_seconds > 900
        labels: {severity: warn}
        annotations:
          summary: "History has waited over 15 minutes to be uploaded."
          description: "That is usual while a new bucket or a new disk is filled. Otherwise the bucket is away, full or too slow: read the log."

      - alert: TidewaterBucketHoldsPruning
        expr: tidewater_bucket_overdue_bytes > 2^30
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk has 1 GiB more than retain, since the bucket has not confirmed its oldest history."
          description: "Mend the bucket before the disk fills. Removing the setting frees the disk, but gives that history up."

      - alert: TidewaterBucketFailing
        expr: increase(tidewater_bucket_failures_total[3m]) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Requests to the bucket keep failing."
          description: "The log gives the cause. Readers of pruned history are told not_held meanwhile."

      - alert: TidewaterBucketFalse
        expr: tidewater_bucket_false_volumes_total > 0 unless tidewater_bucket_false_volumes_total == tidewater_bucket_false_volumes_total offset 1d
        labels: {severity: page}
        annotations:
          summary: "A volume in the bucket proved lost, damaged or false within the last day."
          description: "Nothing false was served. The node puts that part back from its disk or from other nodes. Find out what is wrong with the bucket."

      - alert: TidewaterBucketGap
        expr: tidewater_bucket_lacking_positions + tidewater_bucket_lacking_reports > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The bucket lacks history that the disk lacks too."
          description: "The log names what no node offers. Bring back any node that is down, or copy in another bucket's objects."

      - alert: TidewaterScrubLate
        expr: tidewater_scrub_age_seconds > 30 * 86400 or tidewater_scrub_stuck == 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "Some stored data cannot be read, or has not been checked for 30 days."
          description: "The log says if the scrub cannot read a file. Otherwise there is more than it can cover: set retain."

      - alert: TidewaterNoDoor
        expr: tidewater_doors == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The public cannot reach this operator: its own door is off, and every other is down or reserved."
          description: "Read the doors' logs, or /status on their admin ports. They say why they have no link."

      - alert: TidewaterDoorUnlinked
        expr: tidewater_door_linked == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "This door cannot reach its core, and turns every client away."
          description: "/status on its admin port says why. Check the core, the network between them, and door_keys."

      - alert: TidewaterDoorLinksChurn
        expr: increase(tidewater_door_links_ended_total[10m]) > 5
        labels: {severity: warn}
        annotations:
          summary: "Links between doors and the core ended more than 5 times in 10 minutes."
          description: "Each time that door's clients must move. The log gives the cause."

      - alert: TidewaterDoorFull
        expr: tidewater_gateway_streams / tidewater_gateway_stream_limit > 0.9
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "This door holds over 90% of the streams that it can."
          description: "Add a door, or raise its memory setting and its limit on open files."

      - alert: TidewaterDoorBehind
        expr: rate(tidewater_door_shed_total[1m]) / rate(tidewater_gateway_transactions_total[1m]) > 0.01
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "This door refuses over 1% of transactions unchecked."
          description: "If its processors are full, add a door. If not, the core is giving it no credit."

      - alert: TidewaterLateStamps
        expr: rate(tidewater_late_frames_total[1m]) / (rate(tidewater_frames_total[1m]) + rate(tidewater_door_link_frames_total[1m])) > 0.01
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Over 1% of frames reach the lane too late for the time at which they were read."
          description: "This operator refuses those frames. Look for a door that is overloaded, or far from the core."

      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 14 * 86400
          unless tidewater_certificate_expiry_timestamp_seconds - time() > tidewater_certificate_lifetime_seconds / 6
        labels: {severity: warn}
        annotations:
          summary: "The certificate that clients see expires within 14 days, and is in the last sixth of its life."
          description: "Replace the files of tls_cert and tls_key. The node needs no restart."

      - alert: TidewaterCertificateExpired
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 86400
          unless tidewater_certificate_expiry_timestamp_seconds - time() > tidewater_certificate_lifetime_seconds / 24
        labels: {severity: page}
        annotations:
          summary: "The certificate that clients see has expired, or is about to."
          description: "After that no client can connect. If the files are new, the log says why they are not used."
