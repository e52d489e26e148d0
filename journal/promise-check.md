# The promises of the eighth release

**Question.** Does what clients send and receive match each promise of the manual, while nodes fail under a load with increments, scans, idempotent calls, snapshots and feeds?
A model that wrote none of the product listed the promises from the manual, and extended [tools/audit](../tools/audit), which shares no code with `verify`, the simulator or `bench`.
The [earlier check](independent-check.md) predates those features.

## How to check commuting operations

The audit's rows had version chains, which make strict serializability one cycle search. Increments have no order, a failed condition writes nothing, and a scan depends on absent rows.

| Option | Problem |
|---|---|
| One invariant for each feature: final sums, no overlap, each job once | Misses a bound that is broken between two reads, an increment that fails wrongly, and what happens between two features |
| A receipt row in each transaction, to order it | Adds a shard to every call, so the paths of a single hot row never run |
| Take the order from lock points or from the feed | Trusts the store's own claim |
| **Search all serial orders of a small group, against a sequential model** | Exponential in the concurrency, so a group has at most nine operations at once |

The search needs no rule for any feature. The model has about 100 lines, and no search has reached its limit of 5 million states.

At first an operation could take effect at any time between its start and its reply. That missed the seeded bug `queued-writer-stays`, because a scan can be ordered before a write that it should have blocked.
Now reads must still be current when their transaction sends its commit, and the bug gives five violations in 10 s.

## Can the checks fail?

The tests give the new rules 60 corrupted records, and each must be reported under the expected rule. Each seeded bug below ran once on three real nodes, for 10 s without faults. Two runs without a bug passed.

| Feature | Found | Missed |
|---|---|---|
| Increments | `lost-delta`, `doubled-delta`, `ignore-pending-deltas`, `hidden-delta` | |
| Snapshots | `torn-snapshot`, `snapshot-takes-sum` | |
| Scans | `unconverted-writer`, `scan-before-apply`, `queued-writer-stays` | |
| Idempotent calls | `ignore-request-record`, `unrecorded-failure`, `stage-empty-record` | |
| Feeds | `send-aborted-prepare`, `reverse-changes`, `drop-first-change`, `repeat-first-change`, `participant-timestamp`, `single-index`, `replay-included`, `resolve-past-prepare` | `uncorrected-sum` |

The missed bug needs an increment between a snapshot's cut and its seal. The three bugs with such a window that were found gave only 1 to 4 violations each, so a short run says little about it.
Seeded bugs that need a fault were not tried.

## A consumer of whole transactions that never catches up

On disks that the load saturated, four consumers of `ReadTransactions` stayed at one resolved time through 88 to 120 restarts each. The first guess was that their reads were starved.
But the same happens on an idle cluster of two shards. With a backlog of 1,500 transactions, a consumer that restarted after every 30 batches had 268 after its first run, and 282 after its twelfth. One long run took 157 batches.

The cursor of whole transactions is a cursor of changes, and the time up to which transactions have been returned. The former advances only past batches whose changes are all resolved.
One page of a quiet shard can span the whole backlog, so it holds that cursor until the busy shard has caught up. A restart reads everything since then again. Nothing is skipped or repeated.

