#!/usr/bin/env bash
# Saturates a new local cluster with gollard on warm memory, verifies the records, and prints the cost of a commit.
# The figures are sums over all nodes, from the last two thirds of the arrivals. Requires Linux, curl and jq.
#
# Usage: scripts/measure-commit-cost.sh [ROW_SIZE...]
#   ROW_SIZE is "documents" (gollard's default, 1 KB on average), "small" (decimal numbers) or a number of bytes. Default: documents small.
#
# Environment:
#   EDGECHASE         the binary, of any release (default ./edgechase)
#   GENERATOR         the binary for bench (default EDGECHASE)
#   CLUSTER_FLAGS     flags for "cluster up" (default "--nodes 5 --shards 400"); add --tls for TLS
#   BENCH_FLAGS       further flags for the measured load, such as --pipeline
#   RATE              the offered rate (default: OVERLOAD_PERCENT, 110, of the rate of the closed loop that warms the nodes)
#   WARM_UP_SECONDS   the duration of that closed loop (default 6)
#   DURATION_SECONDS  the duration of the arrivals (default 12)
#   ROW_COUNT         the rows of the table (default 10000000); with 200000, the warm-up populates most of them
#   TOUCH_MIB         the memory to touch first, because a virtual machine's first touch is costly (default 512 for each core)
#   VERIFY            0 skips the final read and verify
#   OUTPUT_DIRECTORY  keeps bench's summaries there, and with PROFILE=1 CPU and allocation profiles of the nodes
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
read -ra cluster_flags <<<"${CLUSTER_FLAGS:---nodes 5 --shards 400}"
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
duration_seconds=${DURATION_SECONDS:-12}
core_count=$(nproc)
directory=$(mktemp -d)
output_directory=${OUTPUT_DIRECTORY:-$directory}
config=$directory/data/cluster.yaml
common_flags=(--param "table=cost,rows=${ROW_COUNT:-10000000}")
[[ ${VERIFY:-1} != 0 ]] || common_flags+=(--skip-final-read)

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	# shellcheck disable=SC2046 # Each process ID is one argument.
	kill $(jobs -p) 2>/dev/null || true
	wait
	rm -rf "$directory"
}

# run_bench NAME FLAGS... writes NAME.json in the output directory.
run_bench() {
	local name=$1
	shift
	"${GENERATOR:-$edgechase}" bench --config "$config" --json --history "$directory/$name.history" --seed "$RANDOM" \
		"${common_flags[@]}" "$@" >"$output_directory/$name.json" 2>"$directory/bench.log" ||
		{ tail -n 3 "$directory/bench.log" >&2 && return 1; }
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

# measure_size ROW_SIZE prints one line.
measure_size() {
	local size=$1 size_flags=() warm_up_flags=(--param "value_bytes=1000,value_spread=0.7") client_count=$((250 * core_count))
	if [[ $size != documents ]]; then
		local value_bytes=${size/small/0}
		size_flags=(--param "value_bytes=$value_bytes") warm_up_flags=("${size_flags[@]}")
		client_count=$((client_count * 4000 / (4000 + value_bytes) + 8))
	fi
	start_cluster "$edgechase" "$directory" "${cluster_flags[@]}"
	run_bench "$size-warm-up" --workload uniform --clients "$client_count" --duration "${WARM_UP_SECONDS:-6}s" "${warm_up_flags[@]}"
	local rate=${RATE:-$(jq "[.timeline[].commits] | max * ${OVERLOAD_PERCENT:-110} / 100 | ceil" "$output_directory/$size-warm-up.json")}
	run_bench "$size" --workload gollard --rate "$rate" --duration "${duration_seconds}s" "${size_flags[@]}" "${bench_flags[@]}" &
	local bench_pid=$! sample_seconds=$((2 * duration_seconds / 3))
	sleep $((duration_seconds - sample_seconds))
	read_totals >"$directory/totals.json"
	if [[ ${PROFILE:-0} == 1 ]]; then
		fetch_from_nodes "/debug/pprof/allocs?seconds=$sample_seconds" "$output_directory/$size.allocs" &
		fetch_from_nodes "/debug/pprof/profile?seconds=$sample_seconds" "$output_directory/$size.cpu" &
	fi
	sleep "$sample_seconds"
	read_totals >>"$directory/totals.json"
	wait "$bench_pid"
	stop_cluster
	local verdict=skipped
	if [[ ${VERIFY:-1} != 0 ]]; then
		"$edgechase" verify --data-dir "$directory/data" --history "$directory/$size-warm-up.history" --history "$directory/$size.history" \
			>"$output_directory/$size.verify" 2>&1 && verdict=passed || verdict=FAILED status=1
		[[ $verdict == passed ]] || tail -n 30 "$output_directory/$size.verify" >&2
	fi
	jq -rs --arg size "$size" --arg rate "$rate" --arg verdict "$verdict" '
		.[0] as $before | .[2] as $bench | .[1] | with_entries(.value -= $before[.key]) |
		"\($size): \(.commits / .seconds | round) commits/s of \($rate); per commit \(.cpu_us / .commits | round) us server CPU, " +
		"\(.allocated / .commits | round) bytes allocated, \(.written / .commits | round) bytes written; " +
		"generator \($bench.bench_cpu_us_per_transaction * 10 | round / 10) us; verify \($verdict)"' "$directory/totals.json" "$output_directory/$size.json"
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

status=0
(($# > 0)) || set -- documents small
for size in "$@"; do
	measure_size "$size"
done
exit "$status"
