#!/usr/bin/env bash
# Runs gollard with 1 KB rows on a local cluster whose nodes change their speed, and prints whether the rate was sustained.
#
# Usage: scripts/measure-noisy-machines.sh [BENCH_FLAGS...]
#
# Each of NODE_COUNT (12) nodes has NODE_CORES (2) cores, from FIRST_CORE (0) on. The load and the proxy take the others up to LAST_CORE (31).
# Every 5 s, each of NOISY_COUNT (4) nodes draws one of STOPPED_PERCENTS ("0 0 20 45"), and is then stopped for that share of every 25 ms.
# Further variables: RATE (36000), DURATION (40) in seconds, SEED (1), ROUND_TRIP (7ms), EDGECHASE (./edgechase), and DELAY_PROXY as for measure.sh.
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase} node_count=${NODE_COUNT:-12} first_core=${FIRST_CORE:-0} seconds=${DURATION:-40} seed=${SEED:-1}
core_count=${NODE_CORES:-2}
load_cores=$((first_core + core_count * node_count))-${LAST_CORE:-31}
read -ra stopped_percents <<<"${STOPPED_PERCENTS:-0 0 20 45}"
directory=$(mktemp -d)
load=(bench --config "$directory/data/cluster.yaml" --workload gollard --param "value_bytes=1000,rows=1000000" --rate "${RATE:-36000}" --skip-final-read --json)

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
trap 'stop_cluster; rm -rf "$directory"' EXIT

# stop_periodically NODE PID returns after the run. A read with a timeout sleeps without a new process.
stop_periodically() {
	local percent silent
	exec {silent}<> <(:)
	RANDOM=$((100 * seed + $1))
	read -rt "$((RANDOM % 5)).1" -u "$silent" || true
	for ((period = 0; period < seconds / 5; period++)); do
		percent=${stopped_percents[RANDOM % ${#stopped_percents[@]}]}
		for ((slice = 0; slice < 200; slice++)); do
			printf -v stopped_seconds '0.%06d' $((250 * percent + 1))
			printf -v running_seconds '0.%06d' $((250 * (100 - percent)))
			((percent == 0)) || kill -STOP "$2"
			read -rt "$stopped_seconds" -u "$silent" || true
			kill -CONT "$2"
			read -rt "$running_seconds" -u "$silent" || true
		done
	done
}

ROUND_TRIP=${ROUND_TRIP:-7ms}
GOMAXPROCS=$core_count start_cluster "$edgechase" "$directory" --nodes "$node_count" --shards 400
taskset --all-tasks --pid --cpu-list "$load_cores" "$proxy_pid" >/dev/null
taskset --pid --cpu-list "$load_cores" $$ >/dev/null
for ((node = 1; node <= node_count; node++)); do
	pids[node]=$(<"$directory/data/node$node/node.pid")
	taskset --all-tasks --pid --cpu-list "$((first_core + core_count * (node - 1)))-$((first_core + core_count * node - 1))" "${pids[node]}" >/dev/null
done

"$edgechase" "${load[@]}" --duration 6s --param mean_wait=0s --seed "$((seed + 1000))" >/dev/null 2>&1 # It touches the nodes' memory.
noise_pids=()
for ((node = 1; node <= ${NOISY_COUNT:-4}; node++)); do
	stop_periodically "$node" "${pids[node]}" &
	noise_pids+=($!)
done
"$edgechase" "${load[@]}" --duration "${seconds}s" --seed "$seed" "$@" >"$directory/report.json" 2>"$directory/bench.log" || tail -n 3 "$directory/bench.log" >&2
((${#noise_pids[@]} == 0)) || wait "${noise_pids[@]}"
jq --raw-output '"sustained: \(.sustained.is_sustained)", .sustained.reasons[]?, "\(.server.elections + .server.leader_moves) leader changes; \(.outcomes)",
	(.latency_ms.streams | to_entries[] | "\(.key): p50 \(.value.p50 | round), p99 \(.value.p99 | round), p99.9 \(.value.p999 | round) ms")' "$directory/report.json"
