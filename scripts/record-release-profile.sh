#!/usr/bin/env bash
# Replaces cmd/edgechase/release.pgo with a CPU profile of three nodes under load. Run it before a release, on at least 12 cores.
# The compiler ignores the parts of a profile that no longer match the source. See journal/work-per-commit.md.
set -euo pipefail

cd "$(dirname "$0")/.."
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

export EDGECHASE=$directory/edgechase CLUSTER_FLAGS="--nodes 3 --shards 120" ROW_COUNT=300000 DURATION_SECONDS=8 TOUCH_MIB=1 VERIFY=0 PROFILE=1
CGO_ENABLED=0 go build -trimpath -o "$EDGECHASE" ./cmd/edgechase
OUTPUT_DIRECTORY=$directory/interactive RATE=12000 scripts/measure-commit-cost.sh small documents
OUTPUT_DIRECTORY=$directory/pipelined RATE=0 BENCH_FLAGS=--pipeline scripts/measure-commit-cost.sh small
go tool pprof -proto "$directory"/*/*.cpu-* >cmd/edgechase/release.pgo
