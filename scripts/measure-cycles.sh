#!/usr/bin/env bash
# Measures the detector on an idle local cluster, verifies the records, and writes the data of two plots. Requires jq.
#
# Usage: scripts/measure-cycles.sh OUTPUT_DIRECTORY    (docs/figures for scripts/plot-figures.gnuplot)
#
#   lifetime-by-length.csv   the lifetimes of rings that close at once, from three runs of each length
#   messages-by-depth.csv    the detector's messages per wait, in a chain that grows in each order
#
# Environment:
#   EDGECHASE   the binary (default ./edgechase)
set -euo pipefail

output_directory=${1:?usage: scripts/measure-cycles.sh OUTPUT_DIRECTORY}
edgechase=${EDGECHASE:-./edgechase}
directory=$(mktemp -d)

# shellcheck source=scripts/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

run_bench() {
	"$edgechase" bench --config "$directory/data/cluster.yaml" --json --seed "$RANDOM" --duration 1s "$@" 2>"$directory/bench.log" ||
		{ tail -n 3 "$directory/bench.log" >&2 && false; }
}

trap 'stop_cluster; rm -rf "$directory"' EXIT
start_cluster "$edgechase" "$directory" --nodes 5 --shards 400

for _ in 1 2 3; do
	for size in 2 10 50 300 1000 8000; do
		run_bench --workload rings --param size="$size" --rate 200 >/dev/null
	done
done

{
	echo depth,all-at-once,random,tail,head
	for depth in 100 300 1000; do
		printf %s "$depth"
		for order in all-at-once random tail head; do
			run_bench --workload chains --param "depth=$depth,order=$order,hold=200ms" --rate 1000 |
				jq -j '.server | ",\(.detector_messages / .waits * 100 | round / 100)"'
		done
		echo
	done
} >"$output_directory/messages-by-depth.csv"

stop_cluster
"$edgechase" verify --data-dir "$directory/data" --lifetimes "$directory/lifetimes.csv"
jq --raw-input --slurp --raw-output '"members,ring_count,p50_ms,max_ms", (
	split("\n")[1:-1] | map(split(",")[1:] | map(tonumber)) | group_by(.[0])[]
	| (map(.[1]) | sort) as $lifetimes | [.[0][0], length, $lifetimes[length / 2 | floor], $lifetimes[-1]] | @csv)' \
	"$directory/lifetimes.csv" >"$output_directory/lifetime-by-length.csv"
