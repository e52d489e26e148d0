# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 20s
tests:
  - name: no alert in 10 minutes of normal operation, and each alert in the following 20 minutes
    interval: 20s
    input_series:
      - {series: 'up{job="freight"}', values: 1x30 0x60}
      - {series: 'up{job="unrelated"}', values: 0x90}
      - {series: 'edgechase_configured_shards{job="freight"}', values: 400x90}
      - {series: 'edgechase_serving_shards{job="freight"}', values: 400x30 399x60}
      - {series: edgechase_raft_data_lost_replicas, values: 0x30 1x60}
      - {series: edgechase_raft_degraded_shards, values: 0x30 1x60}
      - {series: edgechase_raft_recovering_replicas, values: 0x30 1x60}
      - {series: 'edgechase_raft_election_causes_total{cause="leader_silent"}', values: 400x30 401+1x60}
      - {series: 'edgechase_raft_election_causes_total{cause="handover"}', values: 0+5x90}
      - {series: edgechase_cycle_lifetime_seconds_count, values: 0+100x90}
      - {series: 'edgechase_cycle_lifetime_seconds_bucket{le="2"}', values: 0+100x30 3099+99x60}
      - {series: 'edgechase_transactions_total{outcome="COMMITTED"}', values: 0+1000x90}
      - {series: 'edgechase_transactions_total{outcome="DEADLOCK"}', values: 0+40x30 1260+60x60}
      - {series: 'edgechase_transactions_total{outcome="LOCK_LOST"}', values: 7x30 8+1x60}
      - {series: 'edgechase_transactions_total{outcome="OVERLOADED"}', values: 7x30 8+1x60}
      - {series: edgechase_oldest_lock_wait_seconds, values: 59x30 61x60}
      - {series: edgechase_longest_idle_seconds, values: 299x30 301x60}
      - {series: 'edgechase_commit_seconds_bucket{le="0.25"}', values: 0+995x30 30835+985x60}
      - {series: 'edgechase_commit_seconds_bucket{le="0.5"}', values: 0+1000x90}
      - {series: 'edgechase_commit_seconds_bucket{le="+Inf"}', values: 0+1000x90}
      - {series: edgechase_oldest_admission_delay_seconds, values: 0.5x30 2x60}
      - {series: 'edgechase_class_delayed_transactions{class="booking",resource="disk",limiting_node="3"}', values: 100x30 101x60}
      - {series: edgechase_oldest_fence_seconds, values: 1x30 11x60}
      - {series: edgechase_stalled_links, values: 0x30 1x60}
      - {series: edgechase_link_refused_handshakes_total, values: 7x30 8+1x60}
      - {series: 'edgechase_disk_full{store="rows"}', values: 0x30 1x60}
      - {series: 'edgechase_disk_stall_seconds{store="raft_log"}', values: 1x30 6x60}
      - {series: 'edgechase_slow{reason="round-trip"}', values: 0x30 1x60}
      - {series: edgechase_raft_damaged_replicas, values: 0x30 1x60}
      - {series: 'edgechase_disk_damage_total{store="rows"}', values: 0x30 1x60}
      - {series: edgechase_quarantines, values: 0x30 1x60}
      - {series: edgechase_tls_certificate_expiry_timestamp_seconds, values: 1815600x90} # 21 days and 20 minutes
      - {series: edgechase_tls_reload_failed, values: 0x30 1x60}
      - {series: edgechase_config_outdated, values: 0x30 1x60}
    alert_rule_test:
      - eval_time: 30m
        alertname: EdgechaseLongLockWait
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A lock call has waited for 1m 1s. Run 'edgechase txn list --sort blocking'."}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 30m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EdgechaseNodeDown"}', value: 1}
          - {labels: '{alertname="EdgechaseShardsUnavailable"}', value: 1}
          - {labels: '{alertname="EdgechaseDataLost"}', value: 1}
          - {labels: '{alertname="EdgechaseShardsDegraded"}', value: 1}
          - {labels: '{alertname="EdgechaseRecoveryStuck"}', value: 1}
          - {labels: '{alertname="EdgechaseFrequentElections"}', value: 1}
          - {labels: '{alertname="EdgechaseCycleOverTwoSeconds"}', value: 1}
          - {labels: '{alertname="EdgechaseHighDeadlockRatio"}', value: 1}
          - {labels: '{alertname="EdgechaseFaultOutcomes"}', value: 1}
          - {labels: '{alertname="EdgechaseOverloaded"}', value: 1}
          - {labels: '{alertname="EdgechaseLongLockWait"}', value: 1}
          - {labels: '{alertname="EdgechaseIdleTransaction"}', value: 1}
          - {labels: '{alertname="EdgechaseSlowCommits"}', value: 1}
          - {labels: '{alertname="EdgechaseAdmissionDelayed"}', value: 1}
          - {labels: '{alertname="EdgechaseResourceSaturated"}', value: 1}
          - {labels: '{alertname="EdgechaseOldFence"}', value: 1}
          - {labels: '{alertname="EdgechaseLinksStalled"}', value: 1}
          - {labels: '{alertname="EdgechaseHandshakesRefused"}', value: 1}
          - {labels: '{alertname="EdgechaseDiskFull"}', value: 1}
          - {labels: '{alertname="EdgechaseDiskStalled"}', value: 1}
          - {labels: '{alertname="EdgechaseNodeSlow"}', value: 1}
          - {labels: '{alertname="EdgechaseReplicaDamaged"}', value: 1}
          - {labels: '{alertname="EdgechaseDiskDamage"}', value: 1}
          - {labels: '{alertname="EdgechaseStorageQuarantined"}', value: 1}
          - {labels: '{alertname="EdgechaseCertificateExpiresSoon"}', value: 1}
          - {labels: '{alertname="EdgechaseCertificateReloadFailed"}', value: 1}
          - {labels: '{alertname="EdgechaseConfigOutdated"}', value: 1}
