#!/usr/bin/env bash
# Closes many dense wait-for graphs at one instant on a saturated local cluster, and verifies the records.
set -euo pipefail

usage='Usage: scripts/measure-graph-burst.sh OUTPUT_DIRECTORY SEED [LOAD_FLAGS...]

LOAD_FLAGS are those of "edgechase bench" for the saturating load. The default offers gollard with 1 KB rows at 30,000/s.
The exit status is 1 if verify reports a violation, or a member of a graph neither commits nor is a victim.

Environment:
  EDGECHASE    the binary (default ./edgechase)
  GRAPH_COUNT  graphs in each burst, of 300 members each (default 25)
  BURST_COUNT  bursts, which start 6 s apart (default 2)'

if (($# < 2)) || [[ ! $2 =~ ^[0-9]+$ ]]; then
	echo "$usage" >&2
	exit 2
fi
output_directory=$1 seed=$2 load_flags=("${@:3}")
((${#load_flags[@]} > 0)) || load_flags=(--workload gollard --param 'value_bytes=1000,rows=500000' --rate 30000)
edgechase=${EDGECHASE:-./edgechase} graph_count=${GRAPH_COUNT:-25} burst_count=${BURST_COUNT:-2}
readonly graph_member_count=300 burst_interval_seconds=6 connect_seconds=2 locking_seconds=2
member_count=$((graph_count * graph_member_count))

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
load_pid=

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	[[ -z $load_pid ]] || kill "$load_pid" || true
	stop_cluster || true
	rm -rf "$output_directory/data" "$output_directory"/*.history "$output_directory/graphs.jsonl"
}
mkdir "$output_directory"
trap clean_up EXIT

# The graphs of each second of the trace become one burst, with one barrier. All take their shared locks before the load starts, which would delay them.
"$edgechase" trace --workload dense --rate "$member_count" --duration "${burst_count}s" --seed "$seed" |
	jq --compact-output --argjson member_count "$member_count" --argjson interval_us $((burst_interval_seconds * 1000000)) '
		(.start_us / 1000000 | floor + 1) as $burst | .start_us = 0 | .steps |= map(if .op != "barrier" then . else
			(. + {name: "held\($burst)", parties: $member_count}, {op: "sleep", duration_us: ($burst * $interval_us)}, . + {name: "burst\($burst)", parties: $member_count})
		end)' >"$output_directory/graphs.jsonl"

start_cluster "$edgechase" "$output_directory" --nodes 5 --shards 400
bench=("$edgechase" bench --config "$output_directory/data/cluster.yaml" --json --skip-final-read)
start_time=$(($(date +%s) + connect_seconds))
"${bench[@]}" --seed "$seed" --start-at $((start_time + locking_seconds)) --duration $((burst_count * burst_interval_seconds + 3))s \
	--allow-faults --drain-timeout 1s "${load_flags[@]}" --history "$output_directory/load.history" >"$output_directory/load.json" 2>"$output_directory/load.log" &
load_pid=$!
"${bench[@]}" --trace "$output_directory/graphs.jsonl" --start-at "$start_time" --drain-timeout $((burst_count * burst_interval_seconds + 60))s \
	--history "$output_directory/graphs.history" >"$output_directory/graphs.json" 2>"$output_directory/graphs.log" || true
wait "$load_pid" || true # It abandons its backlog.
load_pid=
stop_cluster
cp "$output_directory"/data/node*.log "$output_directory"
# Without the final read, verify reports P5 as unverified and fails.
"$edgechase" verify --data-dir "$output_directory/data" --history "$output_directory/load.history" \
	--history "$output_directory/graphs.history" --json >"$output_directory/verify.json" 2>"$output_directory/verify.log" || true

jq --null-input --raw-output --slurpfile load "$output_directory/load.json" --slurpfile graphs "$output_directory/graphs.json" \
	--slurpfile verify "$output_directory/verify.json" --argjson expected_count $((burst_count * member_count)) '
	($verify[0] | [.violation_counts[]?] | add // 0) as $violation_count
	| ($expected_count - ($graphs[0].outcomes | (.COMMITTED // 0) + (.DEADLOCK // 0))) as $failed_count
	| "violations=\($verify[0].violation_counts // {} | tojson) failed_members=\($failed_count)"
		+ ($verify[0].cycle_lifetime_ms.all | " cycles=\(.count) cycle_p50_ms=\(.p50 | floor) longest_cycle_ms=\(.max | floor)")
		+ ($load[0] | " load_commits/s=\(.median_commits_per_second) elections=\(.server.elections)"),
	(select($violation_count + $failed_count > 0) | "" | halt_error(1))'
