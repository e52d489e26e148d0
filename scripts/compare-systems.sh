#!/usr/bin/env bash
# Runs the same loads on edgechase and other systems, checks the balances after each, and prints one line per load.
# docs/comparison.md describes the method. Requires Linux, jq, ss, and each target's programs on PATH:
# initdb, postgres and psql; mongod and mongos; or cockroach.
#
# Usage: scripts/compare-systems.sh [TARGET...]
#   A target is "edgechase", "mongodb", "cockroach", or "postgres-" and a deadlock_timeout. PostgreSQL does not run as root.
#
# Environment:
#   EDGECHASE        the binary (default ./edgechase)
#   PEERBENCH        the binary of tools/peerbench (default bin/peerbench)
#   PORT             the first of 40 loopback ports for the other servers, which accept any local user (default 26257)
#   MEASURES         any of "cycles hot_row cpu queued_cycles" (default: the first three)
#   FORMS            any of "pipelined interactive optimistic" (default: all that the target has)
#   RING_SIZES       members of a cycle (default "2 6 50")
#   HOT_CLIENTS      closed-loop clients of the hot row (default: by target)
#   PEAK_CLIENTS     closed-loop clients that find the highest rate (default: by target)
#   RATES            transactions per second in the CPU runs (default "1000 5000 20000")
#   LOAD_SECONDS     the length of a load, whose first second is not measured (default 5)
#   VALUE_BYTES      the size of the rows in hot_row and cpu (default 0, which is only a balance)
#   EDGECHASE_NODES  nodes of the edgechase cluster (default 5)
#   MONGODB_SHARDS   2, 5 or 10 (default 2)
#   SEED             the workload seed (default random)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
peerbench=${PEERBENCH:-bin/peerbench}
port=${PORT:-26257}
load_seconds=${LOAD_SECONDS:-5}
SEED=${SEED:-$RANDOM}
table_flags=(--param table=account --param rows=400000 --param "value_bytes=${VALUE_BYTES:-0}")
# shellcheck source=scripts/compare-servers.sh
source "$(dirname "$0")/compare-servers.sh"

# read_cpu_ticks sums the CPU time of the server processes and of the first one's live and ended children.
read_cpu_ticks() {
	local pid stat_paths=()
	for pid in "${process_ids[@]}" $(pgrep -P "${process_ids[0]}"); do
		stat_paths+=("/proc/$pid/stat")
	done
	{ cat "${stat_paths[@]}" 2>/dev/null || true; } | awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
}

# sample_cpu reads bench's standard error, and prints the servers' CPU ticks at each second's progress line.
sample_cpu() {
	local line
	while read -r line; do
		case $line in
		bench:*commits*) read_cpu_ticks ;;
		bench:*) ;;
		*) echo "$line" >&2 ;;
		esac
	done
}

# run_bench FORM CONNECTION_COUNT FLAGS... writes summary.json and ticks.json. It fails if a balance is wrong.
run_bench() {
	local command
	case $target/$1 in
	edgechase/pipelined) command=("$edgechase" bench --config "$url" --pipeline) ;;
	edgechase/*) command=("$edgechase" bench --config "$url") ;;
	mongodb/*) command=("$peerbench" bench --form "$1" --url "$url&maxPoolSize=$2&maxConnecting=16") ;;
	*/pipelined) command=("$peerbench" bench --url "$url&pool_max_conns=$2") ;;
	*) command=("$edgechase" bench --postgres "$url" --postgres-connections "$2") ;;
	esac
	{ "${command[@]}" --seed "$SEED" --param max_attempts=1000 --json "${@:3}" >"$directory/summary.json"; } 2>&1 |
		sample_cpu >"$directory/ticks.json"
	jq 'select(.committed != .transactions) | "not every transaction committed: \(.final_outcomes)" | error' "$directory/summary.json"
}

# load_table creates the rows once. PostgreSQL's interactive form has its own table, which bench would fill row by row.
load_table() {
	[[ ! -v is_table_loaded ]] || return 0
	run_bench "$load_form" 16 --workload load --rate "$load_rate" --param balance=0 "${table_flags[@]}"
	if [[ $target == postgres-* ]]; then
		run_bench interactive 1 --workload load --param value_bytes=0 --param rows=1 # Creates the table.
		psql --quiet "$url" -c "INSERT INTO edgechase_bench SELECT key::bytea, coalesce(document, '0') FROM edgechase_balances" -c 'VACUUM ANALYZE'
	fi
	is_table_loaded=1
}

# measure_load NAME FORM CONNECTION_COUNT FLAGS... runs a load on the table.
measure_load() {
	load_table
	run_bench "${@:2}" "${table_flags[@]}" --duration "$load_seconds.1s"
	jq -r --arg name "$target $2 $1" --argjson seconds "$load_seconds" --argjson tick_us $((1000000 / $(getconf CLK_TCK))) \
		--slurpfile ticks "$directory/ticks.json" '
		([.timeline[1:$seconds][].commits] | add) as $commits | (($ticks[$seconds - 1] - $ticks[0]) * $tick_us) as $cpu_us |
		"\($name): \($commits / ($seconds - 1) | round)/s, \($cpu_us / $commits | round) us CPU, " +
		"p99 \(.latency_ms.transaction.p99 | round) ms, \((.attempts / .committed - 1) * 1000 | round / 1000) aborts/commit"' "$directory/summary.json"
}

