#!/usr/bin/env bash
# Functions for scripts that run one local cluster at a time. Source this file.

cluster_pid=
proxy_pid=

# start_cluster BINARY DIRECTORY FLAGS... returns when the cluster in DIRECTORY/data is ready.
# The cluster holds only generated rows, and is plaintext unless FLAGS has --tls.
# ROUND_TRIP, such as 2ms, is added to all its peer and client connections by DELAY_PROXY (default bin/delayproxy).
start_cluster() {
	local config=$2/data/cluster.yaml
	if [[ -n ${ROUND_TRIP:-} ]]; then
		if [[ ! -e $config ]]; then
			start_nodes "$@"
			stop_cluster
			sed -i -E -e 's/((peer|client)_address: )127.0.0.1/\1127.0.0.2/' \
				-e 's/^( *)admin_address:.*/&\n\1listen_host: 127.0.0.1/' "$config"
		fi
		env -u GOMAXPROCS "${DELAY_PROXY:-bin/delayproxy}" -config "$config" -round-trip "$ROUND_TRIP" &
		proxy_pid=$!
	fi
	start_nodes "$@"
}

start_nodes() {
	local binary=$1 cluster_directory=$2
	shift 2
	: >"$cluster_directory/cluster.out"
	"$binary" cluster up --tls=false "$@" --data-dir "$cluster_directory/data" >"$cluster_directory/cluster.out" &
	cluster_pid=$!
	until grep -q '^ready' "$cluster_directory/cluster.out"; do
		kill -0 "$cluster_pid"
		[[ -z $proxy_pid ]] || kill -0 "$proxy_pid"
		sleep 0.1
	done
}

stop_cluster() {
	local pid=$cluster_pid status=0
	cluster_pid=
	if [[ -n $pid ]]; then
		{ kill "$pid" && wait "$pid"; } || status=$?
	fi
	if [[ -n $proxy_pid ]]; then
		kill "$proxy_pid" || true
		wait "$proxy_pid" || true
		proxy_pid=
	fi
	return "$status"
}
