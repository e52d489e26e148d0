#!/usr/bin/env bash
# Fills a new local cluster with rows. It then runs the gollard workload alone and beside bulk work, and verifies each run.
#
# Usage: [VARIABLE=VALUE...] scripts/measure-snapshots.sh RATE [BENCH_FLAGS...]
#
# CASES selects among alone, sum, backup, listings (200 a second, of one tag), untagged (40 a second) and flood (rows of 256 KiB).
# The other variables are EDGECHASE, DURATION_SECONDS, CLUSTER_FLAGS, ROW_COUNT, VALUE_BYTES, and LOAD_RATE in batches of 250 rows a second.
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
seconds=${DURATION_SECONDS:-15}
read -ra cluster_flags <<<"${CLUSTER_FLAGS:---nodes 5 --shards 400}"
table=table=account,rows=${ROW_COUNT:-10000000},value_bytes=${VALUE_BYTES:-1000}
directory=$(mktemp -d)
config=(--config "$directory/data/cluster.yaml")

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
trap 'stop_cluster; rm -rf "$directory"' EXIT

repeat_backups() {
	local end_time=$((SECONDS + seconds))
	while ((SECONDS < end_time)); do
		"$edgechase" backup "${config[@]}" --output-dir "$directory/backup" 2>&1 | tail -n 1 >"$directory/bulk.out"
		rm -rf "$directory/backup"
	done
}

run_flood() {
	"$edgechase" bench "${config[@]}" --workload random-order --param table=flood,rows=2000,writes=1,value_bytes=262144 --clients 64 \
		--duration "${seconds}s" --seed "$RANDOM" --skip-final-read --json 2>/dev/null |
		jq -c '{flood_commits_per_second: .commits_per_second | round}' >"$directory/bulk.out"
}

start_cluster "$edgechase" "$directory" "${cluster_flags[@]}"
"$edgechase" bench "${config[@]}" --workload load --param "$table" --rate "${LOAD_RATE:-100}" --skip-final-read --json 2>/dev/null | jq -c '{rows_loaded: .ok}'
for name in ${CASES:-alone sum backup listings untagged alone flood}; do
	flags=() bulk_command=true start_time=$(date -u +%FT%T.%NZ)
	: >"$directory/bulk.out"
	case $name in
	alone) ;;
	sum) flags=(--snapshot-interval 1s) ;;
	listings) flags=(--listing-rate 200) ;;
	untagged) flags=(--listing-rate 40 --untagged-listings) ;;
	backup) bulk_command=repeat_backups ;;
	flood) bulk_command=run_flood ;;
	*) echo "CASES has the unknown case '$name'" >&2 && exit 2 ;;
	esac
	"$bulk_command" &
	bulk_pid=$!
	"$edgechase" bench "${config[@]}" --rate "$@" --duration "${seconds}s" --param "$table" --seed "$RANDOM" --skip-final-read --json "${flags[@]}" \
		>"$directory/bench.json" 2>/dev/null || true
	wait "$bulk_pid" || echo "$bulk_command failed"
	"$edgechase" verify --data-dir "$directory/data" --since "$start_time" --json >"$directory/verify.json" || true
	jq -c --arg name "$name" --slurpfile verify "$directory/verify.json" '{
		case: $name, ok: (.ok and $verify[0].ok), commits_per_second: .median_commits_per_second, commit_p99_ms: .latency_ms.commit.p99,
		cycle_ms: ($verify[0].cycle_lifetime_ms.all | {p50, p99}), sum_ms: .snapshots.sum_ms.p50, listing_p99_ms: .snapshots.listing_ms.p99,
		failures: .failures
	} | with_entries(select(.value != null and .value != 0 and .value != []))' "$directory/bench.json"
	cat "$directory/bulk.out"
done
