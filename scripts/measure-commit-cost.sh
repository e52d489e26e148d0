#!/usr/bin/env bash
# Prints the cost of a commit on a new local cluster with warm memory, and verifies the records. Requires Linux, curl and jq.
# A closed loop of "uniform" saturates the nodes. Then "gollard" runs at 90% of that rate, which is about its own limit.
# The figures are sums over all nodes, from the last 60% of each load's arrivals.
#
# Usage: scripts/measure-commit-cost.sh [ROW_SIZE...]
#   ROW_SIZE is "documents" (gollard's default, 1 KB on average), "small" (decimal numbers) or a number of bytes. Default: documents small.
#
# Environment:
#   EDGECHASE         the binary, of any release (default ./edgechase)
#   GENERATOR         the binary for bench (default EDGECHASE)
#   CLUSTER_FLAGS     flags for "cluster up" (default "--nodes 5 --shards 400"); add --tls for TLS
#   BENCH_FLAGS       further flags for bench, such as --pipeline
#   RATE              the rate of gollard instead; 0 skips it
#   DURATION_SECONDS  the duration of each load's arrivals (default 10)
#   ROW_COUNT         the rows of the table (default 10000000); with 200000, the first seconds populate most of them
#   TOUCH_MIB         the memory to touch first, because a virtual machine's first touch is costly (default 512 for each core)
#   VERIFY            0 skips the final read and verify
#   OUTPUT_DIRECTORY  keeps bench's summaries there, and with PROFILE=1 CPU and allocation profiles of the nodes
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
read -ra cluster_flags <<<"${CLUSTER_FLAGS:---nodes 5 --shards 400}"
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
duration_seconds=${DURATION_SECONDS:-10}
core_count=$(nproc)
directory=$(mktemp -d)
output_directory=${OUTPUT_DIRECTORY:-$directory}
config=$directory/data/cluster.yaml
bench_flags+=(--param "table=cost,rows=${ROW_COUNT:-10000000}")
[[ ${VERIFY:-1} != 0 ]] || bench_flags+=(--skip-final-read)

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	# shellcheck disable=SC2046 # Each process ID is one argument.
	kill $(jobs -p) 2>/dev/null || true
	wait
	rm -rf "$directory"
}

# fetch_from_nodes PATH [OUTPUT_PREFIX] prints each node's reply, or saves them.
fetch_from_nodes() {
	local address tls_directory=$directory/data/certificates url_prefix=http:// flags=() process_ids=()
	if [[ -d $tls_directory ]]; then
		url_prefix=https:// flags=(--cacert "$tls_directory/ca.crt" --cert "$tls_directory/monitor.crt" --key "$tls_directory/monitor.key")
	fi
	while read -r address; do
		curl -fsS "${flags[@]}" -o "${2:-$directory/reply}-${address##*:}" "$url_prefix$address$1" &
		process_ids+=($!)
	done < <(awk '$1 == "admin_address:" { print $2 }' "$config")
	wait "${process_ids[@]}"
	[[ -n ${2:-} ]] || cat "$directory"/reply-*
}

# read_totals prints counters that are summed over the nodes.
read_totals() {
	local pid_file
	{
		fetch_from_nodes /metrics | awk '
			$1 == "process_cpu_seconds_total" { cpu += $2 }
			$1 == "go_memstats_alloc_bytes_total" { allocated += $2 }
			/^edgechase_transactions_total\{.*"COMMITTED"/ { commits += $2 }
			END { printf "{\"cpu_us\": %.0f, \"allocated\": %.0f, \"commits\": %.0f}\n", cpu * 1e6, allocated, commits }'
		for pid_file in "$directory"/data/*/node.pid; do
			cat "/proc/$(<"$pid_file")/io"
		done | awk -v now="$EPOCHREALTIME" '$1 == "write_bytes:" { written += $2 } END { printf "{\"written\": %.0f, \"seconds\": %s}\n", written, now }'
	} | jq -s add
}

# measure_load NAME FLAGS... runs bench, and prints one line. Its summary is NAME.json in the output directory.
measure_load() {
	local name=$1 sample_seconds=$((duration_seconds * 6 / 10))
	shift
	history_flags+=(--history "$directory/$name.history")
	"${GENERATOR:-$edgechase}" bench --config "$config" --json --history "$directory/$name.history" --seed "$RANDOM" \
		--duration "${duration_seconds}s" "${bench_flags[@]}" "$@" >"$output_directory/$name.json" 2>"$directory/bench.log" &
	local bench_pid=$!
	sleep $((duration_seconds - sample_seconds))
	read_totals >"$directory/totals.json"
	if [[ ${PROFILE:-0} == 1 ]]; then
		fetch_from_nodes "/debug/pprof/allocs?seconds=$sample_seconds" "$output_directory/$name.allocs" &
		fetch_from_nodes "/debug/pprof/profile?seconds=$sample_seconds" "$output_directory/$name.cpu" &
	fi
	sleep "$sample_seconds"
	read_totals >>"$directory/totals.json"
	wait "$bench_pid" || { tail -n 3 "$directory/bench.log" >&2 && return 1; }
	jq -rs --arg name "$name" '
		.[0] as $before | .[2] as $bench | .[1] | with_entries(.value -= $before[.key]) |
		"\($name): \(.commits / .seconds | round) commits/s; per commit \(.cpu_us / .commits | round) us server CPU, " +
		"\(.allocated / .commits | round) bytes allocated, \(.written / .commits | round) bytes written; " +
		"generator \($bench.bench_cpu_us_per_transaction * 10 | round / 10) us"' "$directory/totals.json" "$output_directory/$name.json"
}

# measure_size ROW_SIZE runs the loads on one new cluster.
measure_size() {
	local size=$1 value_bytes=${1/small/0} spread=0 rate history_flags=()
	[[ $size != documents ]] || value_bytes=1000 spread=0.7
	local size_flags=(--param "value_bytes=$value_bytes,value_spread=$spread")
	start_cluster "$edgechase" "$directory" "${cluster_flags[@]}"
	measure_load "$size-uniform" --workload uniform --clients $((500 * core_count * 4000 / (4000 + value_bytes) + 8)) "${size_flags[@]}"
	rate=${RATE:-$(jq '.median_commits_per_second * 0.9 | ceil' "$output_directory/$size-uniform.json")}
	((rate == 0)) || measure_load "$size-gollard" --workload gollard --rate "$rate" "${size_flags[@]}"
	stop_cluster
	if [[ ${VERIFY:-1} != 0 ]]; then
		"$edgechase" verify --data-dir "$directory/data" "${history_flags[@]}" | tail -n 1
	fi
	rm -rf "$directory/data" "$directory"/*.history
}

trap clean_up EXIT
mkdir -p "$output_directory"
touch_process_ids=()
for ((core = 0; core < core_count; core++)); do
	dd if=/dev/zero of=/dev/null bs="$((${TOUCH_MIB:-$((512 * core_count))} / core_count + 1))M" count=1 status=none &
	touch_process_ids+=($!)
done
wait "${touch_process_ids[@]}"

(($# > 0)) || set -- documents small
for size in "$@"; do
	measure_size "$size"
done
