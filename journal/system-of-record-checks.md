# What has been shown for a system of record

**Problem.** Idempotent calls, the role `reader` with the causes of waits, scans, the change feed and archives were each tested alone, on different commits. This lists each requirement and its last evidence.
"Now" is the commit that added [references](feed-references.md). Every run was made once, on a busy machine.

| Requirement | Evidence, now unless stated | Holds |
|---|---|---|
| Idempotent calls, the feed and archives under `chaos --faults all`, with increments, five replicas and TLS | Seed 43: `ledger --idempotent --changes`, six nodes, 12 KB documents, 21 faults; 106,512 changes checked | Yes |
| A restore to the middle of such a run is exact; a copy from the feed equals the store | The same run: three restores, and 71,134 copied rows. Seed 41 with three replicas and 20 KB rows, before two later changes of the references: 20 faults. | Yes |
| Scans under the same faults and shape | Seeds 42 and 44, beside `scanbench --mode phantoms`: 79,374 and 38,655 commits kept its invariants. | **Both runs failed otherwise;** see below. Two runs passed when scans were added. |
| The role `reader`, `deadlocks top` and `locks top --since` under those faults | Seed 42, 30 rounds: every export succeeded, and every write was refused. `locks top` failed five times, and named the node that was down. | Yes |
| With `recover` | `TestCallsScansCursorsAndArchivesContinueAfterARecoveryOfFiveReplicas` without a loss, and `TestRecoveryWithALossExpiresEarlierCursors` | Yes; not run for `reader` and the causes of waits |
| Seeded phantoms, duplicates and bugs of the feed | `TestSeededBugsOfScansAreDetected`, `TestSeededBugsOfIdempotentCallsAreDetected`, both tests of the feed in the simulator, and `TestVerifyFindsSeededBugsOfTheFeedAndTheArchive` | Yes |
| Python through a node's failure | `TestPaymentsSurviveNodeFailures`: the slowest payment took 3.1 and 3.7 s. | Yes |
| The tutorial's five patterns, and its warning about snapshots | Sections 5 to 8, and the tests of `examples/tutorial` | Yes |
| A page of 20 rows costs at most two point reads | 1.6-1.8 with 100-byte rows | **No with 2 KB rows: 2.2-2.6** |
| One queue reaches 80% of 16 | 84-87% with empty jobs, and 94-95% with jobs of 5 ms | Yes |
| A stopped consumer fills no disk | `TestSegmentsStayWithinTheLimit`, `TestStoppedConsumerExpiresInsteadOfFillingTheDisk` | Yes |
| A stopped consumer slows no commit | [Within 5% on saturated disks](feed-references.md#results) | Nearly; **not shown at 400 shards** |
| A consumer costs under 10% of the CPU time, with a p99 of 2 s | 0.2-0.3 s and no measurable CPU time at 400 shards and 7,000 a second | **No with 100 KB rows: 16-23%.** The p99 is 2.0-2.1 s on a saturated disk. Not run at the full peak. |

## The two failed runs

- **Seed 42** had `--changes` beside `scanbench`, which writes no history. `verify` reported 99,986 of its changes as unverified and 24,564 as violations of P5, probably those whose event logs an empty or old disk had lost.
  It printed no other finding. With only partitions and pauses (seed 45), the same combination had no violation. So `--changes` cannot share a cluster with another writer.
- **Seed 44** had no feed. A `cut-link` that left all six nodes in a line caused one election, after 543 ms of silence, and with it a violation of P9. A one-way partition had ended 3.4 s earlier. Its cause, slow routes of heartbeats, is [fixed](backbone.md).

## Timings that were missing

Whole commands with TLS, three runs each. The other features have theirs in [performance.md](../docs/performance.md), [changes.md](../docs/changes.md) and [scans.md](../docs/scans.md).

| Command | Small | Large |
|---|---|---|
| `deadlocks top` | None: 0.04-0.08 s | 25,000 deadlocks: 0.55-0.67 s |
| `locks top --since` | None: 0.02-0.04 s | 71,783 waits: 0.02-0.05 s |
| `scan` in the shell, with rows of 1 KB; a `get` takes 0.07-0.15 s | 20 rows: 0.08-0.10 s | 3,000 rows: 0.18-0.24 s |
