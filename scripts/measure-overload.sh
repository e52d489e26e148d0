#!/usr/bin/env bash
# Overloads a new local cluster for each case, verifies the records, and prints one line per case.
set -euo pipefail

usage='Usage: scripts/measure-overload.sh [OPTIONS] SEED [CASE_PATTERN...]

  --edgechase FILE  the binary (default ./edgechase)
  --seconds N       the duration of the capacity measurement, and of the overload (default 15)
  --output-dir DIR  keep the JSON reports and logs of each case in DIR/CASE
  --list            print the cases

CASE_PATTERN is a glob, such as "link-*"; the default is all cases. It needs jq and taskset.
The exit status is 1 if any case has a failed check, an election, a LOCK_LOST, memory or a log beyond its limit,
goodput below 85% of the capacity and of the offered rate, a recovery of over 5 s, or a slow node whose leaders return.'

# list_cases prints each case's limit, operation, row size, load in percent of the capacity, and the clients that measure that.
list_cases() {
	cat <<-CASES
		disks writes 1000 50 200
		disks writes 1000 200 200
		disks writes 8000 500 100
		disks writes 1048576 200 8
		shard writes 1000 200 200
		shard writes 65536 100 32
		link writes 1000 200 200
		link writes 65536 500 32
		link reads 65536 200 32
		link reads 1048576 100 8
		one-link writes 1000 200 200
		one-link writes 65536 500 32
		one-link reads 65536 200 32
		cpu writes 16 200 200
		cpu reads 8000 500 200
		row writes 1000 200 8
		row writes 1048576 50 4
	CASES
}

format_case_name() { echo "$1-$2-$3B-$4%"; }

readonly cycle_rate=40 bystander_rate=100
# The memory is the default row cache of 1 GiB, and the 2 GiB that the simulator allows for all else.
readonly raft_log_mib=1024 max_memory_mib=3072
# The phases of a case, besides the two of --seconds. A backlog is abandoned after drain_seconds.
readonly start_seconds=4 load_seconds=4 settle_seconds=4 normal_seconds=3 drain_seconds=8 recovery_seconds=8
script_directory=$(dirname "$0")

exit_with_usage() {
	printf '%s\n\n%s\n' "$1" "$usage" >&2
	exit 2
}

edgechase=./edgechase seconds=15 output_directory='' operands=()
while (($# > 0)); do
	case $1 in
	--list) list_cases | while read -ra fields; do format_case_name "${fields[@]}"; done && exit ;;
	--help) echo "$usage" && exit ;;
	-*)
		(($# > 1)) || exit_with_usage "option $1 has no value"
		case $1 in
		--edgechase) edgechase=$2 ;;
		--seconds) seconds=$2 ;;
		--output-dir) output_directory=$2 ;;
		*) exit_with_usage "unknown option $1" ;;
		esac
		shift
		;;
	*) operands+=("$1") ;;
	esac
	shift
done
seed=${operands[0]:-}
[[ $seed =~ ^[0-9]+$ ]] || exit_with_usage "SEED is '$seed'; expected a non-negative integer"
[[ $seconds =~ ^[1-9][0-9]*$ ]] || exit_with_usage "--seconds is '$seconds'; expected a positive integer"
patterns=("${operands[@]:1}")
case_pattern="@($(IFS='|' && echo "${patterns[*]:-*}"))"

temporary_directory=$(mktemp -d)
data_directory=$temporary_directory/data

# shellcheck disable=SC2317 # The EXIT trap calls this function.
clean_up() {
	jobs -pr | xargs --no-run-if-empty kill || true
	wait
	rm -rf "$temporary_directory"
}
trap clean_up EXIT

# start_capped_cluster LIMIT ROW_BYTES SECONDS runs the cycles, for SECONDS from start_time, on a new cluster.
start_capped_cluster() {
	local launcher=() flags=(--nodes 3 --shards 12) scale=$(($2 > 100000 ? 4 : 1))
	case $1 in
	disks) flags+=(--disk-mib-s $((32 * scale)) --disk-iops 3000) ;;
	shard) flags=(--nodes 5 --shards 10 --disk-mib-s $((16 * scale)) --disk-iops 3000 --disk-cap-nodes "1,2,3") ;;
	link) flags+=(--link-mbit-s $((100 * scale))) ;;
	one-link) flags+=(--link-mbit-s $((100 * scale)) --link-cap-nodes 1) ;; # Its node is slow, and may lose its leaders once.
	cpu) launcher=(taskset --cpu-list "$(taskset --cpu-list --pid $$ | grep -oE '[0-9]+$')") ;;
	esac
	"${launcher[@]}" "$edgechase" chaos --data-dir "$data_directory" --seed "$seed" --faults none --tls=false "${flags[@]}" \
		--workload rings --param size=2 --rate "$cycle_rate" --start-at "$start_time" --duration "$3s" --completion-timeout 1m --json \
		>"$report_directory/chaos.json" 2>"$report_directory/chaos.log" &
}

