#!/usr/bin/env bash
# Records the load of tools/audit while chaos injects faults, and checks it. Exits with status 1 unless both pass.
#
# Usage: scripts/audit.sh DIRECTORY SEED SECONDS [CHAOS_FLAGS...]
#
# DIRECTORY gets the cluster, the recording, and the reports audit.json and chaos.json.
#
# Environment:
#   EDGECHASE       the binary (default ./edgechase)
#   AUDIT           the binary of tools/audit (default ./audit)
#   SCALE           the factor of its load (default 1)
#   FINISH_SECONDS  how long the cluster and its faults continue for the final reads (default 40)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase} audit=${AUDIT:-./audit}
directory=${1:?DIRECTORY is missing} seed=${2:?SEED is missing} seconds=${3:?SECONDS is missing}
cluster_directory=$directory/cluster finish_seconds=${FINISH_SECONDS:-40}

mkdir -p "$directory"
"$edgechase" chaos --data-dir "$cluster_directory" --seed "$seed" --duration "$((seconds + finish_seconds))s" \
	--shards 24 --rate 300 --json "${@:4}" >"$directory/chaos.json" 2>"$directory/chaos.log" &
chaos_pid=$!
trap 'kill "$chaos_pid" 2>/dev/null || true' EXIT
until [[ -e $cluster_directory/load.history ]]; do
	kill -0 "$chaos_pid"
	sleep 0.1
done

"$audit" record --config "$cluster_directory/cluster.yaml" --duration "${seconds}s" --max-hold 8s --completion-timeout "${finish_seconds}s" \
	--scale "${SCALE:-1}" "$directory/run.jsonl"
exit_status=0
wait "$chaos_pid" || exit_status=1
"$audit" check --faults "$cluster_directory/faults.jsonl" "$directory/run.jsonl" >"$directory/audit.json" || exit_status=1
exit "$exit_status"
