#!/usr/bin/env bash
# Functions for scripts that run one local cluster at a time. Source this file.

cluster_pid=

# start_cluster BINARY DIRECTORY FLAGS... returns when the cluster in DIRECTORY/data is ready.
start_cluster() {
	local binary=$1 cluster_directory=$2
	shift 2
	: >"$cluster_directory/cluster.out"
	"$binary" cluster up "$@" --data-dir "$cluster_directory/data" >"$cluster_directory/cluster.out" &
	cluster_pid=$!
	until grep -q '^ready' "$cluster_directory/cluster.out"; do
		kill -0 "$cluster_pid"
		sleep 0.1
	done
}

stop_cluster() {
	local pid=$cluster_pid
	cluster_pid=
	if [[ -n $pid ]]; then
		kill "$pid"
		wait "$pid"
	fi
}
