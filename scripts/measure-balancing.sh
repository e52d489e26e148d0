#!/usr/bin/env bash
# Measures how much of its rate a local cluster keeps if its machines or its traffic are uneven.
set -euo pipefail

usage='Usage: scripts/measure-balancing.sh CASE...

  even        no node is slow; a share is relative to the latest run of this case
  cpu         node 1 has one of its two cores
  moving-cpu  every 10 s, the next node has
  disk        node 1 has a disk of DISK_MIB_S (default 30)
  link        node 1 has a link of LINK_MBIT_S (default 200)
  hot-shard   half of RATE (default 15000) transactions per second use one shard, and after each 15 s another

Each case starts NODE_COUNT (5) nodes on two cores each, from FIRST_CORE (0) on. The load takes the cores from there to LAST_CORE (15).
It runs for DURATION (30) seconds, of which the first third does not count. EDGECHASE (./edgechase) is the binary. It needs jq and taskset.'

edgechase=${EDGECHASE:-./edgechase} node_count=${NODE_COUNT:-5} first_core=${FIRST_CORE:-0} seconds=${DURATION:-30} rate=${RATE:-15000}
load_cores=$((first_core + 2 * node_count))-${LAST_CORE:-15}
temporary_directory=$(mktemp -d)
data_directory=$temporary_directory/data
config=$data_directory/cluster.yaml
rows=(--workload uniform --param "value_bytes=1000,rows=500000")
even_rate=0 cluster_pid=''

stop_cluster() {
	[[ -z $cluster_pid ]] || { kill "$cluster_pid" 2>/dev/null && wait "$cluster_pid"; } || true
	cluster_pid=''
	rm -rf "$data_directory"
}
trap 'jobs -pr | xargs --no-run-if-empty kill; wait; rm -rf "$temporary_directory"' EXIT

# set_cores NODE CORE_COUNT
set_cores() {
	local core=$((first_core + 2 * $1 - 2))
	taskset --all-tasks --pid --cpu-list "$core-$((core + $2 - 1))" "$(<"$data_directory/node$1/node.pid")" >/dev/null
}

# start_cluster COMMAND FLAGS... runs "cluster up", or else chaos, which can cap a link.
start_cluster() {
	GOMAXPROCS=2 taskset --cpu-list "$first_core-${load_cores#*-}" "$edgechase" "$@" --data-dir "$data_directory" --nodes "$node_count" --shards 400 \
		--tls=false >/dev/null 2>"$temporary_directory/cluster.log" &
	cluster_pid=$!
	until "$edgechase" status --config "$config" >/dev/null 2>&1; do
		kill -0 "$cluster_pid" || { cat "$temporary_directory/cluster.log" >&2 && exit 1; }
		sleep 0.5
	done
	taskset --all-tasks --pid --cpu-list "$load_cores" "$cluster_pid" >/dev/null
	for ((node = 1; node <= node_count; node++)); do set_cores "$node" 2; done
}

# run_bench NAME FLAGS... writes the report to NAME.json.
run_bench() {
	taskset --cpu-list "$load_cores" "$edgechase" bench --config "$config" "${rows[@]}" --seed "$RANDOM" --duration "${seconds}s" --drain-timeout 10s \
		--allow-faults --json "${@:2}" >"$temporary_directory/$1.json" 2>"$temporary_directory/$1.log" || tail -n 2 "$temporary_directory/$1.log" >&2
}

list_leader_counts() { "$edgechase" status --config "$config" --json 2>/dev/null | jq --compact-output '[.nodes[].leaders]' || true; }

# measure_rate CASE runs a closed loop.
measure_rate() {
	run_bench rate --clients 4000 &
	local bench_pid=$! slow_node=1 leader_counts commit_rate
	for ((second = 0; second < seconds - 1; second++)); do
		if [[ $1 == moving-cpu ]] && ((second % 10 == 0)); then
			set_cores "$slow_node" 2
			slow_node=$((slow_node % node_count + 1))
			set_cores "$slow_node" 1
		fi
		sleep 1
	done
	leader_counts=$(list_leader_counts)
	wait "$bench_pid"
	commit_rate=$(jq --argjson seconds "$seconds" '[.timeline[$seconds / 3 | floor:$seconds][].commits] | add / length | round' "$temporary_directory/rate.json")
	[[ $1 != even ]] || even_rate=$commit_rate
	printf '%-10s %6d/s, %3d%% of even; leaders %s; ' "$1" "$commit_rate" "$((even_rate ? 100 * commit_rate / even_rate : 0))" "$leader_counts"
	jq --raw-output '"\(.server.elections + .server.leader_moves) leader changes; thousands/s: \([.timeline[].commits / 1000 | round] | join(" "))"' "$temporary_directory/rate.json"
}

# measure_hot_shard prints how many shards the event loop of the hot shard leads in each second. Each node has one loop.
measure_hot_shard() {
	run_bench hot --rate "$rate" --duration 30s --param hot_shard_share=0.5,hot_shard_period=15s,rows=10000000 &
	local bench_pid=$!
	printf 'hot-shard  hottest shard:leaders of its node:'
	for _ in {1..28}; do
		sleep 1
		"$edgechase" shards top --config "$config" --json 2>/dev/null |
			jq --join-output '.shards[0] as $hot | " \($hot.shard):\(.nodes[] | select(.node == $hot.leader).leaders)"' || true
	done
	wait "$bench_pid"
	jq --raw-output '"; \(.commits_per_second | round)/s"' "$temporary_directory/hot.json"
}

(($# > 0)) || { echo "$usage" >&2 && exit 2; }
for name in "$@"; do
	case $name in
	even | moving-cpu) start_cluster cluster up && measure_rate "$name" ;;
	cpu) start_cluster cluster up && set_cores 1 1 && measure_rate "$name" ;;
	disk) start_cluster cluster up --disk-cap-nodes 1 --disk-mib-s "${DISK_MIB_S:-30}" --disk-iops 16000 && measure_rate "$name" ;;
	link) start_cluster chaos --faults none --rate 1 --duration 1h --link-cap-nodes 1 --link-mbit-s "${LINK_MBIT_S:-200}" && measure_rate "$name" ;;
	hot-shard) start_cluster cluster up && measure_hot_shard ;;
	*) printf 'unknown case %q\n\n%s\n' "$name" "$usage" >&2 && exit 2 ;;
	esac
	stop_cluster
done
