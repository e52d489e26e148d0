#!/usr/bin/env bash
# Measures ledger traffic through RunSteps on new local clusters, and prints one line per case. Requires Linux and jq.
# It fails if a transaction does, or if a balance is not exact. tools/clientbench/ledger_cases.go defines the cases and the output.
#
# Usage: scripts/measure-ledger.sh [CASE...]     (default: all cases of docs/performance.md)
#   add:NAME, increment:NAME   a case with that step
#   failover:STEP:NAME         the same for twice as long; a quarter into it, the leader of the most loaded shard is killed
#   distant:STEP:NAME          the same on a cluster with a round trip of 45 ms, and a client next to node 1
#
# Environment:
#   EDGECHASE      the binary of the nodes (default ./edgechase)
#   ROUND_TRIP     the delay that is added to all connections (default 2ms)
#   LOAD_SECONDS   the duration of each case, after a warm-up of 1 s (default 4)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
load_seconds=${LOAD_SECONDS:-4}
: "${ROUND_TRIP=2ms}"
directory=$(mktemp -d)
config=$directory/data/cluster.yaml
(($# > 0)) || set -- increment:{uniform,zipf-0.99,zipf-1.2,near-minimum,fee-{first,middle,last},two-fees,tpc-c,fee-with-holders} \
	add:{uniform,near-minimum,fee-{first,last,after-a-call,after-a-read,with-holders},convoy,settlement,beside-an-overload} \
	failover:{increment,add}:fee-last distant:increment:two-fees-4096

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

start_new_cluster() {
	stop_cluster
	rm -rf "$directory/data"
	start_cluster "$edgechase" "$directory" --nodes 3 --shards 400 2>"$directory/cluster.log"
}

# run_case NAME SECONDS [FLAGS...]
run_case() {
	GOGC=400 bin/clientbench -config "$config" -duration "$2s" "${@:3}" "$1"
}

kill_hot_leader() {
	local node
	node=$("$edgechase" shards top --config "$config" --json | jq -e '.shards[0].leader')
	kill -KILL "$(<"$directory/data/node$node/node.pid")"
}

trap 'stop_cluster; rm -rf "$directory"' EXIT
go build -o bin/ ./tools/clientbench ./tools/delayproxy
for name; do
	case $name in
	failover:*)
		start_new_cluster
		{ sleep $((1 + load_seconds / 2)) && kill_hot_leader; } &
		echo -n failover:
		run_case "${name#*:}" $((2 * load_seconds))
		wait $!
		stop_cluster || true # It reports the killed node.
		;;
	distant:*)
		ROUND_TRIP=45ms start_new_cluster
		echo -n distant:
		run_case "${name#*:}" "$load_seconds" -first-address "$(awk '$1 == "client_address:" { sub(/.*:/, "127.0.0.1:", $2); print $2; exit }' "$config")"
		stop_cluster
		;;
	*)
		[[ -n $cluster_pid ]] || start_new_cluster
		run_case "$name" "$load_seconds"
		;;
	esac
done
