# Formats the reports of one case of measure-contention.sh as one line.

def round_tenths: . * 10 | round / 10;

def format_percent($part; $whole): "\(100 * $part / ([$whole, 1] | max) | round_tenths)%";

def format_graph:
  "victims=\(.victims) greedy=\(.greedy_victims) messages/edge=\(.detector_messages_per_edge | round_tenths)",
  "messages/victim_shard=\(.detector_messages_per_victim_shard | round_tenths)";

def format_goodput:
  "commits/s=\(.median_commits_per_second) committed=\(.committed)/\(.transactions) out_of_attempts=\(.out_of_attempts)",
  "messages/wait=\(.server.detector_messages_per_wait // 0 | round_tenths)";

# Compares gollard's commits with its arrivals, during the case and in its worst second.
def format_gollard:
  (.timeline // [])[$warm_up_seconds:$warm_up_seconds + $seconds] | select(length > 0)
  | "gollard=\(format_percent(map(.commits) | add; map(.arrivals) | add))",
    (min_by(.commits - .arrivals) | "gollard_worst_second=\(format_percent(.commits; .arrivals))");

($load + $gollard) as $benches
| ([0, $benches[].server.elections] | max) as $election_count
| ([0, $benches[].outcomes.LOCK_LOST] | add) as $lock_lost_count
| [
    if $load[0].ok and $verify[0].ok and ($gollard[0].ok or $gollard_rate == "") and $election_count + $lock_lost_count == 0
    then "ok  " else "FAIL" end,
    ($verify[]
      | "violations=\(.violation_counts // {} | to_entries | map("\(.key):\(.value)") | join(",") | select(. != "") // 0)",
        (.unverified | select(length > 0) | "unverified=\(length)"),
        "longest_cycle_ms=\(.cycle_lifetime_ms.all.max // 0 | round_tenths)"),
    "elections=\($election_count) lock_lost=\($lock_lost_count)",
    ($load[]
      | if .graph then .graph | format_graph else format_goodput end,
        (.recovery // empty | "recovery_s=\(.seconds // "never")"),
        (.latency_ms.streams.bystander // empty | "bystander_p99_ms=\(.p99 | round_tenths)"),
        "abandoned=\(.abandoned)"),
    ($gollard[] | format_gollard)
  ]
| join(" ")
