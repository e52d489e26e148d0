#!/usr/bin/env bash
# Runs one workload on a new local cluster, then verifies the records.
#
# Usage: scripts/measure.sh BENCH_FLAGS...
#
# Environment:
#   EDGECHASE       the binary (default ./edgechase)
#   CLUSTER_FLAGS   flags for "cluster up" (default "--nodes 5 --shards 400")
#   CONFIG_EDIT     a sed script to apply to cluster.yaml before the run
#   ROUND_TRIP      a delay, such as 2ms, for all connections; needs "go build -o bin/ ./tools/delayproxy"
#   SECOND_LOAD     flags of a second bench that runs at the same time
#   SIDE_COMMAND    a command that runs at the same time, with the path of cluster.yaml as its last argument
#   VERIFY_FLAGS    flags for "verify"
#   RECORD_HISTORY  0 skips the client history, so that verify checks only the event logs
#   RUN_DIRECTORY   keep data and reports here instead of in a temporary directory
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
directory=${RUN_DIRECTORY:-$(mktemp -d)}
read -ra cluster_flags <<<"${CLUSTER_FLAGS:---nodes 5 --shards 400}"
read -ra second_load <<<"${SECOND_LOAD:-}"
read -ra side_command <<<"${SIDE_COMMAND:-true}"
read -ra verify_flags <<<"${VERIFY_FLAGS:-}"
history_flags=()

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	stop_cluster
	[[ -n ${RUN_DIRECTORY:-} ]] || rm -rf "$directory"
}

# start_bench NAME FLAGS... writes its summary to NAME.txt.
start_bench() {
	local name=$1 history=()
	shift
	[[ ${RECORD_HISTORY:-1} == 0 ]] || history=(--history "$directory/$name.history")
	history_flags+=("${history[@]}")
	"$edgechase" bench --config "$directory/data/cluster.yaml" "${history[@]}" "$@" >"$directory/$name.txt" 2>"$directory/$name.log" &
	bench_pids+=($!)
}

trap clean_up EXIT
mkdir -p "$directory"
start_cluster "$edgechase" "$directory" "${cluster_flags[@]}"
if [[ -n ${CONFIG_EDIT:-} ]]; then
	stop_cluster
	sed -i.original -e "$CONFIG_EDIT" "$directory/data/cluster.yaml"
	start_cluster "$edgechase" "$directory" "${cluster_flags[@]}"
fi

status=0
bench_pids=()
start_bench first "$@"
((${#second_load[@]} == 0)) || start_bench second "${second_load[@]}"
"${side_command[@]}" "$directory/data/cluster.yaml" >"$directory/side.txt" &
for pid in "${bench_pids[@]}" $!; do
	wait "$pid" || status=$?
done
((status == 0)) || tail -n 3 "$directory"/*.log >&2
cat "$directory"/*.txt
stop_cluster
"$edgechase" verify --data-dir "$directory/data" "${history_flags[@]}" "${verify_flags[@]}"
exit "$status"
