#!/usr/bin/env bash
# Prints the goodput and latency of five local nodes while one of them is slow, stalls or is down. Requires Linux and jq.
#
# Usage: scripts/measure-lag.sh CASE...
#   even       no fault
#   slow-disk  node 1 has half of DISK_MIB_S
#   stalls     each second, the next node is stopped for 250 ms
#   restart    node 2 is killed after a sixth of the run, and starts again after half of it
#
# Environment:
#   EDGECHASE         the binary, of any release (default ./edgechase)
#   LOAD_FLAGS        flags for bench (default "--rate 3000"); "--clients 600" is a closed loop
#   DISK_MIB_S        the cap of each disk (default 16); 0 is none
#   SHARD_COUNT       default 100
#   ROW_COUNT         default 50000, of VALUE_BYTES each (default 2000)
#   DURATION_SECONDS  default 24
#   BASE_PORT         the first of 15 ports (default 15300)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
read -ra load_flags <<<"${LOAD_FLAGS:---rate 3000}"
disk_cap=${DISK_MIB_S:-16} seconds=${DURATION_SECONDS:-24} base_port=${BASE_PORT:-15300}
directory=$(mktemp -d)
config=$directory/run/config/cluster.yaml
node_pids=()

stop_jobs() {
	# shellcheck disable=SC2046 # Each process ID is one argument.
	kill -KILL $(jobs -p) 2>/dev/null || true
	wait 2>/dev/null
	rm -rf "$directory/run"
}
trap 'stop_jobs; rm -rf "$directory"' EXIT

# start_node ID DISK_MIB_S
start_node() {
	"$edgechase" node --config "$config" --id "$1" --data-dir "$directory/run/node$1" --disk-mib-s "$2" 2>>"$directory/run/node$1.log" &
	node_pids[$1]=$!
}

inject_fault() {
	case $1 in
	stalls)
		sleep 4
		for ((second = 4; second < seconds - 1; second++)); do
			kill -STOP "${node_pids[second % 5 + 1]}"
			sleep 0.25
			kill -CONT "${node_pids[second % 5 + 1]}"
			sleep 0.75
		done
		;;
	restart)
		sleep $((seconds / 6))
		kill -KILL "${node_pids[2]}"
		sleep $((seconds / 3))
		start_node 2 "$disk_cap"
		local start_ms
		start_ms=$(date +%s%3N)
		"$edgechase" cluster wait --config "$config" --timeout "$((seconds / 2))s" >/dev/null 2>&1 || echo -n "not "
		echo "caught up after $(($(date +%s%3N) - start_ms)) ms"
		;;
	even | slow-disk) ;;
	*) echo "unknown case $1" && exit 2 ;;
	esac
}

for case_name; do
	"$edgechase" cluster init --hosts "$(seq -s, -f '127.0.0.1:%g' "$base_port" 3 $((base_port + 14)))" --shards "${SHARD_COUNT:-100}" \
		--insecure --output-dir "$directory/run/config" >/dev/null
	if [[ $case_name == slow-disk ]]; then start_node 1 $((disk_cap / 2)); else start_node 1 "$disk_cap"; fi
	for node in 2 3 4 5; do start_node $node "$disk_cap"; done
	"$edgechase" cluster create --config "$config" >/dev/null 2>&1
	"$edgechase" bench --config "$config" --workload uniform --param "rows=${ROW_COUNT:-50000},value_bytes=${VALUE_BYTES:-2000}" --pipeline \
		"${load_flags[@]}" --duration "${seconds}s" --drain-timeout 5s --skip-final-read --allow-faults --json >"$directory/bench.json" 2>/dev/null &
	bench_pid=$!
	inject_fault "$case_name" 2>/dev/null
	wait $bench_pid || true
	jq -r --arg name "$case_name" --argjson seconds "$seconds" '[.timeline[:$seconds][].commits] as $counts | .latency_ms.transaction |
		"\($name): \($counts[$seconds / 2 | floor:] | add / length | round) commits/s in the second half, at least \($counts[$seconds / 2 | floor:] | min);" +
		" p50 \(.p50 | round), p90 \(.p90 | round), p99 \(.p99 | round) ms"' "$directory/bench.json"
	stop_jobs
done
