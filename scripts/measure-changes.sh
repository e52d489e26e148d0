#!/usr/bin/env bash
# Measures the change feed on three local nodes: one load without a feed, with a stopped consumer and with live ones, and then the catch-up.
# Usage: [BIN=bin] [SHARDS=48] [DURATION=10] [PREFIX=] [MODES="none stopped changes"] [CATCH_UP="grpc changes"] scripts/measure-changes.sh BENCH_FLAGS...
# BIN has edgechase and feedbench. A mode is none, stopped or one of feedbench, and gets a new cluster. CATCH_UP also accepts cli, after another reader.
set -euo pipefail
# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"
bin=${BIN:-bin} seconds=${DURATION:-10} directory=$(mktemp -d)
config=$directory/data/cluster.yaml
trap 'stop_cluster; rm -r "$directory"' EXIT

run_feedbench() { "$bin/feedbench" -config "$config" -prefix "${PREFIX:-}" "$@"; }

# count_cli_changes COUNT prints the time that the command needs for the first COUNT changes after the cursor.
count_cli_changes() {
	local start=${EPOCHREALTIME/./}
	head -n "$1" <(exec "$bin/edgechase" changes --config "$config" --prefix "${PREFIX:-}" --cursor "$cursor" 2>/dev/null) >/dev/null
	kill $! 2>/dev/null || true
	echo "{\"changes\":$1,\"ms\":$(((${EPOCHREALTIME/./} - start) / 1000))}"
}

for mode in ${MODES:-none stopped changes}; do
	start_cluster "$bin/edgechase" "$directory" --nodes 3 --shards "${SHARDS:-48}"
	[[ $mode == none ]] || cursor=$(run_feedbench -mode cursor)
	case $mode in
	none | stopped) : >"$directory/consumer.json" & ;;
	*) run_feedbench -mode "$mode" -cursor "$cursor" -duration "${seconds}s" >"$directory/consumer.json" & ;;
	esac
	consumer_pid=$!
	printf '%-13s' "$mode"
	"$bin/edgechase" bench --config "$config" --duration "${seconds}s" --skip-final-read --json "$@" 2>/dev/null |
		jq -j '"\(.commits_per_second | round)/s, p50 \(.latency_ms.transaction.p50) ms, p99 \(.latency_ms.transaction.p99) ms, "
			+ "\(.server.cpu_seconds * 1e7 / .committed | round / 10) us of node CPU, \(.server.disk_bytes / .committed | round) disk bytes, "' || true
	wait "$consumer_pid"
	echo "$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(cat "$directory/data/node1/node.pid")/status") MiB $(cat "$directory/consumer.json")"
	if [[ $mode == stopped ]]; then
		for reader in ${CATCH_UP:-}; do
			if [[ $reader == cli ]]; then
				result=$(count_cli_changes "$(jq .changes <<<"$result")")
			else
				result=$(run_feedbench -mode "$reader" -cursor "$cursor" | jq -c 'del(.delay_ms, .resolved_delay_ms)')
			fi
			printf '  catch-up, %-13s%s\n' "$reader" "$result"
		done
	fi
	stop_cluster
	rm -r "$directory/data"
done
