#!/usr/bin/env bash
# Measures hot rows and multi-shard lock calls on one new local cluster, and prints one line per case. Requires Linux and jq.
#
# Usage: scripts/measure-hot-rows.sh [GROUP...]     (default: all groups)
#   locks                                      uncontended lock calls on 1, 6 and 400 shards, through Txn and AsyncTxn
#   interactive, pipelined                     one hot row, alone and after a row of a second shard, through AsyncTxn
#   blocking-interactive, blocking-pipelined   the same through Txn and RunSteps
#   peak-interactive, peak-pipelined           gollard, whose hottest rows get 100 locks a second
#
# Environment:
#   EDGECHASE     the binary that sends the load (default ./edgechase)
#   SERVER        the binary of the nodes (default EDGECHASE); the first release has no pipelined calls
#   ROUND_TRIP    a delay, such as 2ms, for all peer and client connections
#   LOAD_SECONDS  the duration of each hot-row case (default 2)
#   PEAK_SECONDS, PEAK_RATE   the duration (default 15) and the rate (default 120000) of each peak case
#   CONFIG        the cluster.yaml of a running cluster with 400 shards, to use instead of a local one
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
load_duration=${LOAD_SECONDS:-2}s
directory=$(mktemp -d)
config=${CONFIG:-$directory/data/cluster.yaml}
(($# > 0)) || set -- locks {,blocking-,peak-}{interactive,pipelined}

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

# run_bench FORM FLAGS... prints the summary. It fails unless every written row has the expected balance.
run_bench() {
	[[ $1 == interactive ]] || set -- "$@" --pipeline
	"$edgechase" bench --config "$config" --json --seed "$RANDOM" --drain-timeout 15s "${@:2}" 2>"$directory/bench.log" ||
		{ tail -n 3 "$directory/bench.log" >&2 && false; }
}

measure_hot_row() {
	local form=$1 client_count=$2 shard_count
	for shard_count in 1 2; do
		run_bench "$form" --workload hot-account --param shards=$shard_count --clients "$client_count" --duration "$load_duration" |
			jq -r --arg name "$form shards=$shard_count" '"\($name) commits_per_second=\(.commits_per_second | round)"'
	done
}

# measure_peak FORM counts the transfers as the short transactions, from their first attempt to the end of their last.
measure_peak() {
	local seconds=${PEAK_SECONDS:-15}
	run_bench "$1" --workload gollard --param value_bytes=0 --param hot_rate=100 --rate "${PEAK_RATE:-120000}" --duration "${seconds}s" \
		--results "$directory/results" | jq -j --arg form "$1" --argjson seconds "$seconds" '"peak-\($form)",
			" waiters_in_thousands=\([.timeline[:$seconds][].waiters / 1000 | round] | join(","))",
			" lock_p50_ms=\(.latency_ms.lock.p50) commit_p99_ms=\(.latency_ms.commit.p99) cpu_us=\(.server.cpu_us_per_commit | round)",
			" refused=\(.outcomes.OVERLOADED // 0) abandoned=\(.abandoned) lag_p99_ms=\(.schedule_lag_ms.p99)"'
	awk -F '"(start|end)_us":' '/^\{"id":"transfer/ { counts[int(($NF - $2) / 1000) + 1]++; total++ }
		END { while (covered < 0.99 * total) covered += counts[++limit]; print " short_p99_ms=" limit }' "$directory/results"
}

trap 'stop_cluster; rm -rf "$directory"' EXIT
[[ -x bin/clientbench && -x bin/delayproxy ]] || go build -o bin/ ./tools/clientbench ./tools/delayproxy
[[ -n ${CONFIG:-} ]] || start_cluster "${SERVER:-$edgechase}" "$directory" --nodes 5 --shards 400
for group; do
	case $group in
	locks) bin/clientbench -config "$config" -duration 200ms locks ;;
	interactive) measure_hot_row interactive 64 ;;
	pipelined) measure_hot_row pipelined 1024 ;;
	blocking-interactive | blocking-pipelined) bin/clientbench -config "$config" -duration "$load_duration" "${group#*-}" ;;
	peak-interactive | peak-pipelined) measure_peak "${group#*-}" ;;
	*)
		echo "unknown group: $group" >&2
		exit 2
		;;
	esac
done