# run_bench NAME FLAGS... leaves NAME.json in report_directory, which is empty or says so after a failure.
run_bench() {
	"$edgechase" bench --config "$data_directory/cluster.yaml" --workload random-order --history "$data_directory/$1.history" \
		--seed "$seed$(cksum <<<"$1" | cut -c1-4)" --allow-faults --skip-final-read --drain-timeout "${drain_seconds}s" --json "${@:2}" \
		>"$report_directory/$1.json" 2>"$report_directory/$1.log" || tail -n 2 "$report_directory/$1.log" >&2
}

compute_rate() { jq --argjson percent "$1" '[.committed / .elapsed_seconds * $percent / 100, 1] | max' "$report_directory/capacity.json"; }

# run_case LIMIT OPERATION ROW_BYTES LOAD_PERCENT CLIENTS
run_case() {
	local rows=10000000 access=writes=2 total_seconds history_flags=() history
	[[ $2 == writes ]] || rows=$(($3 > 10000 ? 64 : 1000)) access=reads=2,writes=0
	[[ $1 != row ]] || rows=1 access=writes=1,hold=1ms
	local table=table=flood,rows=$rows,value_bytes=$3
	local flood=(--param "$table,$access,max_attempts=1")
	total_seconds=$((load_seconds + 2 * seconds + settle_seconds + normal_seconds + drain_seconds + recovery_seconds + 8))
	start_time=$(($(date +%s) + start_seconds))
	start_capped_cluster "$1" "$3" "$total_seconds"
	sleep "$start_seconds"
	run_bench bystanders --workload uniform --rate "$bystander_rate" --duration "$((total_seconds - 2))s" &
	[[ $2 == writes ]] || run_bench load --param "$table,writes=1" --clients 8 --duration "${load_seconds}s"
	run_bench capacity "${flood[@]}" --clients "$5" --duration "${seconds}s"
	sleep "$settle_seconds"
	local normal_flags=("${flood[@]}" --rate "$(compute_rate 25)")
	run_bench before "${normal_flags[@]}" --duration "${normal_seconds}s"
	overload_start_time=$(date +%s.%N)
	run_bench overload "${flood[@]}" --rate "$(compute_rate "$4")" --duration "${seconds}s"
	run_bench after "${normal_flags[@]}" --duration "${recovery_seconds}s" --results "$report_directory/after.jsonl"
	wait
	for history in "$data_directory"/*.history; do history_flags+=(--history "$history"); done
	"$edgechase" verify --data-dir "$data_directory" "${history_flags[@]}" --lifetimes "$report_directory/lifetimes.csv" --json \
		>"$report_directory/verify.json" 2>"$report_directory/verify.log" || true
	cat "$data_directory"/node*.log >"$report_directory/nodes.log"
	rm -rf "$data_directory"
}

status=0 report_directory=''
while read -ra fields -u 3; do
	name=$(format_case_name "${fields[@]}")
	# shellcheck disable=SC2053 # case_pattern is a glob.
	[[ $name == $case_pattern ]] || continue
	report_directory=${output_directory:-$temporary_directory}/$name
	mkdir -p "$report_directory"
	run_case "${fields[@]}"
	inputs=(--rawfile lifetimes "$report_directory/lifetimes.csv" --rawfile node_logs "$report_directory/nodes.log" --slurpfile results "$report_directory/after.jsonl")
	inputs+=(--argjson has_slow_node "$([[ ${fields[0]} == one-link ]] && echo true || echo false)")
	for report in chaos bystanders capacity before overload verify; do inputs+=(--slurpfile "$report" "$report_directory/$report.json"); done
	line=$(jq --null-input --raw-output --from-file "$script_directory/format-overload.jq" "${inputs[@]}" --argjson seconds "$seconds" \
		--argjson start_time "$overload_start_time" --argjson raft_log_mib "$raft_log_mib" --argjson max_memory_mib "$max_memory_mib") ||
		line="FAIL a report is missing"
	printf '%-28s %s\n' "$name" "$line"
	[[ $line == ok* ]] || status=1
done 3< <(list_cases)
[[ -n $report_directory ]] || exit_with_usage "no case matches '${patterns[*]}'"
exit "$status"
