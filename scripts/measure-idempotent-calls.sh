#!/usr/bin/env bash
# Compares idempotent unary calls with pipelined calls on a session: three local nodes, closed loops, alternately.
# Usage: [BINARY=FILE] [RUNS=3] [DURATION=4s] scripts/measure-idempotent-calls.sh [CASE_REGEX]
set -euo pipefail
directory=$(mktemp -d)
binary=${BINARY:-$directory/edgechase}
[[ -n ${BINARY:-} ]] || go build -C "$(dirname "$0")/.." -o "$binary" ./cmd/edgechase
"$binary" cluster up --nodes 3 --shards 48 --data-dir "$directory/data" >"$directory/log" 2>&1 &
trap 'kill $!; wait; rm -r "$directory"' EXIT
until grep -q '^ready' "$directory/log"; do sleep 0.2; done

cases=(
  "one-caller --clients 1 --workload uniform"
  "small --clients 256 --workload uniform"
  "100-rows --clients 16 --workload random-order --param writes=100 --param rows=10000000"
  "100-KB --clients 16 --workload ledger --param batch_rate=0 --param value_bytes=100000"
  "hot-row --clients 256 --workload hot-account"
  "hot-row-any-node --clients 256 --workload hot-account --no-shard-affinity"
)
seed=0
for line in "${cases[@]}"; do
  read -r -a arguments <<<"$line"
  [[ ${arguments[0]} =~ ${1:-.} ]] || continue
  for _ in $(seq "${RUNS:-3}"); do
    for mode in --pipeline --idempotent; do
      printf '%-17s %-13s' "${arguments[0]}" "$mode"
      "$binary" bench --config "$directory/data/cluster.yaml" "${arguments[@]:1}" "$mode" --duplicate-share 0 \
        --duration "${DURATION:-4s}" --seed $((++seed)) --skip-final-read --json 2>/dev/null |
        jq -r '"\(.commits_per_second | round)/s, p50 \(.latency_ms.transaction.p50) ms, p99 \(.latency_ms.transaction.p99) ms, "
          + "\(.server.cpu_seconds * 1e6 / .committed | round) us of node CPU, \(.server.disk_bytes / .committed | round) disk bytes"'
    done
  done
done
