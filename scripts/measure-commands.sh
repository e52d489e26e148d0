#!/usr/bin/env bash
# Measures how each operator command changes the lifetime of 2-6 member cycles under the gollard workload.
# One run is divided into windows of 0.5 s, in shuffled order, and each window starts at most one command.
# The "baseline" and "control" windows start none, so the control's result is the method's noise.
# The last column mixes each command's windows with three times as many baseline windows.
#
# Usage: scripts/measure-commands.sh
#
# Environment, besides that of measure.sh:
#   RATE              transactions per second (default 120000)
#   DURATION_SECONDS  duration of the load (default 400)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
duration_seconds=${DURATION_SECONDS:-400}
warm_up_seconds=15
window_seconds=0.5
TIMEFORMAT=%R,%U,%S
export LC_ALL=C

# run_window NAME [ARGUMENTS...] appends NAME, the start time, the exit status and the command's times to windows.csv.
run_window() {
	local name=$1 start_microseconds=${EPOCHREALTIME/./} status=0 times=0,0,0
	shift
	sleep "$window_seconds" &
	if (($# > 0)); then
		times=$({ time "$edgechase" "$@" --config "$config" >"$RUN_DIRECTORY/output" 2>>"$RUN_DIRECTORY/errors"; } 2>&1) || status=$?
	fi
	echo "$name,$start_microseconds,$status,$times" >>"$RUN_DIRECTORY/windows.csv"
	wait
}

# run_group NAME runs consecutive windows. Their commands take arguments from the output of the first.
run_group() {
	local waiter victim label certificate
	case $1 in
	status) run_window status status ;;
	show | cancel)
		run_window locks-top locks top
		read -r _ _ waiter _ < <(tail -n 1 "$RUN_DIRECTORY/output")
		run_window after-locks-top # keeps any lasting effect from counting against the next command
		run_window "txn-$1" txn "$1" "$waiter"
		;;
	deadlocks)
		run_window deadlocks-list deadlocks list
		{ read -r _ certificate _ && read -r _ victim label _; } <"$RUN_DIRECTORY/output"
		run_window show-certificate deadlocks show "$certificate"
		run_window show-victim deadlocks show "$victim"
		run_window show-label deadlocks show --label "\"$label\""
		;;
	*) run_window "$1" ;;
	esac
}

# measure.sh runs this script again during the load, with the path of cluster.yaml.
if [[ ${1:-} == run-windows ]]; then
	config=$2
	sleep "$warm_up_seconds"
	while ((SECONDS + 8 < duration_seconds)); do # A round has 15 windows.
		for group in $(shuf -e baseline baseline baseline control status show cancel deadlocks); do
			run_group "$group"
		done
	done
	exit
fi

if [[ -z ${RUN_DIRECTORY:-} ]]; then
	RUN_DIRECTORY=$(mktemp -d)
	trap 'rm -rf "$RUN_DIRECTORY"' EXIT
fi
export RUN_DIRECTORY
SIDE_COMMAND="$0 run-windows" VERIFY_FLAGS="--lifetimes $RUN_DIRECTORY/lifetimes.csv" "$(dirname "$0")/measure.sh" \
	--workload gollard --param value_bytes=0 --rate "${RATE:-120000}" --duration "${duration_seconds}s" --seed "$RANDOM"
tail -n +2 "$RUN_DIRECTORY/lifetimes.csv" | sort -t , -k 3,3gr |
	awk -F , -v window_seconds="$window_seconds" -f "$(dirname "$0")/compare-windows.awk" "$RUN_DIRECTORY/windows.csv" -
