#!/usr/bin/env bash
# Runs the same loads on edgechase, PostgreSQL and CockroachDB. Prints server CPU per commit, and the time
# that each takes to break a cycle: idle, with 300 waiters on an unrelated row, and for longer rings.
# Requires Linux, jq, and for those targets the programs initdb and postgres, or cockroach, on PATH.
#
# Usage: scripts/compare-postgres.sh [TARGET...]
#   A target is "edgechase", "cockroach", or "postgres-" and a deadlock_timeout. PostgreSQL does not run as root.
#
# Environment:
#   EDGECHASE   the binary (default ./edgechase)
#   PORT        the first of five loopback ports for the other servers, which accept any local user (default 26257)
#   RATES       transactions per second in the CPU runs (default "500 5000")
#   RING_SIZES  members of the longer rings (default "6 50 300")
#   SEED        the workload seed (default random)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
port=${PORT:-26257}
SEED=${SEED:-$RANDOM}

# run_bench CONNECTION_COUNT FLAGS... prints a JSON summary.
run_bench() {
	"$edgechase" bench "${target_flags[@]}" --postgres-connections "$1" --seed "$SEED" --skip-final-read --json "${@:2}" \
		2> >(grep -v '^bench: ' >&2)
}

# read_cpu_ticks sums the CPU time of the server processes and of the first one's live and ended children.
read_cpu_ticks() {
	local pid
	for pid in "${process_ids[@]}" $(pgrep -P "${process_ids[0]}"); do
		cat "/proc/$pid/stat"
	done | awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
}

# measure_cpu RATE runs a mix without deep queues or chains: each waiter would take a PostgreSQL connection.
measure_cpu() {
	local load=(200 --workload gollard --param mean_wait=0s --rate "$1" --duration 5s --allow-faults) before summary
	run_bench "${load[@]}" >/dev/null # Creates the rows.
	sleep 0.5
	before=$(read_cpu_ticks)
	summary=$(run_bench "${load[@]}")
	sleep 0.5
	jq -r --arg target "$target" --argjson cpu_us $((($(read_cpu_ticks) - before) * 1000000 / $(getconf CLK_TCK))) '
		"\($target): \(.median_commits_per_second) commits/s, \($cpu_us / .committed | round) us CPU per commit, " +
		"transaction p50 \(.latency_ms.transaction.p50) ms, \(.postgres.connection_waits // 0) connection waits"' <<<"$summary"
}

# measure_cycles CONDITION SIZE RING_COUNT [FLAGS...] spreads the rings over 5 s. Victims are not retried.
measure_cycles() {
	local history=$directory/$1-$2.history
	run_bench $(($2 + 40)) --workload rings --param "size=$2" --param max_attempts=1 --param "table=$1-$2" \
		--rate $(($2 * $3 / 5)) --duration 5s --allow-faults --history "$history" "${@:4}" >/dev/null
	"$edgechase" history "$history" | jq -rs --arg name "$target, $1, $2 members" '
		# The time from the last lock call of each ring until the first such call returned with is_granted.
		def summarize_delays(is_granted):
			map(map(.locks[1]) | (map(select(.granted == is_granted).end_us) | min) - (map(.start_us) | max))
			| map(. / 100 | round / 10) | sort | "p50 \(.[length / 2 | floor]) max \(.[-1]) ms";
		def count_outcome(outcome): flatten | map(select(.outcome == outcome)) | length;
		map(select(.label)) | group_by(.label | split("/")[0]) |
		"\($name): \(length) cycles, \(count_outcome("DEADLOCK")) victims, \(count_outcome("LOCK_LOST")) other aborts, " +
		"victim \(summarize_delays(false)), survivor \(summarize_delays(true))"'
}

