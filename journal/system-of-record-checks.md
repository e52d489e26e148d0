# What has been shown for a system of record

**Problem.** Idempotent calls, the role `reader` with the causes of waits, scans, the change feed and archives were each tested alone, on different commits. This lists each requirement and its last evidence.
The runs of `chaos --faults all` lasted 100 to 170 s on a busy machine, with TLS. Scans ran as `scanbench --mode phantoms`, which writes no history.
Wrong clocks came from a build whose `time.Now` has an offset in some nodes.

| Seed | Load and shape | Faults | Result |
|---|---|---|---|
| 44 | Scans, a reader, idempotent `ledger` with increments; six nodes, five replicas | 34 | Passed; 30,405 commits with scans. It had failed before [the routes of heartbeats](backbone.md) were fixed. |
| 46 | Scans, a reader, `gollard`; five nodes | 38 | Passed |
| 62 | Scans, a reader, idempotent `ledger`, `--overlap` | 30 | Passed |
| 52 | `--changes`, idempotent `ledger`, five replicas; clocks of +3 s and -600 s | 21 | Passed: 444,415 changes, copies from the feed, and three restores |
| 53 | `--changes`, `gollard`; clocks of -3 s and +600 s | 21 | Passed: 157,135 changes, copies, and three restores |
| 51 | As 52 with three replicas, and three of five clocks wrong | 23 | No violation. **P3 and P9 were unverified,** because `verify` needs a majority of clocks to place the faults. |
| 63 | As 44, with clocks of +3 s and -600 s | 20 | **Failed at first:** a handover that began just before a `cut-link` counted as an election. `chaos` now counts candidacies by their cause, and it passed. |
| 64 | `--changes`, idempotent `ledger` with rows of 10 KB, five replicas, `--overlap` | 24 | **Failed at first,** although `verify` passed: the workload wrote documents to rows that it then incremented. With that fixed it passed: 219,872 changes. |
| 42, 61 | All features at once, five replicas | 22, 20 | **Unverified** for each change of `scanbench`. Seed 42 also had eight false violations; see below. |

| Requirement | Evidence | Holds |
|---|---|---|
| With `recover` | `TestCallsScansCursorsAndArchivesContinueAfterARecoveryOfFiveReplicas`, with a reader. One loaded run lost three of five replicas: scans, idempotent calls, both `top` commands and `verify` were right, and the feed expired. | Yes |
| Seeded phantoms, duplicates and bugs of the feed | `TestSeededBugsOfScansAreDetected`, `TestSeededBugsOfIdempotentCallsAreDetected`, both tests of the feed in the simulator, and `TestVerifyFindsSeededBugsOfTheFeedAndTheArchive` | Yes |
| The tutorial has the five patterns, and snapshots.md its warning | Sections 5 to 7, and the tests of `examples/tutorial` | Yes |
| Python through a node's failure | `TestPaymentsSurviveNodeFailures` | Yes |
| A page of 20 rows costs at most two point reads | 1.38-1.52 with 100-byte rows | **No with 2 KB rows: 1.99-2.23** |
| One queue reaches 80% of 16 | 83, 85 and 86% with empty jobs, and 96-105% with jobs of 5 ms | Yes |
| A stopped consumer fills no disk | `TestSegmentsStayWithinTheLimit`, `TestStoppedConsumerExpiresInsteadOfFillingTheDisk` | Yes |
| A stopped consumer slows no commit | The table below, and [within 5% on saturated disks](feed-references.md#results) | Within the noise |
| At peak, a consumer costs under 10% of the CPU time, with a p99 of 2 s | The table below | Yes with small rows; not run with 1 KB |

## False findings of `verify`

An earlier run of seed 42 reported 24,564 violations of P5 and 99,986 unverified changes, all of a writer without a history. The first guess was that replaced disks had lost their event logs. There were two other causes.

- Only 100,000 findings are compared with the logs, and the rest kept their first severity, which was a violation. That leaves 14 reviewed violations. The rest are now reported as unverified.
- A new run had 8 among 22,502. They came from two transactions, whose last grants were logged under 20 ms before all nodes were killed, and whose records of the commit were lost with that.
  Such a change is now unverified too, unless its writer was a deadlock victim.

## The simulator's excuse for an expired cursor

It accepted any expiry after a fault if any replica of any shard had been copied, and after any pause if a limit was small. Now each voter of that shard needs a cause to lack the cursor's first entry:
a copy, damage, or a retained log beyond its share. Otherwise the consumer must not have read the shard for the whole retention. 1,295 random runs with consumers pass, 158 of them with recoveries, and have 14 expiries.
The seeded bug `no-retained-changes` expires a cursor after two of three replicas were copied, and is caught.

## Speed on a quiet machine

An otherwise idle machine of 32 cores ran each case three or six times in turn. The first two loads had three nodes on eight cores, beside the other variants.

| Load | Measure | No feed | Stopped consumer | Live consumer |
|---|---|---|---|---|
| 400 shards, 200 B rows, 7,000 a second | Commit's p50, ms: median and range | 9.8 (6.6-11.9) | 8.5 (7.3-18.3) | 10.4 (7.4-14.5) |
| | Median CPU time per commit, µs | 448 | 463 | 461 |
| 48 shards, 100 KB rows, 100 a second | Commit's median p50, ms | 5.1 | 5.1 | 5.3 |
| | CPU time against no feed | | -1 to +20% | **+8 to +25%** |
| `gollard` at peak with small rows, five nodes | Commits a second | 110,000-111,100 | 110,100-111,200 | 109,600-110,500 |
| | CPU time per commit, µs | 166, 167, 173 | 174, 170, 176 | 172, 175, 177 |
| | Commit's p50, ms | 19, 18, 12 | 15, 20, 11 | 22, 17, 14 |
| | p99 of a change; of the resolved time, ms | | | 199-204; 288-320 |

So the earlier rise of the p50 at 400 shards, from 2.9 to 5 ms, did not recur: runs of one variant differ by more than the variants.

The queue's cases had alternated every 200 ms, which gave the store pauses to remove deleted rows. Each now runs for 5 s at a stretch. Before [resume states lost their 1 KiB marker](prefix-locks.md), that gave 86, 79 and 79%.
The same change did not move the cost of a page (1.85-2.20 before, with random values of 2 KB).

**What stands in the way.** A page of 2 KB rows has a flat profile. On the nodes, TLS and sockets take 13%, the value files 7%, Pebble's seek 4% and all copies 4%; a quarter of the client's time is the collection of the 40 KB that it returns.
A consumer of 100 KB rows adds two transfers of each value, and a stopped one a checksum and 2.6% for the retained log. In these short runs, 2-4% more is the growth of the heap.

## Timings that were missing

Whole commands with TLS, three runs each. The other features have theirs in [performance.md](../docs/performance.md), [changes.md](../docs/changes.md) and [scans.md](../docs/scans.md).

| Command | Small | Large |
|---|---|---|
| `deadlocks top` | None: 0.04-0.08 s | 25,000 deadlocks: 0.55-0.67 s |
| `locks top --since` | None: 0.02-0.04 s | 71,783 waits: 0.02-0.05 s |
| `scan` in the shell, with rows of 1 KB; a `get` takes 0.07-0.15 s | 20 rows: 0.08-0.10 s | 3,000 rows: 0.18-0.24 s |
