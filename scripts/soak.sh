#!/usr/bin/env bash
# Runs overlapping faults under gollard and every contention workload at once, about 4,500 transactions a second.
#
# Usage: scripts/soak.sh DATA_DIRECTORY SEED DURATION [CHAOS_FLAGS...]
#
# Environment:
#   EDGECHASE    the binary (default ./edgechase)
#   VALUE_BYTES  the mean size of gollard's rows (default 0, which is only a balance)
#   ROW_COUNT    the size of its table (default 10000000)
#   FAULTS       the list for chaos --faults (default all)
set -euo pipefail

edgechase=${EDGECHASE:-./edgechase}
data_directory=${1:?DATA_DIRECTORY is missing} seed=${2:?SEED is missing} duration=${3:?DURATION is missing}

# write_trace WORKLOAD RATE [FLAGS...] prefixes transaction IDs and barrier names, which must be unique in the merged trace.
write_trace() {
	"$edgechase" trace --workload "$1" --rate "$2" --seed "$seed" --duration "$duration" "${@:3}" |
		sed -E "s/\"(id|name)\":\"/&$1-/g"
}

# The third colon-separated field of a line starts with the value of start_us.
LC_ALL=C sort --merge --stable --field-separator=: --key=3,3n \
	<(write_trace gollard 3000 --param "value_bytes=${VALUE_BYTES:-0}" --param "rows=${ROW_COUNT:-10000000}") \
	<(write_trace dense 100) \
	<(write_trace read-write 200) \
	<(write_trace read-mostly 20) \
	<(write_trace wide-victims 2) \
	<(write_trace random-order 400) \
	<(write_trace skewed 400) \
	<(write_trace deadlines 120) \
	<(write_trace upgrades 100) \
	<(write_trace hub 50) \
	<(write_trace orders 100) |
	"$edgechase" chaos --data-dir "$data_directory" --seed "$seed" --faults "${FAULTS:-all}" --overlap --trace - "${@:4}"
