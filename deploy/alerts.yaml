# Example Prometheus alert rules for one cluster per scrape job. See docs/monitoring.md.
groups:
  - name: edgechase
    rules:
      - alert: EdgechaseNodeDown
        expr: up == 0 and on (job) group by (job) (present_over_time(edgechase_configured_shards[1w]))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down. Run 'edgechase cluster check-stop' before you restart another node."
      - alert: EdgechaseShardsUnavailable
        expr: max by (job) (edgechase_configured_shards) - sum by (job) (edgechase_serving_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no serving leader."
      - alert: EdgechaseDataLost
        expr: edgechase_raft_data_lost_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.instance }} are stopped because they have lost data. Run 'edgechase status'."
      - alert: EdgechaseShardsDegraded
        expr: sum by (job) (edgechase_raft_degraded_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have too few replicas, or one that lags or is not usable. Run 'edgechase status'."
      - alert: EdgechaseRecoveryStuck
        expr: edgechase_raft_recovering_replicas > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Check that all other nodes are running."
      - alert: EdgechaseFrequentElections
        expr: sum by (job) (increase(edgechase_raft_election_causes_total{cause!="handover"}[2m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Leaders keep changing. Check links, disks and CPU."
      - alert: EdgechaseCycleOverTwoSeconds
        expr: >-
          sum by (job) (increase(edgechase_cycle_lifetime_seconds_count[5m]))
          - sum by (job) (increase(edgechase_cycle_lifetime_seconds_bucket{le=~"2|2.0"}[5m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "A deadlock lasted over 2 s, which is expected only while one of its members is unreachable."
      - alert: EdgechaseHighDeadlockRatio
        expr: >-
          sum by (job) (rate(edgechase_transactions_total{outcome="DEADLOCK"}[5m]))
          / sum by (job) (rate(edgechase_transactions_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of transactions are deadlock victims. Run 'edgechase deadlocks list'."
      - alert: EdgechaseFaultOutcomes
        expr: sum by (job, outcome) (rate(edgechase_transactions_total{outcome=~"UNAVAILABLE|LOCK_LOST|OUTCOME_UNKNOWN"}[1m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Transactions keep ending as {{ $labels.outcome }}."
      - alert: EdgechaseOverloaded
        expr: rate(edgechase_transactions_total{outcome="OVERLOADED"}[1m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses new transactions. Reduce the load or add nodes."
      - alert: EdgechaseLongLockWait
        expr: max by (job) (edgechase_oldest_lock_wait_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: "A lock call has waited for {{ $value | humanizeDuration }}. Run 'edgechase txn list --sort blocking'."
      - alert: EdgechaseIdleTransaction
        expr: max by (job) (edgechase_longest_idle_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "A transaction has held locks without a call for {{ $value | humanizeDuration }}. Run 'edgechase txn list --sort idle'."
      - alert: EdgechaseSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(edgechase_commit_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of commits take more than 250 ms. Check disk syncs, links and CPU."
      - alert: EdgechaseAdmissionDelayed
        expr: max by (job) (edgechase_oldest_admission_delay_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "New transactions keep being delayed. Run 'edgechase status' for their classes and what limits them."
      - alert: EdgechaseResourceSaturated
        expr: sum by (job, resource, limiting_node) (max_over_time(edgechase_class_delayed_transactions{resource=~"cpu|disk|link"}[2m])) > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.resource }} of node {{ $labels.limiting_node }} keeps delaying new transactions. Reduce the load or add capacity."
      - alert: EdgechaseOldFence
        expr: edgechase_oldest_fence_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "A victim's rows on {{ $labels.instance }} stay blocked because one of its shards is unreachable."
      - alert: EdgechaseLinksStalled
        expr: edgechase_stalled_links > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} stalled peer links."
      - alert: EdgechaseNeighborsMissing
        expr: edgechase_missing_neighbors > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no direct connection to {{ $value }} of its neighbors."
      - alert: EdgechaseHandshakesRefused
        expr: rate(edgechase_link_refused_handshakes_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} disagrees with a peer about certificates or configuration. Its log has the reason."
      - alert: EdgechaseDiskFull
        expr: edgechase_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Writes resume when space is freed."
      - alert: EdgechaseDiskStalled
        expr: edgechase_disk_stall_seconds{store="raft_log"} > 5
        labels: {severity: critical}
        annotations:
          summary: "A Raft log sync on {{ $labels.instance }} has taken over 5 s."
      - alert: EdgechaseNodeSlow
        expr: edgechase_slow > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers: {{ $labels.reason }}."
      - alert: EdgechaseReplicaDamaged
        expr: edgechase_raft_damaged_replicas > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged replicas that no peer has repaired. 'edgechase status' names the shards."
      - alert: EdgechaseDiskDamage
        expr: edgechase_disk_damage_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in {{ $labels.store }} since its start. Check the disk."
      - alert: EdgechaseStorageQuarantined
        expr: edgechase_quarantines > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged storage. Check the disk, then remove the quarantine directory."
      - alert: EdgechaseCertificateExpiresSoon
        expr: edgechase_tls_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it."
      - alert: EdgechaseCertificateReloadFailed
        expr: edgechase_tls_reload_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has invalid certificate files. Its log has the reason. Correct them before a restart."
      - alert: EdgechaseConfigOutdated
        expr: edgechase_config_outdated == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "cluster.yaml on {{ $labels.instance }} was replaced by an older one. Run 'edgechase cluster wait'."
