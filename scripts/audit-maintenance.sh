#!/usr/bin/env bash
# Records the load of tools/audit during random changes to a cluster of five nodes, and checks it and the event logs.
#
# Usage: scripts/audit-maintenance.sh DIRECTORY SEED SECONDS CHANGE...
#
# Each CHANGE is one of these. Only the last is a fault, so the others must end no transaction.
#   restart   SIGTERM and restart of a node
#   drain     cluster drain of a node, and its undo
#   replicas  a change to five replicas, and back to three
#   rebuild   SIGKILL of a node until its replicas are demoted and rebuilt, and a restart with its own disk or an empty one
#
# DIRECTORY gets the cluster, the recording, and the reports audit.json and verify.json.
#
# Environment:
#   EDGECHASE  the binary (default ./edgechase)
#   AUDIT      the binary of tools/audit (default ./audit)
#   SCALE      the factor of its load (default 1)
set -euo pipefail
# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

edgechase=${EDGECHASE:-./edgechase} audit=${AUDIT:-./audit}
directory=${1:?DIRECTORY is missing} RANDOM=${2:?SEED is missing} seconds=${3:?SECONDS is missing}
changes=("${4:?CHANGE is missing}" "${@:5}")
data_directory=$directory/data
config=$data_directory/cluster.yaml
node_pids=()

start_node() {
	"$edgechase" node --config "$config" --id "$1" --data-dir "$data_directory/node$1" >>"$data_directory/node$1.log" 2>&1 &
	node_pids[$1]=$!
}

run_cluster_command() { "$edgechase" cluster "$@" --config "$config" --timeout 1m >>"$directory/commands.log" 2>&1; }

set_replica_count() {
	sed -i -e '/^replicas:/d' -e "\$a replicas: $1" "$config"
	run_cluster_command rebalance
}

apply_change() {
	local node=$2 start_us=${EPOCHREALTIME/./}
	case $1 in
	restart)
		kill "${node_pids[node]}"
		wait "${node_pids[node]}"
		start_node "$node"
		;;
	drain)
		run_cluster_command drain --node "$node"
		run_cluster_command drain --node "$node" --undo
		run_cluster_command rebalance
		;;
	replicas)
		set_replica_count 5
		set_replica_count 3
		;;
	rebuild)
		kill -KILL "${node_pids[node]}"
		wait "${node_pids[node]}" 2>/dev/null || true
		sleep "$((2 + RANDOM % 6))"
		if ((RANDOM % 2)); then
			mkdir -p "$data_directory/archive/$start_us/node$node"
			mv "$data_directory/node$node/events" "$data_directory/archive/$start_us/node$node"
			rm -r "${data_directory:?}/node$node"
		fi
		start_node "$node"
		until grep -qE "^$node +\S+ +(ok|recovering)" <("$edgechase" status --config "$config" 2>/dev/null); do sleep 0.1; done
		echo "{\"kind\":\"kill\",\"nodes\":[$node],\"start_us\":$start_us,\"end_us\":${EPOCHREALTIME/./}}" >>"$directory/faults.jsonl"
		run_cluster_command wait
		run_cluster_command rebalance
		;;
	*)
		echo "CHANGE is \"$1\"; expected restart, drain, replicas or rebuild" >&2
		exit 2
		;;
	esac
	run_cluster_command wait
	echo "$start_us ${EPOCHREALTIME/./} $1 $node" >>"$directory/changes.log"
}

trap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT
mkdir -p "$directory"
: >"$directory/faults.jsonl"
start_cluster "$edgechase" "$directory" --nodes 5 --shards 24
stop_cluster
# These limits force checkpoints, cache misses, and feeds that read the retained log.
sed -i 's/^  raft_log_mib:.*/  raft_log_mib: 16\n  row_cache_mib: 1/' "$config"
if [[ " ${changes[*]} " == *" rebuild "* ]]; then
	sed -i 's/^timers:$/&\n  demotion: 2s\n  rebuild: 4s/' "$config"
fi
for node in {1..5}; do start_node "$node"; done
run_cluster_command wait

"$audit" record --config "$config" --duration "${seconds}s" --max-hold 8s --completion-timeout 1m --scale "${SCALE:-1}" "$directory/run.jsonl" &
audit_pid=$!
while kill -0 "$audit_pid" 2>/dev/null; do
	sleep 1
	apply_change "${changes[RANDOM % ${#changes[@]}]}" "$((1 + RANDOM % 5))"
done
wait "$audit_pid"
kill "${node_pids[@]}"
wait

exit_status=0
"$edgechase" verify --data-dir "$data_directory" --faults "$directory/faults.jsonl" --json >"$directory/verify.json" || exit_status=1
"$audit" check --faults "$directory/faults.jsonl" "$directory/run.jsonl" >"$directory/audit.json" || exit_status=1
exit "$exit_status"
