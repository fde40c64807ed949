# promtool test rules deploy/prometheus/alerts_test.yml
#
# Instance "sick" earns each alert and "well" comes close to it. Every test says which alerts fire
# just before they are due, when they are, and after the trouble has passed.

rule_files:
  - alerts.yml

tests:
  - name: losses fire at once, and end ten minutes later; a restart is not a loss
    interval: 1m
    input_series:
      - {series: 'spillway_host_pages_lost_total{instance="sick"}', values: 0 0 3x20}
      - {series: 'spillway_host_pages_lost_total{instance="well"}', values: 7 7 0x20}
      - {series: 'spillway_host_pages_damaged_total{instance="sick"}', values: 0 0 1x20}
      - {series: 'spillway_host_pages_damaged_total{instance="well"}', values: 0x22}
    promql_expr_test:
      - &none {eval_time: 1m, expr: &firing 'sum by (alertname, instance) (ALERTS{alertstate="firing"})'}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayPagesLost", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayPagesDamaged", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 13m}

  - name: a stalled or broken volume fires after a minute
    interval: 1m
    input_series:
      - {series: 'spillway_volume_lost_bytes{instance="sick", name="job"}', values: 0 4096x3 0}
      - {series: 'spillway_volume_lost_bytes{instance="well", name="job"}', values: 0 4096 0x3}
      - {series: 'spillway_volume_unreachable_bytes{instance="sick"}', values: 0 4096x3 0}
      - {series: 'spillway_volume_unreachable_bytes{instance="well"}', values: 0 4096 0x3}
      - {series: 'spillway_volume_waiting_for_room{instance="sick"}', values: 0 1x3 0}
      - {series: 'spillway_volume_waiting_for_room{instance="well"}', values: 0 1 0 1 0 0}
    promql_expr_test:
      - {<<: *none, eval_time: 1m}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayPagesUnreadable", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayPagesUnreachable", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayPageOutsBlocked", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 5m}
    alert_rule_test:
      - eval_time: 2m
        alertname: SpillwayPagesUnreadable
        exp_alerts:
          - exp_labels: {instance: sick, name: job, severity: critical}
            exp_annotations:
              summary: job on sick has pages with no copy left.
              runbook: docs/alerts.md#spillwaypagesunreadable

  - name: a container that waits for a minute fires, and one that goes on does not
    interval: 1m
    input_series:
      - {series: 'spillway_container_waiting{instance="sick"}', values: 0 1 1 0}
      - {series: 'spillway_container_waiting{instance="well"}', values: 0 1 0 1}
    promql_expr_test:
      - {<<: *none, eval_time: 1m}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayContainerStalled", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 3m}

  - name: a silent borrower fires after two minutes
    interval: 1m
    input_series:
      - {series: 'spillway_volume_responsive{instance="sick"}', values: 0x3 1}
      - {series: 'spillway_volume_responsive{instance="well"}', values: 0 0 1 0 1}
    promql_expr_test:
      - {<<: *none, eval_time: 1m}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayBorrowerSilent", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 4m}

  - name: a repair, a restart or a slow join gets five minutes
    interval: 1m
    input_series:
      - {series: 'spillway_volume_degraded_bytes{instance="sick"}', values: 4096x6 0}
      - {series: 'spillway_volume_degraded_bytes{instance="well"}', values: 4096x4 0x2}
      - {series: 'up{job="spillway", instance="sick"}', values: 0x6 1}
      - {series: 'up{job="spillway", instance="well"}', values: 0x4 1x2}
      - {series: 'up{job="other", instance="well"}', values: 0x7}
      - {series: 'spillway_host_peers{instance="sick"}', values: 2x6 3}
      - {series: 'spillway_host_peers{instance="well"}', values: 3x7}
    promql_expr_test:
      - {<<: *none, eval_time: 4m}
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayRepairStuck", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayAgentDown", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayTooFewPeers", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 7m}

  - name: what only looks untidy gets 15 minutes, and a finished drain is no trouble
    interval: 1m
    input_series:
      - {series: 'spillway_volume_makeshift_bytes{instance="sick"}', values: 4096x16 0}
      - {series: 'spillway_volume_makeshift_bytes{instance="well"}', values: 4096x14 0x2}
      - {series: 'spillway_donor_parked_bytes{instance="sick"}', values: 4096x16 0}
      - {series: 'spillway_donor_parked_bytes{instance="well"}', values: 4096x14 0x2}
      - {series: 'spillway_host_draining{instance="sick"}', values: 1x17}
      - {series: 'spillway_donor_volumes{instance="sick"}', values: 2x16 0}
      - {series: 'spillway_host_draining{instance="well"}', values: 1x17}
      - {series: 'spillway_donor_volumes{instance="well"}', values: 2 0x16}
    promql_expr_test:
      - {<<: *none, eval_time: 14m}
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayPlacementMakeshift", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwaySlabsParked", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayDrainStuck", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 17m}

  - name: overdue memory and a rebooted host's slabs count for as long as they last
    interval: 1m
    input_series:
      - {series: 'spillway_donor_overdue_bytes{instance="sick"}', values: 4096x20 0}
      - {series: 'spillway_donor_retained_bytes{instance="sick"}', values: 4096x20 0}
      - {series: 'spillway_donor_retained_bytes{instance="well"}', values: 4096x14 0x6}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayReclaimLate", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwaySlabsParked", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 21m}

  - name: a disk may fall behind for a moment, but a late reclaim counts at once
    interval: 1m
    input_series:
      - {series: 'spillway_donor_disk_unfit{instance="sick"}', values: 0 1x3 0x9}
      - {series: 'spillway_donor_disk_unfit{instance="well"}', values: 0 1 0x12}
      - {series: 'spillway_donor_unsaved_bytes{instance="sick"}', values: 0 101x3 0x9}
      - {series: 'spillway_donor_unsaved_limit_bytes{instance="sick"}', values: 100x14}
      - {series: 'spillway_donor_unsaved_bytes{instance="well"}', values: 0 201 200x12}
      - {series: 'spillway_donor_unsaved_limit_bytes{instance="well"}', values: 200x14}
      - {series: 'spillway_donor_late_reclaims_total{instance="sick"}', values: 0 0 1x12}
      - {series: 'spillway_donor_late_reclaims_total{instance="well"}', values: 1x14}
    promql_expr_test:
      - {<<: *none, eval_time: 1m}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayDiskUnfit", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayTooMuchUnsaved", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayReclaimLate", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 13m}

  - name: a burst of page-outs may wait for the disk, but not a quarter of an hour of them
    interval: 1m
    input_series:
      - {series: 'spillway_donor_delayed_writes_total{instance="sick"}', values: 0+600x16 9600x3}
      - {series: 'spillway_donor_delayed_writes_total{instance="well"}', values: 0+6000x5 30000x14}
    promql_expr_test:
      - {<<: *none, eval_time: 15m}
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayWritesDelayed", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 20m}

  - name: slow faults count only if they are many
    interval: 1m
    input_series:
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="sick", le="0.02"}', values: 0+980x12 11760x6}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="sick", le="0.05"}', values: 0+1000x12 12000x6}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="sick", le="+Inf"}', values: 0+1000x12 12000x6}
      - {series: 'spillway_host_fault_wait_seconds_count{instance="sick"}', values: 0+1000x12 12000x6}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="well", le="0.02"}', values: 0+995x19}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="well", le="0.05"}', values: 0+1000x19}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="well", le="+Inf"}', values: 0+1000x19}
      - {series: 'spillway_host_fault_wait_seconds_count{instance="well"}', values: 0+1000x19}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="idle", le="0.02"}', values: 0x19}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="idle", le="0.05"}', values: 0+2x19}
      - {series: 'spillway_host_fault_wait_seconds_bucket{instance="idle", le="+Inf"}', values: 0+2x19}
      - {series: 'spillway_host_fault_wait_seconds_count{instance="idle"}', values: 0+2x19}
    promql_expr_test:
      - {<<: *none, eval_time: 10m}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayFaultsSlow", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 19m}

  - name: the pool is judged as a whole
    interval: 1m
    input_series:
      - {series: 'spillway_donor_offer_bytes{instance="full"}', values: 100x30}
      - {series: 'spillway_donor_lent_bytes{instance="full"}', values: 100x30}
      - {series: 'spillway_donor_offer_bytes{instance="other"}', values: 100x30}
      - {series: 'spillway_donor_lent_bytes{instance="other"}', values: 69x14 71x12 0x2}
    promql_expr_test:
      - {<<: *none, eval_time: 24m}
      - eval_time: 25m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayPoolNearlyFull"}', value: 1}
      - {<<: *none, eval_time: 28m}

  - name: Serf and handshakes must fail for ten minutes
    interval: 1m
    input_series:
      - {series: 'spillway_host_peers_stale{instance="sick"}', values: 0 1x12 0x6}
      - {series: 'spillway_host_peers_stale{instance="well"}', values: 0 1x8 0x10}
      - {series: 'spillway_host_failed_handshakes_total{instance="sick"}', values: 0+60x12 720x7}
      - {series: 'spillway_host_failed_handshakes_total{instance="well"}', values: 0 1x19}
    promql_expr_test:
      - {<<: *none, eval_time: 10m}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayPeersStale", instance="sick"}', value: 1}
          - {labels: '{alertname="SpillwayHandshakesFailing", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 19m}

  - name: an upgrade of the protocol gets an hour, and one of the program for ever
    interval: 1m
    input_series:
      - {series: 'spillway_host_info{instance="a", version="1", protocol="2"}', values: 1x61 stale}
      - {series: 'spillway_host_info{instance="b", version="2", protocol="3"}', values: 1x130}
      - {series: 'spillway_host_info{instance="c", version="3", protocol="3"}', values: 1x130}
    promql_expr_test:
      - {<<: *none, eval_time: 59m}
      - eval_time: 60m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwayProtocolsDiffer"}', value: 1}
      - {<<: *none, eval_time: 130m}

  - name: a rotation in three passes is quiet, however slowly it goes
    interval: 1m
    input_series:
      - {series: 'spillway_host_info{instance="a"}', values: 1x20}
      - {series: 'spillway_host_info{instance="b"}', values: 1x20}
      - {series: 'spillway_host_secret_presented{instance="a", fingerprint="old"}', values: 1x5 0x5 stale}
      - {series: 'spillway_host_secret_presented{instance="a", fingerprint="new"}', values: 0x5 1x14}
      - {series: 'spillway_host_secret_presented{instance="b", fingerprint="old"}', values: 1x8 0x5 stale}
      - {series: 'spillway_host_secret_presented{instance="b", fingerprint="new"}', values: _x3 0x5 1x11}
    promql_expr_test:
      - {eval_time: 20m, expr: 'count_over_time(ALERTS[20m])'}

  - name: a secret that is presented before all accept it fires
    interval: 1m
    input_series:
      - {series: 'spillway_host_info{instance="a"}', values: 1x4}
      - {series: 'spillway_host_info{instance="b"}', values: 1x4}
      - {series: 'spillway_host_secret_presented{instance="a", fingerprint="old"}', values: 0x4}
      - {series: 'spillway_host_secret_presented{instance="a", fingerprint="new"}', values: 1x4}
      - {series: 'spillway_host_secret_presented{instance="b", fingerprint="old"}', values: 1x4}
      - {series: 'spillway_host_secret_presented{instance="b", fingerprint="new"}', values: _x3 0 0}
    promql_expr_test:
      - {<<: *none, eval_time: 0m}
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwaySecretNotShared"}', value: 1}
      - {<<: *none, eval_time: 3m}

  - name: a swap may lack its server or standby for a moment
    interval: 1m
    input_series:
      - {series: 'spillway_host_swap_lacks_server{instance="sick"}', values: 0x4}
      - {series: 'spillway_host_swap_lacks_standby{instance="sick"}', values: 0 1 1 0 0}
      - {series: 'spillway_host_swap_lacks_server{instance="well"}', values: 0 0 1 0 0}
      - {series: 'spillway_host_swap_lacks_standby{instance="well"}', values: 0x4}
    promql_expr_test:
      - {<<: *none, eval_time: 1m}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpillwaySwapUnserved", instance="sick"}', value: 1}
      - {<<: *none, eval_time: 3m}
