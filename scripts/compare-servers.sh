#!/usr/bin/env bash
# Sourced by compare-systems.sh. Each start_TARGET function starts temporary servers in $directory, and sets url and forms.
# It also sets hot_clients and peak_clients to closed-loop client counts near the target's highest rate.
# shellcheck disable=SC2034,SC2154 # The variables belong to compare-systems.sh.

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

start_edgechase() {
	start_process "$edgechase" cluster up --nodes "${EDGECHASE_NODES:-5}" --shards 400 --data-dir "$directory/data"
	wait_until grep '^ready' "$directory/output"
	url=$directory/data/cluster.yaml forms=(pipelined interactive) hot_clients=512 peak_clients=4096
}

start_postgres() {
	initdb --username bench --auth trust "$directory/data" >/dev/null
	stop_signal=QUIT # Skips the final checkpoint.
	start_process postgres -D "$directory/data" -p "$port" -k "$directory" -N 400 \
		-c shared_buffers=1GB -c max_wal_size=8GB -c "deadlock_timeout=${target#postgres-}"
	wait_until grep 'ready to accept' "$directory/output"
	url="postgres://bench@127.0.0.1:$port/postgres?sslmode=disable" forms=(pipelined interactive) hot_clients=4 peak_clients=128
}

# run_mongodb_command PORT JQ_EXPRESSION
run_mongodb_command() {
	"$peerbench" mongodb-admin "mongodb://127.0.0.1:$1/?directConnection=true" "$(jq -cn "$2")"
}

# start_replica_set NAME ROLE_FLAG FIRST_PORT starts three members.
start_replica_set() {
	local member_port
	for member_port in $(seq "$3" $(($3 + 2))); do
		mkdir "$directory/$member_port"
		start_process mongod "$2" --replSet "$1" --port "$member_port" --dbpath "$directory/$member_port" \
			--wiredTigerCacheSizeGB 4 --oplogSize 1024 "${mongodb_flags[@]}"
	done
	wait_until run_mongodb_command "$3" "{replSetInitiate: {_id: \"$1\", members: [range(3) | {_id: ., host: \"127.0.0.1:\\($3 + .)\"}]}}"
	wait_until run_mongodb_command "$3" '{replSetStepUp: 1}' # Saves the election timeout.
}

# start_mongodb gives shard N the documents whose _id starts with a digit that equals N modulo the shard count.
start_mongodb() {
	local shard_count=${MONGODB_SHARDS:-2} index collection='"edgechase.balances"'
	local mongodb_flags=(--bind_ip 127.0.0.1 --nounixsocket --quiet --slowms 60000 --networkMessageCompressors disabled
		--setParameter diagnosticDataCollectionEnabled=false)
	# This enables the allocator's per-CPU caches, with which MongoDB does not start on Linux 6.19 or later.
	printf '6.19\n%s\n' "$(uname -r)" | sort --version-sort --check=quiet || export GLIBC_TUNABLES=glibc.pthread.rseq=0
	stop_signal=KILL # An orderly shutdown takes 15 s.
	load_rate=200    # At a higher rate, open transactions pile up until they time out.
	start_replica_set config --configsvr $((port + 1))
	for ((index = 0; index < shard_count; index++)); do
		start_replica_set "shard$index" --shardsvr $((port + 4 + 3 * index))
	done
	start_process mongos --configdb "config/127.0.0.1:$((port + 1))" --port "$port" "${mongodb_flags[@]}"
	wait_until run_mongodb_command "$port" '{balancerStop: 1}'
	for ((index = 0; index < shard_count; index++)); do
		wait_until run_mongodb_command "$port" "{addShard: \"shard$index/127.0.0.1:$((port + 4 + 3 * index))\"}"
	done
	run_mongodb_command "$port" '{enableSharding: "edgechase", primaryShard: "shard0"}'
	run_mongodb_command "$port" "{shardCollection: $collection, key: {_id: 1}}"
	for index in {1..9}; do
		run_mongodb_command "$port" "{split: $collection, middle: {_id: \"$index\"}}"
	done
	for index in {1..9}; do
		run_mongodb_command "$port" "{moveChunk: $collection, find: {_id: \"$index\"}, to: \"shard$((index % shard_count))\"}"
	done
	# Retryable writes would add a session record to each $inc.
	url="mongodb://127.0.0.1:$port/?retryWrites=false" forms=(pipelined interactive optimistic) hot_clients=16 peak_clients=64
}

# start_cockroach splits the table at the keys' shard tags: 400 ranges of 3 replicas on 5 nodes, as in edgechase.
start_cockroach() {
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
	url="postgres://root@$COCKROACH_HOST/defaultdb?sslmode=disable" forms=(interactive) hot_clients=4 peak_clients=128
}