A fix needs a position for each shard in the client, to which the cursor is opaque, or pages that end at a time. Both change the protocol, so this is a [known issue](../docs/known-issues.md#crashes-and-hangs).
The audit's consumers now double their run time while they make no progress, and must still reach the end.

## Two false reports

Both came from the new checks, and the documents were right. `ConditionError.Row` of an idempotent call has only 1,024 bytes of its value. The only call of a key can get `repeated`, because the Go client itself repeats it.

## The promises

*Audit* means a rule of `tools/audit` in every run. *Verify* means that `edgechase verify` checked the same runs' event logs, which include the audit's transactions. Everything else was **not checked here**.
[The check of this release](final-check.md) covers upgrades, backups and the installed binary.

### The nine promises

| Promise | Checked by |
|---|---|
| P1: a victim was in a real cycle | Audit, for rows and prefixes. For cycles with increments, only that each member names its row. Verify. |
| P2: the shards' records show each wait | Verify, and [once](#single-checks) by `deadlocks check` |
| P3: a cycle is broken within 2 s, also after a heal | Audit, outside faults, for rows and prefixes. Verify, also for increments and beside unrelated faults. |
| P4: one victim for a cycle, never a queued one | Audit, verify |
| P5: acknowledged commits last, and are atomic and strictly serializable | Audit, with one empty or old disk of three and two empty ones of five. Power loss was not checked: a killed process keeps its unsynced writes. |
| P6: no conflicting locks | Audit, verify |
| P7: a victim's rows are released together | Verify |
| P8: faults have their own codes | Audit |
| P9: only `DEADLOCK` ends a transaction without a fault | Audit, with holders of up to 8 s. Any fault excuses all that overlap it, so the runs with only planned changes are the strict test. |

### Transactions and steps

| Promise | Checked by |
|---|---|
| The victim has the lowest priority, and then is the youngest. Its error names the cycle. | Audit |
| Neither single multi-key calls, nor a cycle through queue order, cause a victim | Audit |
| A retryable error, a cancel and a failed condition commit nothing | Audit |
| Reads are consistent after a commit, and otherwise committed values unless provisional ones are accepted | Audit |
| Timeouts, no-waits and cancels are never early or unrequested | Audit |
| A lookup is right and final, from any client. `ErrRowsLost` means committed. | Audit |
| Steps see earlier ones, and take effect once through a failure. A `ConditionError` names the first failed step and its row. | Audit |
| `RunTransaction` commits at most one attempt | Audit |
| An increment keeps its own bounds, fails only if an `Add` would, and applies once | Audit |
| Increments do not wait for each other. No waiter starves. Readers pass a blocked writer. | Not checked |
| A call returns about 300 ms after its limit if its node or shard is silent | [Once](#single-checks) |
| No-wait conflicts only with an open holder | Not checked |
| The size limits; `IdleTimeout`; retry budgets and backoff; retention of outcomes; an operator's cancel; a killed client's locks; `AsyncTxn` | Not checked |

### Scans, idempotent calls and snapshots

| Promise | Checked by |
|---|---|
| A scan has the committed rows and its own writes, within its range, direction and limit, also over several pages | Audit |
| Nobody writes under a scanned prefix until its transaction ends, also under nested prefixes and through a failover | Audit |
| A row of a skip-locked scan has one holder | Audit |
| A skip-locked scan returns the first free rows. `GetManyForUpdate` marks skipped ones. | Not checked |
| A key's steps take effect once, from any node and from concurrent callers | Audit |
| Each repetition gets the first result, also a failed condition, and is marked. Other steps are refused. | Audit, for up to 3 minutes of the promised 24 hours |
| The limits of idempotent calls, and their records in backups | Not checked |
| A snapshot has one instant, with every commit acknowledged before it, and omits no row | Audit, of one shard and of all |
| It fails or expires only in a fault | Audit. Its idle timeout and limits were not checked. |

### The change feed

| Promise | Checked by |
|---|---|
| Each committed change arrives once, in its row's order, through failovers, rebuilds and the consumer's restarts | Audit |
| A snapshot's cursor continues with exactly the changes that it lacks. An empty one has all later transactions. | Audit |
| A change has the row's value, an increment's delta, and one commit time for its transaction, not before that of a write that it overwrites | Audit |
| No change follows its resolved time, which never falls in one loop. `MaxCommitTime` bounds a snapshot's commits. | Audit |
| Whole transactions arrive in commit order, and keep a copy's invariants | Audit, for the counters' bounds at every commit time |
| A consumer continues from its cursor | Audit. **Whole transactions may not catch up;** see above. |
| A batch each second; retention; `ErrCursorExpired` after a restore, a recovery or a rollback; `edgechase changes` | Not checked |

### Faults and operations

| Promise | Checked by |
|---|---|
| A restart by SIGTERM, a drain, a rebalance and a change between three and five replicas end no transaction | Audit, with an empty fault schedule |
| A node with an empty, old or damaged disk catches up. A silent replica is demoted and rebuilt. | Audit and verify, for the answers. Rebuilds ran with timers of 2 and 4 s. |
| Five replicas serve without two nodes. Three serve after a restart beside a demoted one. | `chaos`, which fails otherwise |
| A cut link causes no election, and ends no transaction | `chaos` and audit, in runs without overlap |
| A stalled or full disk, a wrong MTU and a slow node lose nothing | Audit, verify |
| The failover times after a crash and a pause | [Once](#single-checks), by `chaos` |
| The other failover times; which transactions survive a fault; zones; wrong clocks; lost data and histories; `recover` | Not checked |
| Goodput in an overload; classes; memory and disk bounds; balancing; the scrub; the detector's message bound | Not checked |
| Backups, archives, exports and restores; upgrades; adding and removing nodes; the node list | Not checked |
| Roles, renewal and revocation; `status`, health checks, metrics, alerts and the status page; the shell | Not checked |
| The gRPC rules for other clients; package `deadlock` in another host; the published figures | Not checked |

## Runs

### The last check

These ran once on 951c8b2b, each on four dedicated cores with its data in memory-backed files. **The audit and `verify` passed all eight.** Each sends the audit's load for 85 s (the last two: 100 s), and its faults continue through the final reads.
The first six are `scripts/audit.sh DIRECTORY SEED 85` with the flags of `chaos`, and the others `scripts/audit-maintenance.sh`. In the table's order, the seeds are 91641, 91642, 91643, 91647, 91645, 91646, 91644 and 91648.

| Replicas, nodes, shards | Faults or changes | Transactions | Victims | Ended by a fault | Longest cycle outside faults |
|---|---|---|---|---|---|
| 3, 3, 6, with round trips of 6 ms | 54: kills of one node and of all, pauses, partitions, stops, and empty, old, corrupt and stalled disks | 40,133 | 2,052 | 790 | 1,023 ms |
| 3, 5, 24 | 45 that overlap: kills, pauses, three kinds of partition, cut links, stops, and empty and old disks | 57,160 | 2,112 | 8 | 574 ms |
| 3, 4, 24 | 11 long ones: a restart with an old disk beside a demoted node, stalled and full disks, a wrong MTU, partitions and a pause | 87,557 | 2,978 | 210 | 1,067 ms |
| 3, 5, 400 | 15, about 6 s apart: kills, pauses, partitions, cut links, a stop, and empty and old disks | 77,335 | 2,782 | 1 | 410 ms |
| 5, 5, 24, with round trips of 4 ms | 53: kills of one node and of two, restarts beside a dead one, pauses, partitions, stops, two empty disks, and old and stalled ones | 39,358 | 1,953 | 105 | 632 ms |
| 5, 6, 24 | 42 that overlap: kills of one node and of two, pauses, three kinds of partition, and empty and old disks | 52,358 | 1,992 | 187 | 592 ms |
| 3 and 5, 5, 24 | No fault: 8 restarts, 11 drains, and 9 changes to five replicas and back | 191,271 | 5,308 | 0 | 109 ms |
| The same | 11 kills of 2 to 7 s with demotions and rebuilds, 4 drains, and 4 such changes | 173,072 | 5,107 | 1 | 53 ms |

Together they checked 312,000 increments, 115,000 scans and 42,000 skip-locked ones, 30,000 scans of snapshots, 66,000 repeated results, and 817,000 changes in 724 feeds with 3,364 starts.
4,457 operations of groups were open at the start of a fault.

### Single checks

| Promise | Commit | Result |
|---|---|---|
| Certificates survive, and prove their cycles (P2) | 3b2e4aba | After 52 pauses, partitions, and empty and old disks, and a restart of all nodes, all 2,910 certificates that the audit had received were listed, and passed `deadlocks check`. |
| A call returns about 300 ms after its limit | 3b2e4aba | In that run, 777 of 781 calls with a lock timeout or no-wait did. The others took 331 to 480 ms, on four busy cores; two of them met a fault. The cause was not traced. |
| Failover within 0.45 s of a crash, and 0.7 s of a pause | 951c8b2b | 404-434 ms in 8 crashes, and 617-658 ms in 7 pauses, of a node that led shards. In the runs with partitions, whose nodes connect through proxies, crashes took up to 0.9 s. |

### While the tool was written

These 25 ran on commits up to 3b2e4aba, on a machine with a load average of 60 to 140 on 32 cores. Each injected faults or changes for up to 170 s. They had 3 to 6 nodes and 3 to 400 shards.
Some added round trips of 4 to 10 ms, slow nodes, poisoned buffers, or Go's race detector in the nodes or in the client.

None had a wrong answer, and `verify` passed all. One, at four times the load on disks of 12 MiB/s, found the feed's bug above, and therefore did not finish its final reads.
It also reported two late cycles, both just after a node's restart. One had been broken in 27 ms, but its victim, which had just moved to another node, got the reply after 4.6 s; commits took as long then, and the cause was not traced.
In the other, three of four members ended as `LOCK_LOST` 2.03 s after the restart. A repetition with the corrected consumers passed, on a less loaded machine.
