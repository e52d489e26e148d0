#!/usr/bin/env bash
# Writes rows of 1 KB in random order to three local nodes, and then times a backup, a rebuild and a move to a fourth node.
set -euo pipefail

usage='Usage: [EDGECHASE=BINARY] [SHARD_COUNT=1] [RATE=0] [STEPS="backup rebuild move"] scripts/measure-copies.sh ROW_COUNT [NODE_FLAG...]

NODE_FLAGs, such as --disk-mib-s 125, apply after the load. RATE is the transactions per second during the steps.
Each step prints its time, the size of the rows that it has read or stored, and their ratio.'

if (($# < 1)) || [[ ! $1 =~ ^[0-9]+$ ]]; then
	echo "$usage" >&2
	exit 2
fi
edgechase=${EDGECHASE:-./edgechase} row_count=$1 node_flags=("${@:2}")

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
directory=$(mktemp -d)
data=$directory/data config=$directory/data/cluster.yaml
declare -A pids

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	{ kill -KILL "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true
	stop_cluster || true
	rm -rf "$directory"
}
trap clean_up EXIT

start_node() {
	"$edgechase" node --config "$config" --id "$1" --data-dir "$data/node$1" "${node_flags[@]}" >>"$data/node$1.log" 2>&1 &
	pids[$1]=$!
}

run_command() { "$edgechase" "$@" --config "$config" >>"$directory/commands.log" 2>&1 || { tail "$directory/commands.log" >&2 && return 1; }; }

# time_step NAME NODE COMMAND... divides the size of the rows of NODE by the duration of COMMAND.
time_step() {
	local start_time=$EPOCHREALTIME
	"${@:3}"
	awk -v name="$1" -v start="$start_time" -v end="$EPOCHREALTIME" -v mib="$(du -sm "$data/node$2/rows" | cut -f1)" \
		-v files="$(find "$data/node$2/rows" -type f | wc -l)" '/^VmHWM/ {
			printf "%s: %.1f s, %d MiB in %d files, %.0f MiB/s; peak memory of the node %d MiB\n", name, end - start, mib, files, mib / (end - start), $2 / 1024
		}' "/proc/${pids[$2]}/status"
}

run_backup() {
	run_command backup --output-dir "$directory/backup"
	rm -r "$directory/backup"
}

run_rebuild() {
	start_node 3
	run_command cluster wait --timeout 1h
}

run_move() {
	run_command cluster add-node --host "127.0.0.1:$((10000 + RANDOM % 10000))"
	start_node 4
	run_command cluster drain --node 3 --timeout 1h
}

start_cluster "$edgechase" "$directory" --nodes 3 --shards "${SHARD_COUNT:-1}" 2>"$directory/cluster.log"
awk -v row_count="$row_count" 'BEGIN {
	for (start = 0; start < row_count; start += 200) {
		steps = ""
		for (row = start; row < start + 200; row++) {
			key = sprintf("\"key\":\"booking/%010d\"", row * 61803399 % 100000007)
			steps = steps "{\"op\":\"lock\"," key ",\"mode\":\"exclusive\"},{\"op\":\"add\"," key ",\"delta\":1,\"value_bytes\":1000},"
		}
		printf "{\"id\":\"%d\",\"start_us\":%.0f,\"max_attempts\":20,\"steps\":[%s{\"op\":\"commit\"}]}\n", start, start * 15, steps
	}
}' | run_command bench --trace - --pipeline --skip-final-read --allow-faults
stop_cluster
for node in 1 2 3; do start_node $node; done
run_command cluster wait --timeout 10m
if ((${RATE:-0} > 0)); then
	"$edgechase" bench --config "$config" --workload uniform --param rows=8000,value_bytes=1000 --rate "$RATE" --duration 1h --pipeline --allow-faults >/dev/null 2>&1 &
	pids[bench]=$!
fi
for step in ${STEPS:-backup rebuild move}; do
	case $step in
	backup) time_step backup 1 run_backup ;;
	rebuild)
		kill "${pids[3]}" && wait "${pids[3]}"
		rm -r "$data/node3"
		time_step rebuild 3 run_rebuild
		;;
	move) time_step move 4 run_move ;;
	esac
done
