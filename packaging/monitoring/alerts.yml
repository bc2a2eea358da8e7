# Prometheus alert rules for gateways that are scraped under the job name "vuora".
# A gateway cannot judge the promises as `vuora check` does, so these rules watch the signs that it can measure.
groups:
  - name: vuora-promises
    rules:
      - alert: VuoraFramesLost
        expr: >-
          sum without (reason) (rate(vuora_lost_frames_total{reason!="encoder_skipped"}[5m]))
          > 0.02 * rate(vuora_shown_frames_total[5m])
        for: 10m
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: Clients of {{ $labels.instance }} lose more than 2 frames for every 100 shown.
          action: >-
            Read the reasons on the dashboard. Find the sessions with `vuora status --gateway ID`, and their
            bottleneck with `vuora status --session ID`.
      - alert: VuoraFrameLossUnexplained
        expr: increase(vuora_lost_frames_total{reason="unknown"}[10m]) > 0
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: Clients of {{ $labels.instance }} lost frames without a known reason.
          action: Find the sessions with `vuora ledger`, and report a defect with the gateway's log.
      - alert: VuoraQueueDeadlineExceeded
        expr: >-
          delta((vuora_queue_delay_seconds_count - ignoring (le) vuora_queue_delay_seconds_bucket{le="0.25"})[10m:1m])
          > 0
        labels: { severity: critical, promise: "2" }
        annotations:
          summary: "{{ $labels.instance }} sent frames that had waited more than 250 ms."
          action: Check the host for stalls (CPU steal, swapping), and run `vuora drain` if they continue.
      - alert: VuoraFramesExpiring
        expr: >-
          rate(vuora_discarded_frames_total{reason="deadline_expired"}[5m])
          > ignoring (reason) 0.001 * rate(vuora_received_frames_total[5m])
        for: 10m
        labels: { severity: warning, promise: "2" }
        annotations:
          summary: More than 0.1% of the frames on {{ $labels.instance }} reach their deadline unsent.
          action: Check the gateway's CPU load and the network from the desktops. Add a gateway if it is congested.
      - alert: VuoraDebtForgiven
        expr: >-
          increase(vuora_forgiven_debt_bytes_total[10m]) > 0.05 * vuora_uplink_capacity_bytes_per_second
        labels: { severity: warning, promise: "3" }
        annotations:
          summary: "{{ $labels.instance }} stalled for longer than it can repay, so sessions missed their shares."
          action: Give the gateway dedicated cores or raise thread_count. Run `vuora drain` if the host is faulty.
      - alert: VuoraFairShareLow
        expr: vuora_fair_share_bytes_per_second * vuora_min_session_weight < 4e6 / 8
        for: 10m
        labels: { severity: warning, promise: "3" }
        annotations:
          summary: The fair share on {{ $labels.instance }} is under 4 Mbps.
          action: Sessions move away if another gateway has room. Check `vuora status`, and add a gateway.
      - alert: VuoraLedgerDiskFailing
        expr: increase(vuora_ledger_disk_errors_total[5m]) > 0 or vuora_ledger_disk_backlog_seconds > 30
        labels: { severity: critical, promise: "4" }
        annotations:
          summary: "{{ $labels.instance }} cannot write its ledger log."
          action: >-
            Read disk_error in `vuora status --gateway ID`, and free or repair the disk. Do not reboot the host
            while vuora_ledger_unsaved_entries is above 0.
      - alert: VuoraLedgerLogCorrupt
        expr: vuora_ledger_corrupt_segments_total > 0
        labels: { severity: warning, promise: "4" }
        annotations:
          summary: "{{ $labels.instance }} found a checksum mismatch in its ledger log."
          action: Check the disk. The archive holds what was uploaded. A restart resets the counter.
      - alert: VuoraResumeSlow
        expr: increase(vuora_slow_resumes_total[10m]) > 0
        labels: { severity: warning, promise: "5" }
        annotations:
          summary: Sessions that started on or moved to {{ $labels.instance }} showed no frame for 1.4 s.
          action: >-
            Look for keyframe_too_large losses, which mean that an encoder ignores byte budgets, and check that the
            fleet has room with `vuora status`.

  - name: vuora-fleet
    rules:
      - alert: VuoraGatewayDown
        expr: up{job="vuora"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Read `journalctl -u vuora-gateway` there, and check tolerated_gateway_failures in `vuora status`.
      - alert: VuoraZoneLossNotSurvived
        expr: >-
          (sum by (job) (vuora_active_sessions)
             > sum by (job) (vuora_usable_slots) - max by (job) (sum by (job, gateway_zone) (vuora_usable_slots))
           or (sum by (job) (vuora_uplink_offered_bytes_per_second) < 500000 * sum by (job) (vuora_active_sessions)
               or 500000 * sum by (job) (vuora_active_sessions))
             > sum by (job) (vuora_usable_bytes_per_second)
               - max by (job) (sum by (job, gateway_zone) (vuora_usable_bytes_per_second)))
          and count by (job) (vuora_usable_slots{gateway_zone!=""})
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: If the largest zone fails, the others lack slots or uplink for the active sessions.
          action: Run `vuora status --table zones`, and add gateways to the smaller zones.
      - alert: VuoraDialsRefused
        expr: sum without (purpose, result) (rate(vuora_dials_total{result="busy"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing handshakes for lack of CPU time."
          action: Compare vuora_dials_total and vuora_activations_total across the fleet. Raise handshake_core_count.
      - alert: VuoraGatewayDegraded
        expr: max_over_time(vuora_availability{state="degraded"}[5m]) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} stalls or loses traffic, so its sessions move away and new ones avoid it."
          action: Check the host's CPU steal, interface errors and switch port. Run `vuora drain` until it is repaired.
      - alert: VuoraUplinkReduced
        expr: vuora_uplink_effective_bytes_per_second < 0.9 * vuora_uplink_capacity_bytes_per_second
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can send less than its uplink_mbps."
          action: Read pacing_constraint in `vuora status`. Repair the uplink, add cores, or correct uplink_mbps.
      - alert: VuoraStandbyMissing
        expr: vuora_sessions_without_standby > 0 and vuora_fleet_members > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} sessions on {{ $labels.instance }} have no standby."
          action: Check that the other gateways have room, and that desktops and clients can reach their ports.
      - alert: VuoraArchiveBacklog
        expr: vuora_archive_backlog_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not completed an upload to the archive for 10 minutes."
          action: Read archive_error in `vuora status --gateway ID`, and restore the database. Do not wipe gateways.
      - alert: VuoraDirectoryDisconnected
        expr: vuora_directory_connected == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd, so it does not see gateways join or leave."
          action: The gateway's log names the cause. Check etcd, its certificates and the credentials.
      - alert: VuoraPolicyMissing
        expr: vuora_policy_synchronized == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} admits no new session, because it may lack revocations."
          action: Start the archive, or the awaited_gateways of its status. If they are lost, run vuora policy accept.
      - alert: VuoraPolicyStale
        expr: vuora_policy_reconciliation_age_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches too few gateways, so it may miss revocations."
          action: Check the firewall on the peer port, and that every gateway has the same key file.