# measure_server BENCH_FLAGS...
measure_server() {
	local target_flags=("$@") rate size
	measure_cycles warm-up 2 50 >/dev/null
	measure_cycles idle 2 50
	measure_cycles late-close 2 50 --param close_delay=20ms
	for size in ${RING_SIZES-6 50 300}; do
		measure_cycles idle "$size" $((size < 100 ? 10 : 2))
	done
	for rate in ${RATES-500 5000}; do
		measure_cpu "$rate"
	done
	# This is last and is interrupted, because CockroachDB takes over a minute to drain the queue.
	local start_time=$((EPOCHSECONDS + 4)) # Leaves time to open the connections.
	start_process "$edgechase" bench "${target_flags[@]}" --postgres-connections 301 \
		--workload hot-rows --param hold=1m --rate 1 --duration 1s --start-at "$start_time"
	measure_cycles 300-waiters 2 50 --start-at $((start_time + 2))
	kill -0 "${process_ids[-1]}" # The queue must have outlasted the cycles.
}

# start_process COMMAND... runs COMMAND in the background until the enclosing subshell exits.
start_process() {
	"$@" >>"$directory/output" 2>&1 &
	process_ids+=($!)
}

# wait_until COMMAND... fails if a server exits before COMMAND succeeds.
wait_until() {
	until "$@" &>/dev/null; do
		kill -0 "${process_ids[@]}" || { cat "$directory/output" >&2 && return 1; }
		sleep 0.1
	done
}

measure_edgechase() {
	start_process "$edgechase" cluster up --nodes 5 --shards 400 --data-dir "$directory/data"
	wait_until grep '^ready' "$directory/output"
	measure_server --config "$directory/data/cluster.yaml"
}

measure_postgres() {
	initdb --username bench --auth trust "$directory/data" >/dev/null
	start_process postgres -D "$directory/data" -p "$port" -k "$directory" -N 400 -c shared_buffers=1GB -c "deadlock_timeout=${target#postgres-}"
	wait_until grep 'ready to accept' "$directory/output"
	measure_server --postgres "postgres://bench@127.0.0.1:$port/postgres?sslmode=disable"
}

# measure_cockroach splits the table at the keys' shard tags: 400 ranges of 3 replicas on 5 nodes, as in edgechase.
measure_cockroach() {
	export COCKROACH_INSECURE=true COCKROACH_HOST=127.0.0.1:$port
	export COCKROACH_SKIP_ENABLING_DIAGNOSTIC_REPORTING=true COCKROACH_SKIP_UPDATE_CHECK=true COCKROACH_CRASH_REPORTS=
	stop_signal=KILL # The last nodes cannot drain without a quorum.
	for index in {0..4}; do
		start_process cockroach start --insecure --store "$directory/node$index" --listen-addr "127.0.0.1:$((port + index))" \
			--http-addr 127.0.0.1:0 --join "$COCKROACH_HOST" --cache 1GiB
	done
	wait_until grep 'initial startup completed' "$directory/output"
	cockroach init >/dev/null
	sleep 10 # The nodes join, and replicate the system ranges.
	cockroach sql >/dev/null <<-SQL
		SET CLUSTER SETTING kv.range_merge.queue_enabled = false;
		SET CLUSTER SETTING sql.stats.automatic_collection.enabled = false;
		SET CLUSTER SETTING sql.metrics.statement_details.enabled = false;
		SET CLUSTER SETTING timeseries.storage.enabled = false;
		CREATE TABLE edgechase_bench (key bytea PRIMARY KEY, value bytea);
		ALTER TABLE edgechase_bench SPLIT AT SELECT ('{' || shard::text || '}')::bytea FROM generate_series(0, 399) AS tags (shard);
		ALTER TABLE edgechase_bench SCATTER;
	SQL
	echo "$target: ranges by leaseholder:" "$(cockroach sql --format csv \
		-e 'SELECT count(*) FROM [SHOW RANGES FROM TABLE edgechase_bench] GROUP BY lease_holder' | tail -n +2 | xargs)"
	measure_server --postgres "postgres://root@$COCKROACH_HOST/defaultdb?sslmode=disable"
}

(($# > 0)) || set -- edgechase postgres-1s postgres-1ms
for target in "$@"; do (
	directory=$(mktemp -d) process_ids=() stop_signal=TERM
	trap 'kill -s "$stop_signal" "${process_ids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
	case $target in
	edgechase | cockroach | postgres-*) "measure_${target%%-*}" ;;
	*)
		echo "unknown target: $target" >&2
		exit 2
		;;
	esac
) done
