# Spillway's alerts. docs/alerts.md says what each means and what to do about it.
# Critical: a program has been harmed, is stalled, or is one failure from it. Warning: it can wait.

groups:
  - name: spillway-loss
    rules:
      - alert: SpillwayPagesLost
        expr: increase(spillway_host_pages_lost_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A program on {{ $labels.instance }} needed a page that was lost."
          runbook: docs/alerts.md#spillwaypageslost

      - alert: SpillwayPagesUnreadable
        expr: spillway_volume_lost_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has pages with no copy left."
          runbook: docs/alerts.md#spillwaypagesunreadable

      - alert: SpillwayPagesUnreachable
        expr: spillway_volume_unreachable_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has pages whose donors are all silent."
          runbook: docs/alerts.md#spillwaypagesunreachable

      - alert: SpillwayPagesDamaged
        expr: increase(spillway_host_pages_damaged_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A donor gave {{ $labels.instance }} pages that failed their seal."
          runbook: docs/alerts.md#spillwaypagesdamaged

  - name: spillway-protection
    rules:
      - alert: SpillwayRepairStuck
        expr: spillway_volume_degraded_bytes > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has lacked a copy for five minutes."
          runbook: docs/alerts.md#spillwayrepairstuck

      - alert: SpillwayPlacementMakeshift
        expr: spillway_volume_makeshift_bytes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} is short of hosts, racks or room."
          runbook: docs/alerts.md#spillwayplacementmakeshift

      - alert: SpillwaySlabsParked
        expr: spillway_donor_parked_bytes > 0 or spillway_donor_retained_bytes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had slabs on its disk for 15 minutes."
          runbook: docs/alerts.md#spillwayslabsparked

      - alert: SpillwayDrainStuck
        expr: spillway_host_draining == 1 and spillway_donor_volumes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been draining for 15 minutes."
          runbook: docs/alerts.md#spillwaydrainstuck

  - name: spillway-disks
    rules:
      - alert: SpillwayDiskUnfit
        expr: spillway_donor_disk_unfit == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails or is too slow to park slabs on."
          runbook: docs/alerts.md#spillwaydiskunfit

      - alert: SpillwayTooMuchUnsaved
        expr: spillway_donor_unsaved_bytes > spillway_donor_unsaved_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds more than a reclaim could save in time."
          runbook: docs/alerts.md#spillwaytoomuchunsaved

      - alert: SpillwayReclaimLate
        expr: increase(spillway_donor_late_reclaims_total[10m]) > 0 or spillway_donor_overdue_bytes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gets its memory back late, waiting for its disk or a borrower."
          runbook: docs/alerts.md#spillwayreclaimlate

      - alert: SpillwayWritesDelayed
        expr: rate(spillway_donor_delayed_writes_total[2m]) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Page-outs to {{ $labels.instance }} go only as fast as its disk."
          runbook: docs/alerts.md#spillwaywritesdelayed

  - name: spillway-speed
    rules:
      - alert: SpillwayPageOutsBlocked
        expr: spillway_volume_waiting_for_room == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} is stalled, with no room on donors or on disk."
          runbook: docs/alerts.md#spillwaypageoutsblocked

      - alert: SpillwayContainerStalled
        expr: spillway_container_waiting == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has been waiting for swap for a minute."
          runbook: docs/alerts.md#spillwaycontainerstalled

      - alert: SpillwayBorrowerSilent
        expr: spillway_volume_responsive == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} does not answer its agent."
          runbook: docs/alerts.md#spillwayborrowersilent

      - alert: SpillwayFaultsSlow
        expr: |-
          histogram_quantile(0.99, rate(spillway_host_fault_wait_seconds_bucket[5m])) > 0.02
          and rate(spillway_host_fault_wait_seconds_count[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One fault in a hundred on {{ $labels.instance }} waits more than 20 ms."
          runbook: docs/alerts.md#spillwayfaultsslow

      - alert: SpillwayPoolNearlyFull
        expr: sum(spillway_donor_lent_bytes) / sum(spillway_donor_offer_bytes) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 85% of the memory on offer is lent."
          runbook: docs/alerts.md#spillwaypoolnearlyfull

  - name: spillway-cluster
    rules:
      - alert: SpillwayAgentDown
        expr: up{job="spillway"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer."
          runbook: docs/alerts.md#spillwayagentdown

      - alert: SpillwaySwapUnserved
        expr: spillway_host_swap_lacks_server + spillway_host_swap_lacks_standby > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The swap of {{ $labels.instance }} has no server, or no standby."
          runbook: docs/alerts.md#spillwayswapunserved

      - alert: SpillwayPeersStale
        expr: spillway_host_peers_stale == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from Serf or DNS."
          runbook: docs/alerts.md#spillwaypeersstale

      - alert: SpillwayTooFewPeers
        expr: spillway_host_peers < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} knows too few hosts to keep two copies on others."
          runbook: docs/alerts.md#spillwaytoofewpeers

      - alert: SpillwayHandshakesFailing
        expr: increase(spillway_host_failed_handshakes_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Borrowers on {{ $labels.instance }} meet donors with another version or secret."
          runbook: docs/alerts.md#spillwayhandshakesfailing

      - alert: SpillwayProtocolsDiffer
        expr: count(count by (protocol) (spillway_host_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Hosts have spoken different versions of the protocol for an hour."
          runbook: docs/alerts.md#spillwayprotocolsdiffer

      - alert: SpillwaySecretNotShared
        expr: |-
          count by (fingerprint) (spillway_host_secret_presented) < scalar(count(spillway_host_info))
          and max by (fingerprint) (spillway_host_secret_presented) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some hosts present the secret {{ $labels.fingerprint }}, which others refuse."
          runbook: docs/alerts.md#spillwaysecretnotshared
