#!/usr/bin/env bash
# Kills one of five local nodes under gollard, starts it again, and prints the transfers' p99 latency around both events.
set -euo pipefail

usage='Usage: [EDGECHASE=BINARY] scripts/measure-kill.sh RATE SEED

RATE is in transactions per second, with rows of 1 KB. A transfer counts for the second in which it began.'

if (($# != 2)) || [[ ! $1 =~ ^[0-9]+$ || ! $2 =~ ^[0-9]+$ ]]; then
	echo "$usage" >&2
	exit 2
fi
edgechase=${EDGECHASE:-./edgechase} rate=$1 seed=$2
readonly connect_seconds=2 kill_second=8 return_second=16 end_second=25

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
directory=$(mktemp -d) pids=()

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	{ kill -KILL "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true
	stop_cluster || true
	rm -rf "$directory"
}
trap clean_up EXIT

start_cluster "$edgechase" "$directory" --nodes 5 --shards 400 2>"$directory/cluster.log"
config=$directory/data/cluster.yaml start_time=$(($(date +%s) + connect_seconds))
"$edgechase" bench --config "$config" --workload gollard --param value_bytes=1000,rows=500000 --rate "$rate" --seed "$seed" \
	--start-at "$start_time" --duration "${end_second}s" --drain-timeout 2s --allow-faults --skip-final-read \
	--results "$directory/results.jsonl" >"$directory/bench.log" 2>&1 &
bench_pid=$!
pids=("$bench_pid")
sleep "$(jq --null-input "$start_time + $kill_second - now")"
kill -KILL "$(<"$directory/data/node2/node.pid")"
sleep $((return_second - kill_second))
"$edgechase" node --config "$config" --id 2 --data-dir "$directory/data/node2" >>"$directory/data/node2.log" 2>&1 &
pids+=($!)
wait "$bench_pid" || true # It abandons the slow holders.
pids=("${pids[1]}")

jq --null-input --raw-output --argjson kill $kill_second --argjson return $return_second '
	[inputs | select((.id | startswith("transfer")) and (.attempts | length > 0))
		| {second: (.attempts[0].start_us / 1e6 | floor), ms: ((.attempts[-1].end_us - .attempts[0].start_us) / 1e3)}]
	| (group_by(.second) | map(map(.ms) | sort | .[length * 0.99 | floor] | floor)) as $p99
	| "p99_ms of the worst second: before=\($p99[3:$kill - 1] | max) kill=\($p99[$kill - 1:$return] | max) return=\($p99[$return:] | max)"' "$directory/results.jsonl"
