// Package bench drives load through the public client, records every attempt,
// and checks the rows that it wrote.
//
// The dispatcher spreads transactions over a few event loops, which start each one at its
// scheduled time, however many are still open. In a closed loop, the end of one schedules the next.
//
// # Running
//
// docs/reference/commands.md has all flags,
// and the parameters of each workload. --trace runs a trace instead of a workload, and
// edgechase trace prints a workload as one. To spread a load over several generators, give each the same flags and
// --start-at, and its own --part I/N. bench dials about 30 leaders a second from its launch, and does not wait for
// them. A transaction whose first leader is not connected takes an extra hop per call.
//
// The exit status is 1 if a transaction's last attempt ends as UNAVAILABLE, LOCK_LOST, OVERLOADED or OUTCOME_UNKNOWN
// without --allow-faults, a step is invalid, a workload's balances do not match, faults leave the run without a commit,
// or it is interrupted. Starting a transaction more than 100 ms late is a warning. Server figures come from the admin
// ports, and include other clients' transactions. Unless GOGC is set, bench uses up to 32 MiB more memory a core, to
// collect garbage less often. It lowers GOMAXPROCS to what the load needs, ten times a second.
//
// # Where the time goes
//
// The summary has the times at which half, 90% and all of the transactions had ended. The least possible is the last
// arrival. A table then shows what each node did until the 90%, by its own report. The text has the twelve nodes with
// the least idle time, and --json all, under server.nodes.
//
// Column and meaning:
//   - computing, kernel, disk, idle, steal: shares of the cores on which the node may run, with any other process
//     there. Disk is idle time with a disk request outstanding. Kernel includes the network.
//   - loops busy; sync open: the share of the time for which its mean event loop ran; for which a sync of its Raft log
//     was open
//   - cores used: the CPU time of the node's process, per second
//
// scripts/measure-commit-cost.sh saturates five local nodes on warm memory, with a closed loop and then with gollard,
// and prints the CPU time, allocations and disk writes per commit, for 1 KB and small rows. It also measures earlier
// releases.
//
// # Results of contention workloads
//
// Summary field and meaning:
//   - recovery.seconds: time from the end of the stall or burst until every later second commits 90% of its arrivals;
//     null if none does.
//   - out_of_attempts: retried transactions whose last attempt also ended with a retryable code.
//   - latency_ms.admitted_streams: for a load with several streams, the time from the first grant of a committed
//     attempt to its end. It excludes the delay of admission.
//   - server.elections: Raft elections that started during the run, except those of planned moves, which
//     server.leader_moves counts.
//   - graph.detector_messages_per_edge: all nodes' detector messages, per held row of each waiter. graph exists for
//     dense, wide-victims and hub.
//   - graph.victims, graph.greedy_victims: aborted first attempts, and the number that results from keeping each
//     waiter, best first in the victim order, that closes no cycle among those kept. bench computes it from the grants
//     and ages that it received.
//
// scripts/measure-contention.sh runs each standard case on a new local cluster, verifies it, and prints one line. It
// needs jq.
//
//	scripts/measure-contention.sh --list
//	scripts/measure-contention.sh "$RANDOM"                                  # all cases
//	scripts/measure-contention.sh --gollard 120000 7 'dense-*' skewed-stall  # beside gollard, whose goodput it also prints
//	scripts/measure-contention.sh --server ./older-edgechase 7 hub-1000 -- --param readers=3000
//	scripts/measure-graph-burst.sh bursts 7                                  # 25 dense graphs at once, on a saturated cluster
//
// # Hot rows and added delay
//
// scripts/measure-hot-rows.sh measures hot rows and multi-shard lock calls through each client interface. With CONFIG,
// it uses a running cluster. scripts/measure-ledger.sh measures ledger traffic. For these and scripts/measure.sh,
// ROUND_TRIP=2ms delays all peer and client connections of the local cluster.
//
// # Snapshots in the load
//
// --snapshot-interval D sums all rows in a snapshot, at most once per D, and records those of the last 8,192 writes in
// the history. If no commit changes the sum, as in uniform, different sums fail the run. --listing-rate R lists up to
// 100 rows near a recently written key, R times a second; with --untagged-listings, each covers all shards. chaos takes
// these too. scripts/measure-snapshots.sh and scripts/measure-backup.sh measure snapshots and backups, and
// scripts/measure-copies.sh the copies of a large shard.
//
// # PostgreSQL and CockroachDB
//
//	edgechase bench --postgres postgres://localhost/scratch --trace trace.jsonl
//
// Rows go in the table edgechase_bench, and locks are SELECT ... FOR SHARE or FOR NO KEY UPDATE under read committed.
// These differences affect a comparison:
//
//   - Each open transaction takes a connection. --postgres-connections (default: all free ones) therefore caps
//     concurrency. The summary counts the attempts that waited for one; after 10 s they end as OVERLOADED.
//   - A missing row is inserted before it is locked. Measure a second run of the same seed.
//   - Priorities are ignored, and lock timeouts are rounded up to milliseconds.
//   - On CockroachDB (tested with 19.2 only), an exclusive lock is a write and a shared lock is a plain read. A failed
//     validation of reads counts as LOCK_LOST.
//
// scripts/compare-systems.sh runs the same loads on temporary servers of each system, and of MongoDB; see
// docs/comparison.md.
package bench