measure_hot_row() {
	local form shard_count client_count
	for form in "${forms[@]}"; do
		for shard_count in 1 2; do
			for client_count in ${HOT_CLIENTS:-$hot_clients}; do
				measure_load "hot row, shards=$shard_count, clients=$client_count" "$form" "$client_count" \
					--workload hot-account --param "shards=$shard_count" --clients "$client_count"
			done
		done
	done
}

# measure_cpu runs gollard's transfers, at each rate that the target sustains. The closed loop has no hot set.
measure_cpu() {
	local form rate client_count highest_rate
	for form in "${forms[@]}"; do
		highest_rate=0
		for client_count in ${PEAK_CLIENTS:-$peak_clients}; do
			measure_load "clients=$client_count" "$form" "$client_count" --workload uniform --clients "$client_count"
			highest_rate=$(jq "[.median_commits_per_second, $highest_rate] | max" "$directory/summary.json")
		done
		for rate in ${RATES-1000 5000 20000}; do
			((rate > highest_rate)) || measure_load "rate=$rate" "$form" 128 \
				--workload gollard --param mean_wait=0s --param cycle_share=0 --param rebooking_share=0 --rate "$rate"
		done
	done
}

# measure_rings CONDITION SIZE [FLAGS...] runs 10 rings a second, or fewer if they are long. Aborted members are retried.
measure_rings() {
	local history=$directory/rings.history rate=$(($2 < 10 ? $2 * 10 : 100))
	local load=(interactive $(($2 + 40)) --workload rings --param "size=$2" --param "table=rings$2" "${@:3}")
	run_bench "${load[@]}" --rate $((rate * load_seconds)) --duration 1s # Creates the rows.
	run_bench "${load[@]}" --rate "$rate" --duration "${load_seconds}s" --history "$history"
	"$edgechase" history "$history" | jq -rs --arg name "$target $1 $2-cycle" '
		def summarize: map(. / 100 | round / 10) | sort | "p50 \(.[length / 2 | floor]) max \(.[-1]) ms";
		# A ring closes when the last of its members first requests its second row.
		def find_closing_time: group_by(.label) | map(map(.locks[1].start_us // empty) | min) | max;
		map(select(.label // "" | startswith("ring"))) | group_by(.label | split("/")[0]) |
		map(find_closing_time as $closed | map(select(.outcome == "COMMITTED")) as $commits | {
			granted: (($commits | map(.locks[1].end_us) | min) - $closed),
			committed: (($commits | map(.end_us) | max) - $closed),
			aborts: (length - ($commits | length)),
			aborted_members: (group_by(.label) | map(select(length > 1)) | length)}) |
		def compute_mean(field): map(field) | add / length * 10 | round / 10;
		"\($name) x\(length): first grant \(map(.granted) | summarize), all committed \(map(.committed) | summarize), " +
		"\(compute_mean(.aborts)) aborts of \(compute_mean(.aborted_members)) members"'
}

measure_cycles() {
	local size
	for size in ${RING_SIZES-2 6 50}; do
		measure_rings idle "$size"
	done
	measure_rings late-close 2 --param close_delay=20ms
}

# measure_queued_cycles must be the last measure, because it leaves 300 waiters on a row. MongoDB has no waiters.
measure_queued_cycles() {
	local flags=(--postgres "$url" --postgres-connections 301)
	[[ $target != mongodb ]] || return 0
	[[ $target != edgechase ]] || flags=(--config "$url")
	start_process "$edgechase" bench "${flags[@]}" --workload hot-rows --param hold=10m --rate 1 --duration 1s
	sleep 6 # The connections open, and the queue forms.
	measure_rings 300-waiters 2
	kill -0 "${process_ids[-1]}" # The queue must have outlasted the cycles.
}

if [[ $(ss --no-header --listening --tcp "sport >= :$port and sport < :$((port + 40))") ]]; then
	echo "a port from $port to $((port + 39)) is in use; set PORT" >&2
	exit 2
fi
(($# > 0)) || set -- edgechase postgres-1s postgres-1ms mongodb
for target in "$@"; do (
	directory=$(mktemp -d) process_ids=() stop_signal=TERM load_rate=2000
	trap 'kill -s "$stop_signal" "${process_ids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
	case $target in
	edgechase | mongodb | cockroach | postgres-*) "start_${target%%-*}" ;;
	*)
		echo "unknown target: $target" >&2
		exit 2
		;;
	esac
	load_form=${forms[0]}
	[[ ! -v FORMS ]] || mapfile -t forms < <(printf '%s\n' "${forms[@]}" | grep -xE "${FORMS// /|}")
	for measure in ${MEASURES:-cycles hot_row cpu}; do
		"measure_$measure"
	done
) done
