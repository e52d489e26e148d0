# Formats the reports of one case of measure-overload.sh as one line.

def round_tenths: . * 10 | round / 10;

def compute_percentile($share): sort | .[length * $share | floor] // 0;

def list_cycle_lifetimes($start_seconds; $end_seconds):
  $lifetimes | split("\n")[1:] | map(select(. != "") | split(",") | map(tonumber))
  | map(select(.[0] / 1e6 | . >= $start_seconds and . < $end_seconds)[2]);

# Returns the end of the last second whose median is over twice the normal one, plus two background writes of a disk.
def compute_recovery_seconds:
  [$results[].attempts[0]] | group_by(.start_us / 1e6 | floor)
  | map(select((map(.end_us - .start_us) | compute_percentile(0.5)) / 1000 > 2 * $before[0].latency_ms.transaction.p50 + 4))
  | map(.[0].start_us / 1e6 | floor + 1) | max // 0;

$chaos[0].load.server as $server
| $overload[0] as $load
| $verify[0] as $report
| ($capacity[0] | .committed / .elapsed_seconds) as $capacity_rate
| ($load.transactions / $seconds) as $offered_rate
| (($load.timeline[1:$seconds] | map(.commits) | add // 0) / ([$seconds - 1, 1] | max)) as $goodput
| ($report.outcomes.LOCK_LOST // 0) as $lock_lost_count
| ($server.peak_node_resident_bytes / 1048576 | round) as $memory_mib
| ($server.peak_raft_log_bytes / 1048576 | round) as $log_mib
| ([$node_logs | scan("node is no longer slow")] | length) as $return_count
# The nodes count the moves of the balancer, and those from a slow node, as elections too.
| ([$node_logs | scan("election started.*cause=(?:leader_silent|step_down)")] | length) as $election_count
| (if $has_slow_node then 0 else [$node_logs | scan("node is slow.*avoided=true")] | length end) as $false_avoidance_count
| compute_recovery_seconds as $recovery_seconds
# A final read of the flood's rows would disturb the recovery.
| ($report.unverified | map(select(.message | endswith("never read back") | not)) | length) as $unverified_count
| [
    if $chaos[0].ok and $load.ok and ($report.violations | length) + $unverified_count + $election_count + $false_avoidance_count + $lock_lost_count == 0
      and $memory_mib <= $max_memory_mib and $log_mib <= $raft_log_mib and $recovery_seconds <= 5 and $return_count == 0
      and $goodput >= 0.85 * ([$capacity_rate, $offered_rate] | min)
    then "ok  " else "FAIL" end,
    "violations=\($report.violation_counts | to_entries | map("\(.key):\(.value)") | join(",") | select(. != "") // 0)",
    ($unverified_count | select(. > 0) | "unverified=\(.)"),
    "elections=\($election_count) lock_lost=\($lock_lost_count) is_avoided=\($node_logs | test("avoided=true")) returns=\($return_count)",
    "capacity=\($capacity_rate | round) goodput=\(100 * $goodput / $capacity_rate | round)%",
    "cycle_p99_ms=\(list_cycle_lifetimes($start_time; $start_time + $seconds) | compute_percentile(0.99) | round_tenths)",
    "commit_p99_ms=\($load.latency_ms.commit.p99 | round_tenths)",
    "bystander_p99_ms=\($bystanders[0].latency_ms.transaction.p99 | round_tenths)",
    "memory_mib=\($memory_mib) log_mib=\($log_mib) recovery_s=\($recovery_seconds)",
    "refused=\($load.outcomes.OVERLOADED // 0) abandoned=\($load.abandoned)"
  ]
| join(" ")
