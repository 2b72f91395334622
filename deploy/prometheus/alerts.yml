# One Prometheus job per cluster, named seawall or seawall-SITE. docs/monitoring.md has the runbook.
groups:
  - name: seawall
    rules:
      - alert: SeawallNoFilterInService
        expr: >-
          group by (job) (up{job=~"seawall.*"})
          unless on (job) (seawall_state{role="filter",state!="down"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No filter answers and is ready or degraded"
          runbook: docs/monitoring.md#seawallnofilterinservice
      - alert: SeawallNoRouter
        expr: >-
          max by (job) (seawall_routers_connected{role="filter"}
          and ignoring (state) seawall_state{state="down"} == 0) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No router has a BFD session with a filter"
          runbook: docs/monitoring.md#seawallnorouter
      - alert: SeawallSendFailures
        expr: >-
          rate(seawall_send_failures_total[1m]) > 0.001 * rate(seawall_packets_forwarded_total[1m])
          and increase(seawall_send_failures_total[1m]) > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot send accepted packets to the next hop"
          runbook: docs/monitoring.md#seawallsendfailures
      - alert: SeawallUnderAttack
        expr: max by (job, target) (max_over_time(seawall_attack_packets_per_second[1m]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.target }} is attacked with {{ $value | humanize }} packets per second"
          runbook: docs/monitoring.md#seawallunderattack
      - alert: SeawallUplinkSaturated
        expr: max by (job, uplink) (max_over_time(seawall_uplink_saturated[1m])) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The uplink {{ $labels.uplink }} is saturated, so players lose packets before the filters"
          runbook: docs/monitoring.md#seawalluplinksaturated
      - alert: SeawallWebhookFailing
        expr: increase(seawall_webhook_failures_total[5m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot deliver attack notifications"
          runbook: docs/monitoring.md#seawallwebhookfailing
      - alert: SeawallListOutdated
        expr: max by (job, list) (seawall_list_update_failed) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The list {{ $labels.list }} cannot be updated"
          runbook: docs/monitoring.md#seawalllistoutdated
      - alert: SeawallBypassed
        expr: seawall_bypassed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} forwards every packet"
          runbook: docs/monitoring.md#seawallbypassed
      - alert: SeawallNotEnforcing
        expr: max by (job, mode) (seawall_protected_prefixes{mode!="enforce"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} protected prefixes are in {{ $labels.mode }} mode"
          runbook: docs/monitoring.md#seawallnotenforcing
      - alert: SeawallNodeCrashed
        expr: seawall_consecutive_crashes > 0 and seawall_uptime_seconds < 600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} crashed and restarted"
          runbook: docs/monitoring.md#seawallnodecrashed
      - alert: SeawallNodeNotReady
        expr: seawall_state{state="ready"} == 0 unless ignoring (state) seawall_draining == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not ready"
          runbook: docs/monitoring.md#seawallnodenotready
      - alert: SeawallRouterMissing
        expr: >-
          seawall_routers_connected < seawall_routers_configured
          and ignoring (state) seawall_state{state="down"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lacks a BFD session with a listed router"
          runbook: docs/monitoring.md#seawallroutermissing
      - alert: SeawallBfdSlow
        expr: seawall_bfd_detection_seconds and seawall_bfd_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A router needs {{ $value | humanizeDuration }} to notice a crash of {{ $labels.node }}"
          runbook: docs/monitoring.md#seawallbfdslow
      - alert: SeawallStopRefused
        expr: seawall_stop_pending == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} was told to stop, but the cluster cannot spare it"
          runbook: docs/monitoring.md#seawallstoprefused
      - alert: SeawallNodeDown
        expr: up{job=~"seawall.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#seawallnodedown
      - alert: SeawallReplicationLag
        expr: seawall_lag_seconds > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot prove that its table is current"
          runbook: docs/monitoring.md#seawallreplicationlag
      - alert: SeawallQuorumLost
        expr: max by (job) (seawall_quorum) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No new session can be established"
          runbook: docs/monitoring.md#seawallquorumlost
      - alert: SeawallMirrorSilent
        expr: >-
          sum by (job) (rate(seawall_mirror_packets_total[1m])) == 0
          and sum by (job) (rate(seawall_packets_forwarded_total[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Filters forward packets, but no tracker sees the mirror"
          runbook: docs/monitoring.md#seawallmirrorsilent
      # In these two, the sample period allows for the sampling error. Nodes of commit 6a3d1eb do not count by prefix.
      - alert: SeawallFiltersBypassed
        expr: >-
          (sum by (job, prefix) (increase(seawall_prefix_packets_mirrored_total[2m]))
          > max by (job, prefix) (increase(seawall_prefix_packets_tapped_total[2m]))
          or max by (job, prefix) (increase(seawall_prefix_packets_tapped_total[2m])))
          > 1.15 * sum by (job, prefix) (increase(seawall_prefix_packets_received_total[2m]))
          + on (job) group_left 100 * max by (job) (max_over_time(seawall_prefix_sample_period[2m]))
          unless on (job) (seawall_uptime_seconds{role="filter"} unless seawall_prefix_sample_period)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Packets reach {{ $labels.prefix }} without passing a filter"
          runbook: docs/monitoring.md#seawallfiltersbypassed
      - alert: SeawallPrefixNotMirrored
        expr: >-
          sum by (job, prefix) (increase(seawall_prefix_packets_forwarded_total[2m]))
          > 1.15 * sum by (job, prefix) (increase(seawall_prefix_packets_mirrored_total[2m])
          + increase(seawall_prefix_packets_tapped_total[2m]))
          + on (job) group_left 100 * max by (job) (max_over_time(seawall_prefix_sample_period[2m]))
          unless on (job) (seawall_uptime_seconds{role="tracker"} unless seawall_prefix_sample_period)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Filters forward packets to {{ $labels.prefix }} that the mirror lacks"
          runbook: docs/monitoring.md#seawallprefixnotmirrored
      - alert: SeawallTrackerWithoutMirror
        expr: max_over_time(seawall_mirror_silent[2m]) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} gets no mirror traffic while other trackers do"
          runbook: docs/monitoring.md#seawalltrackerwithoutmirror
      - alert: SeawallMirrorOneSided
        expr: >-
          sum by (job, direction) (rate(seawall_mirror_packets_total[1m])) == 0
          and on (job) sum by (job) (rate(seawall_mirror_packets_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The mirror carries no {{ $labels.direction }} packets"
          runbook: docs/monitoring.md#seawallmirroronesided
      - alert: SeawallExpiryHeld
        expr: >-
          max by (job) (seawall_shortest_hold_remaining_seconds > 0 or seawall_hold_remaining_seconds > 0
          and sum without (proof) (seawall_sessions) / seawall_max_sessions > 0.75)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No session has expired for 10 minutes, or some cannot while the table is over 75% full"
          runbook: docs/monitoring.md#seawallexpiryheld
      - alert: SeawallTableFilling
        expr: max by (job) (sum without (proof) (seawall_sessions) / seawall_max_sessions) > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The session table is {{ $value | humanizePercentage }} full"
          runbook: docs/monitoring.md#seawalltablefilling
      # Nodes are scraped at different times, so each is compared with a version that is older than its sample.
      - alert: SeawallRuleVersionsDiffer
        expr: >-
          min without (stage) (seawall_rule_version)
          < on (job) group_left max by (job) (min_over_time(seawall_rule_version{stage="active"}[1m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs or stores the outdated rule set {{ $value }}"
          runbook: docs/monitoring.md#seawallruleversionsdiffer
      - alert: SeawallSocketDrops
        expr: >-
          rate(seawall_socket_drops_total{role="filter"}[1m]) > 0.001 * rate(seawall_packets_received_total[1m])
          and increase(seawall_socket_drops_total[1m]) > 100
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} loses over 0.1% of its packets at a full receive queue"
          runbook: docs/monitoring.md#seawallsocketdrops
      - alert: SeawallMirrorDrops
        expr: >-
          rate(seawall_socket_drops_total{role="tracker"}[1m]) > 0.001 * rate(seawall_packets_received_total[1m])
          and increase(seawall_socket_drops_total[1m]) > 100
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} loses over 0.1% of its packets at a full receive queue"
          runbook: docs/monitoring.md#seawallmirrordrops
      - alert: SeawallPortProblem
        expr: seawall_port_problem == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The packet port of {{ $labels.node }} reports {{ $labels.problem }}"
          runbook: docs/monitoring.md#seawallportproblem
      - alert: SeawallDiskErrors
        expr: increase(seawall_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot write its data directory, or found a damaged file"
          runbook: docs/monitoring.md#seawalldiskerrors
      - alert: SeawallDigestMismatch
        expr: increase(seawall_digest_mismatches_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The table of {{ $labels.node }} failed its digest check"
          runbook: docs/monitoring.md#seawalldigestmismatch
