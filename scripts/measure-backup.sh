#!/usr/bin/env bash
# Imports generated rows into a new local cluster, exports them, backs them up, and restores them into another shard count.
# Each step prints the same checksum, its time and its memory.
#
# Usage: [EDGECHASE=BINARY] scripts/measure-backup.sh ROW_COUNT
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
directory=$(mktemp -d)

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
trap 'stop_cluster; rm -rf "$directory"' EXIT

# print_peak_memory PID prints nothing once the process has ended.
print_peak_memory() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$1/status" 2>/dev/null || true; }

run_step() {
	local pid current_mib peak_mib=0
	"$edgechase" "$@" --config "$directory/data/cluster.yaml" &
	pid=$!
	while current_mib=$(print_peak_memory "$pid") && [[ -n $current_mib ]]; do
		peak_mib=$current_mib
		sleep 0.2
	done
	wait "$pid"
	echo "  peak memory: command $peak_mib MiB, node 1 $(print_peak_memory "$(<"$directory/data/node1/node.pid")") MiB"
}

seq "$1" | awk '{ printf "{\"key\":\"account/%d\",\"value\":\"%d\"}\n", $1, rand() * 1e6 }' >"$directory/rows.jsonl"
start_cluster "$edgechase" "$directory" --nodes 5 --shards 400
run_step import --input "$directory/rows.jsonl"
rm "$directory/rows.jsonl"
run_step export --output "$directory/rows.jsonl"
run_step backup --output-dir "$directory/backup"
stop_cluster
rm -rf "$directory/data" "$directory/rows.jsonl"
start_cluster "$edgechase" "$directory" --nodes 5 --shards 250
run_step restore --input-dir "$directory/backup"
run_step backup --output-dir "$directory/second-backup"
