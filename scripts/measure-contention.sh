#!/usr/bin/env bash
# Runs each contention case on a new local cluster, verifies the records, and prints one line per case.
set -euo pipefail

usage='Usage: scripts/measure-contention.sh [OPTIONS] SEED [CASE_PATTERN...] [-- BENCH_FLAGS...]

  --edgechase FILE     the binary for bench and verify (default ./edgechase)
  --server FILE        the binary for the cluster (default: the same)
  --gollard RATE       run each case beside gollard at RATE; its peak is 120000
  --cluster-flags TEXT flags for "cluster up" (default "--nodes 5 --shards 400")
  --output-dir DIR     keep the JSON reports and logs of each case in DIR/CASE
  --list               print the cases

CASE_PATTERN is a glob, such as "dense-*"; the default is all cases. BENCH_FLAGS override those of the case.
The exit status is 1 if any case has a failed check, an election or a LOCK_LOST.'

# list_cases prints each case's name, its duration in seconds, and its bench flags.
list_cases() {
	local size client_count
	for size in 300-on-50 2000-on-200 10000-on-1000 60000-on-1000; do
		echo "dense-$size 5 --workload dense --rate 1 --param members=${size%%-*},rows=${size##*-}"
	done
	echo "wide-victims 5 --workload wide-victims --rate 1"
	echo "read-write-stall 20 --workload read-write --rate 3000"
	echo "random-order-burst 20 --workload random-order --rate 500 --param burst=2s"
	echo "skewed-stall 22 --workload skewed --rate 15000"
	for client_count in 100 1000 2000 10000 60000; do
		echo "read-mostly-$client_count 10 --workload read-mostly --clients $client_count"
	done
	for client_count in 100 1000 10000 60000; do
		echo "random-order-$client_count 10 --workload random-order --clients $client_count"
	done
	echo "deadlines-none 10 --workload deadlines --rate 120 --param deadline=0s"
	echo "deadlines-250ms 10 --workload deadlines --rate 120"
	echo "counter-3000 15 --workload counter --clients 3000"
	echo "upgrades-40000 5 --workload upgrades --rate 1 --param upgraders=40000,readers=0,max_attempts=1"
	echo "hub-1000 5 --workload hub --rate 1"
	echo "orders-4000 10 --workload orders --clients 4000"
	echo "held-fee-row 22 --workload held-fee-row --rate 2000"
	echo "settlements 10 --workload settlements --rate 2000"
	echo "tenant-orders 14 --workload tenant-orders --rate 4000"
	echo "hot-row-reads 10 --workload hot-row-reads --rate 2000"
	echo "uniform-burst 10 --workload random-order --rate 500 --param rows=10000000,burst=500ms,burst_at=1s,burst_rate=200000"
	echo "uniform-overload 8 --workload uniform --rate 240000 --param max_attempts=1 --allow-faults"
}

# gollard reaches its steady number of waiters within the warm-up.
readonly warm_up_seconds=7 connect_seconds=2 drain_timeout=10s
script_directory=$(dirname "$0")
# shellcheck source=scripts/local-cluster.sh
source "$script_directory/local-cluster.sh"

exit_with_usage() {
	printf '%s\n\n%s\n' "$1" "$usage" >&2
	exit 2
}

edgechase=./edgechase server='' gollard_rate='' output_directory=''
cluster_flags=(--nodes 5 --shards 400)
operands=()
while (($# > 0)) && [[ $1 != -- ]]; do
	case $1 in
	--list) list_cases && exit ;;
	--help) echo "$usage" && exit ;;
	-*)
		(($# > 1)) || exit_with_usage "option $1 has no value"
		case $1 in
		--edgechase) edgechase=$2 ;;
		--server) server=$2 ;;
		--gollard) gollard_rate=$2 ;;
		--cluster-flags) read -ra cluster_flags <<<"$2" ;;
		--output-dir) output_directory=$2 ;;
		*) exit_with_usage "unknown option $1" ;;
		esac
		shift
		;;
	*) operands+=("$1") ;;
	esac
	shift
done
extra_flags=("${@:2}")
seed=${operands[0]:-}
[[ $seed =~ ^[0-9]+$ ]] || exit_with_usage "SEED is '$seed'; expected a non-negative integer"
patterns=("${operands[@]:1}")
case_pattern="@($(IFS='|' && echo "${patterns[*]:-*}"))"

temporary_directory=$(mktemp -d)
gollard_pid=

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	[[ -z $gollard_pid ]] || kill "$gollard_pid" || true
	stop_cluster || true
	rm -rf "$temporary_directory"
}
trap clean_up EXIT

# run_case NAME SECONDS FLAGS... leaves load.json, gollard.json and verify.json in report_directory.
# A command that fails leaves a report that says so, or an empty one.
run_case() {
	local seconds=$2 directory=$temporary_directory/cluster start_time
	report_directory=${output_directory:-$temporary_directory}/$1
	shift 2
	local bench=("$edgechase" bench --config "$directory/data/cluster.yaml" --seed "$seed" --drain-timeout "$drain_timeout" --json)
	local history_flags=(--history "$directory/load.history")
	mkdir -p "$directory" "$report_directory"
	: >"$report_directory/gollard.json"
	start_cluster "${server:-$edgechase}" "$directory" "${cluster_flags[@]}"
	if [[ -n $gollard_rate ]]; then
		start_time=$(($(date +%s) + connect_seconds))
		"${bench[@]}" --workload gollard --param value_bytes=0 --rate "$gollard_rate" --duration $((warm_up_seconds + seconds + 1))s --start-at "$start_time" \
			--history "$directory/gollard.history" >"$report_directory/gollard.json" 2>"$report_directory/gollard.log" &
		gollard_pid=$!
		history_flags+=(--history "$directory/gollard.history")
		set -- "$@" --start-at $((start_time + warm_up_seconds))
	fi
	"${bench[@]}" --duration "${seconds}s" --history "$directory/load.history" "$@" \
		>"$report_directory/load.json" 2>"$report_directory/load.log" || tail -n 2 "$report_directory/load.log" >&2
	[[ -z $gollard_pid ]] || wait "$gollard_pid" || tail -n 2 "$report_directory/gollard.log" >&2
	gollard_pid=
	stop_cluster || status=1
	"$edgechase" verify --data-dir "$directory/data" "${history_flags[@]}" --json >"$report_directory/verify.json" || true
	rm -rf "$directory"
}

status=0 report_directory=''
while read -ra fields -u 3; do
	# shellcheck disable=SC2053 # case_pattern is a glob.
	[[ ${fields[0]} == $case_pattern ]] || continue
	run_case "${fields[@]}" "${extra_flags[@]}"
	line=$(jq --null-input --raw-output --from-file "$script_directory/format-contention.jq" --arg gollard_rate "$gollard_rate" \
		--argjson warm_up_seconds "$warm_up_seconds" --argjson seconds "${fields[1]}" --slurpfile load "$report_directory/load.json" \
		--slurpfile gollard "$report_directory/gollard.json" --slurpfile verify "$report_directory/verify.json")
	printf '%-20s %s\n' "${fields[0]}" "$line"
	[[ $line == ok* ]] || status=1
done 3< <(list_cases)
[[ -n $report_directory ]] || exit_with_usage "no case matches '${patterns[*]}'"
exit "$status"
