#!/usr/bin/env bash
# Fills a new local cluster with 10 million accounts. It then runs the gollard workload alone, beside sums of all
# rows, and beside listings of one tag, and verifies each run.
#
# Usage: [EDGECHASE=BINARY] [DURATION=15s] scripts/measure-snapshots.sh RATE [BENCH_FLAGS...]
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
directory=$(mktemp -d)
config=(--config "$directory/data/cluster.yaml")

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
trap 'stop_cluster; rm -rf "$directory"' EXIT

start_cluster "$edgechase" "$directory" --nodes 5 --shards 400
seq 0 9999999 | awk '{ printf "{\"key\":\"{%d}account/%d\",\"value\":\"1000\"}\n", $1 % 400, $1 }' |
	"$edgechase" import "${config[@]}" --input -
for snapshot_flag in --listing-rate=0 --snapshot-interval=1s --listing-rate=0 --listing-rate=200; do
	echo "== $snapshot_flag"
	start_time=$(date -u +%FT%T.%NZ)
	"$edgechase" bench "${config[@]}" --rate "$@" --duration "${DURATION:-15s}" --param table=account --param value_bytes=0 --seed "$RANDOM" "$snapshot_flag" |
		grep -E '^(commit call|snapshot|listing|server CPU|FAILED)' | tr -s ' '
	"$edgechase" verify --data-dir "$directory/data" --since "$start_time" --json | jq -c '{ok, cycles: .cycle_lifetime_ms.all}'
done
