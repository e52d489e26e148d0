# A change feed, and restore to a point in time

**Problem.** An outbox with a timestamp cursor missed 3-5% of its events in a trial, because a commit can become visible after one with a later time. A bad deployment
loses everything since the last backup. Both need each committed change once, each row's changes in order, and a way to tell when transactions are whole. No commit had a timestamp,
and the shards' logs have no common order. The targets at peak are a p99 of 2 s for under 10% more CPU, and under 1% without a consumer.

## Design

Every Raft entry already has a *clock bound*: the leader's hybrid clock when it proposed the entry. Every later leader starts above it, and every message carries the sender's clock.

| Term | Rule |
|---|---|
| Commit timestamp | The bound of the entry that has the primary's `Commit`. The stored decision, the `Decision` message and `CommitPrepared` carry it. Commits of one entry share it. |
| Floor of a prepare | The bound of its entry. Its vote follows that entry, so its commit timestamp is higher. |
| Resolved timestamp of a shard | The minimum of the last bound and the floors of the open prepares. A reader computes it from the applied log, so any replica serves it, and a failover changes nothing. |
| Promise | A participant asks about a prepare that is older than 0.5 s. Unless the primary has its decision, it answers with its *applied* bound. The participant logs that as the new floor (`RaisePrepare`). |
| Heartbeat | While a shard has a consumer, its leader proposes `AdvanceClock` after 0.5 s without an entry. So does an idle primary that is asked for a promise. |
| Change | Key, value or deletion, transaction ID and commit timestamp. An increment also has its delta. A shard's changes come in the order of its log. |
| State at time t | A backup, and then each shard's changes up to t in that order. An increment adds its delta, and its sum is ignored. t must be resolved on all shards, and at or above the bound of each seal. |

**What that state is.** It has whole transactions, and every commit that they have read or overwritten. So it is the result of running exactly those transactions one at a time, and
satisfies every invariant that each transaction preserves. It need not be a *prefix* of the serial order: see counterexample 1.

## Counterexamples to the first design

The first design drew a timestamp at the primary's proposal, above all grants and votes. Shards published resolved timestamps, and a primary replicated its promises. A backup had each shard's cut
and the IDs that its seal had added. The entry's bound is one way to draw that timestamp, and it passed. These cases are where that design claimed too much, or left out a rule.
Each was first found by reading the code, and then confirmed by the named variant.

| | Schedule | Correction | Variant |
|---|---|---|---|
| 1 | T reads a, and that read-only shard votes and releases. U overwrites a at time 1. T commits b at time 2. The state at 1 has U without T, which precedes it in the serial order. No snapshot could have returned it. | The guarantee above is weaker than a snapshot's, and the manual must say so. | `SERIAL_PREFIX` |
| 2 | `CommitPrepared` has no writes. A cursor that lies between it and its `Prepare` cannot produce the change. | A position has two indexes: where to scan from, and what has been sent. | `SINGLE_INDEX` |
| 3 | A prepare is open at a snapshot's cut, and is not ordered. Its writes are before the cut, where no log was retained. | The cut's entry repeats the open prepares that it excludes. | `NO_RESTATEMENT` |
| 4 | A transaction that the seal waited for fails its condition. A resume commits it under the same ID after the seal, and the feed skips it. | The IDs count only until the seal. A cursor before the seal scans from the cut. | `SKIP_AFTER_SEAL`, `RESTART_AFTER_CUT` |
| 5 | After the cut, an excluded increment is logged before an included one. Its sum lacks a delta that the snapshot has, and no later change follows. A copy that stores values stays wrong. | Until the seal, the reader adds the later included deltas to each sum. | `UNCORRECTED_SUM` |
| 6 | A primary forgets a decision that its participant has applied. It then promises a time above that commit, to a reader that is still before the `CommitPrepared`. | Only the participant's leader asks, and logs the promise while the prepare is open. | `UNLOGGED_PROMISE` |
| 7 | A recovery loses an entry that the consumer has read, and another takes its index. | The cursor has each shard's last `LossTerm`. | `IGNORE_RECOVERY` |

The first design was also larger than necessary. A promise of the applied bound needs no record, and no refusal once the commit is proposed, because every unapplied entry has a later bound.
A promise of the leader's clock fails at the first failover (`PROMISE_FROM_CLOCK`), and only then.

Two existing rules become part of the feed's safety:

- A read-only vote waits for the entry of a provisional value. The grant can precede that entry's bound, so the timestamps of grants are not enough (`VOTE_BEFORE_ENTRY`).
- A read-only vote waits until the log covers the leader's clock. Otherwise a resume gets a repeated vote from a new leader that has lost the `CommitPrepared`, and commits below the value that it read (`UNCOVERED_VOTE`). The model omits the lock point of a resume, which may also prevent that.

## Options

### The timestamp

| Option | Cost | Result |
|---|---|---|
| **The bound of the primary's entry, carried to participants** | 8 bytes in each decision and `CommitPrepared`. Nothing for a commit of one shard. | Chosen |
| A new field in every `Commit` | 8 bytes more in every commit, and a promise must allow for drawn timestamps in the unproposed batch | No gain |
| Each shard's own bound, with no new field | None | Splits transactions (`PARTICIPANT_TIMESTAMP`). So does a new primary's clock in a repeated decision (`UNSTORED_DECISION_TIMESTAMP`). |
| The time of staging | None | Below a prepare's floor, or a commit that was read (`TIMESTAMP_AT_STAGING`) |
| The consumer joins participants to their primary by ID | No new field, but a feed of one tag must read all shards | Rejected by argument |
| The lock point, which is the serial order | Any holder may already be ordered, and locks are not replicated. Each resolved timestamp then needs a snapshot's hold, or late commits and reclaims must abort. | Rejected by argument: a consumer would slow or fail commits |
| Read-only shards of a writer keep their locks until the decision | A prepare on each, and no early release of a row that was only read | Should remove counterexample 1. Not modelled. It slows commits. |

### The source

| Option | For | Against |
|---|---|---|
| **The Raft log, through `retention.Reader`** | It exists, with its checks of histories and damage, and its disk limit. A current consumer reads memory. Nothing is added to the apply path. | It needs restatements, and keeps commands that are not changes. |
| A feed file per shard, written when an entry is applied | Whole changes, so one index per position | A second format and its recovery, and encoding on every replica. It must be synced before each checkpoint, and a rebuilt replica lacks it too. |
| Changes as rows of the store | Rebuilds copy them | Every write is compacted twice, and needs a deletion. |

Cursors are anonymous, so no consumer has a hold of its own. The cut of a feed's snapshot *enables* the shard's feed, in replicated state, and each read of its leader renews that. It ends one retention period after the last read.
Meanwhile every replica has `retention.Hold{Index: 0, MaxBytes: limit}`, which is a rolling window. The node's limit on retained logs still applies, so a stopped consumer fills no disk.

### The cursor

| Option | Size with 400 shards | Result |
|---|---|---|
| **A position per shard** | About 10 bytes each: 4 KB, or 5.4 KB in base64. About 40 bytes for one tag. | Chosen. One stopped shard delays only the resolved timestamp. |
| One timestamp | 8 bytes | It cannot express a snapshot (`CURSOR_IS_TIMESTAMP`). No change could be sent before all shards have resolved it. |
| A name, with positions kept by the cluster | A few bytes | It needs writes, expiry and administration, and cannot be stored atomically with the consumer's own data. |

A cursor has a version, the history ID, the shard count, a hash of the prefix, and a checksum. Each position has the sent index, the count of changes sent from the next entry, the distance back to the scan's start,
a [fingerprint](change-feed-tests.md#a-rollback-of-all-machines), `LossTerm`, and whether the snapshot's seal is still ahead. Each response has one cursor, and the resolved timestamp of all its shards. A consumer that stores the cursor together with its effects gets each change once.
It must also store the changes above the resolved timestamp, if it waits for whole transactions. A restarted reader can report a lower resolved timestamp; the consumer keeps the maximum.

A feed without a cursor begins with a cut that nobody reads. The leader restates its long prepares once the log has grown by 1 MiB and by 16 times their size,
and at the latest after a quarter of the window. So they neither invalidate current cursors nor lengthen a scan.
A restated prepare has the floor 0 until its next promise, so replicas store no floor.

## Faults and limits

| Event | Result |
|---|---|
| Failover or planned move | The reader continues on any replica. Indexes and resolved timestamps are the same on all. |
| Rebuild or repair | The new replica lacks the entries before its copy, so the reader tries the others. A cursor that is older than the copies of all replicas expires. |
| Beyond the window, or a damaged retained file | Once every replica has refused: an error that names the shard. If one is unreachable: `UNAVAILABLE`. Never a gap (`SKIP_MISSING_ENTRIES`). |
| `recover` without a loss | The cursor continues. |
| `recover` with a loss | Every earlier cursor of that shard is refused, and an archive ends at its last resolved timestamp. A decision from `answerAfterLoss` has no timestamp, but every later snapshot includes its transaction. |
| Upgrade | The same holds for a decision of an earlier release. All nodes of cluster version 8 write timestamps, so nothing is gated. |
| A restore into the cluster | Its rows are not commits, so it refuses earlier cursors. |
| A snapshot of one tag | With a cursor it must not use `openAtOnce`, whose cut can be lost with its leader. |
| A primary without a quorum | Its participants resolve nothing more. Their changes still flow. |
| Request records | They are rows above `model.RequestRecordPrefix`, written and expired by transactions. The reader drops them unless an archive asks for them. A restore then has a record exactly if it has the call's effects. |
| Wrong clocks | Order and completeness hold. `--until` means the hybrid clock, which follows the fastest accepted wall clock. That may be up to 5 s from the median. |

An archive is a backup with its cursor and the highest bound of its seals, followed by [numbered files of changes](archives.md).
A restore filters every change, because timestamps do not ascend within a shard (`STOP_AT_LATER_CHANGE`), or even within a row of increments (`RESTORE_TAKES_SUM`).

## Cost without a consumer

`BenchmarkCommit` has only the engines, which are about a sixth of a node's CPU per commit. The commits before and after 4b1ebba and 0bf6d18 shared one core, three times, with 300,000 commits each.

| Load | CPU per commit before | Change in each run | The new functions in a profile |
|---|---|---|---|
| One shard, cached | 11.8 to 13.8 µs | +0.5%, +0.5%, 0% | No sample in 15 s |
| Two shards, cached | 21.0 to 23.4 µs | +1.4%, -0.1%, +0.6% | 0.6% |
| 400 shards, saturated | 28.1 to 33.3 µs | +6.0%, -4.5%, +1.2%, which is noise | 0.4% |

No load has more allocations or messages. The largest part is `FindClockBound`, which walks the command headers of each entry once more. Reading only the last 17 bytes would be cheaper,
but an entry that does not end with its bound could then be misread from a user's bytes. The estimate was 0.2 µs per commit, and the profiles show about 0.13 µs.

An enabled feed whose consumer has stopped cost 1.9%, 2.3% and 1.7% of the nodes' CPU at ce38c87: three nodes, 40 shards and 10,000 transactions a second, for three times 60 s, beside a cluster without a feed on the same six cores.
The entries then also stayed in the Raft log, which had 312 MB instead of 96 MB. With `rollingRetention` that has 112 MB, and the CPU costs 1.1%, 0.3% and 2.2%.
So a stopped consumer still misses the 1%, until the retention ends.

## What the implementation changed

| The design | What was wrong | Now |
|---|---|---|
| A cut waits for prepares from before an upgrade or a loss, whose decisions have no timestamp. | Such a transaction has committed before the cut, so the snapshot includes it, and the reader never needs its timestamp. | No wait. A script cuts while that decision is withheld. Three upgrades of killed release clusters each started a feed at once. |
| One entry has the cut and its restatements. | Open prepares can exceed any entry. | A run of entries without a commit. The cursor's cut is the first from its scan index, so it needs no mark. |
| The feed ends when the clock bound reaches a replicated expiry. | Built first. In 2 of 1,838 runs a single node's wall clock stepped months ahead, and ended the feed of a current consumer. | The leader counts down on its monotonic clock, and logs the remaining time once a minute. Leader changes do not restart it, and downtime does not count. |
| Restatements use the lock table's prepares. | Not built: the table's phases only approximate the proposed log. | The leader replays its unapplied entries over the applied prepares. The applied ones alone stop the resolved timestamp forever (`restate-applied-prepares`). |

## Simulation

35% of the random runs have up to eight consumers, which start from snapshots, restart from their cursors on any node, discard batches and pause. The oracle reads no log. It takes each row's writes
from the serial order of the clients' transactions, so it shares no logic with the reader. [verification.md](../docs/verification.md#simulation) lists its checks.

The first 2,835 runs with consumers found no wrong, missing or repeated change, and two bugs of progress. One is the wall clock above. In the other, a scan of a narrow prefix tested its time limit only
between entries in memory. On a slow disk it never answered before the reader's timeout, on any replica, and each attempt began again.
After both fixes, 3,030 runs of other seeds had no finding, 864 of them with recoveries and 119 with a sparse backbone.

Fifteen seeded bugs are caught, ten of them only with a script in the tests. Random runs seldom have a prepare that lasts a second, or a page that ends between a cut and its seal.
The tests catch four as a refused cursor, because the reader notices the missing entry itself: `single-index`, `no-restatement`, `restart-after-cut` and `ignore-recovery`.
`SKIP_AFTER_SEAL` has no seeded bug and no script, because the reader drops the included IDs together with its cut. `UNCOVERED_VOTE` and `VOTE_BEFORE_ENTRY` have only the older `early-read-only-vote`, which breaks P5 too.

Not covered: a primary that has promised a bound, loses that entry in a recovery, and then commits with a clock that is still behind it. That needs a recovery within the 5 s by which clocks may differ.

## Models

`spec/commit_timestamps.pml` has two transactions in six workloads, and `spec/feed_cursors.pml` has one shard's log and its reader. The ten passing searches have 0.2 to 1.6 million states, and take up to 8 s each.
The 27 others fail as they must. Two transfers with a promise, a resume, an abort and a heartbeat exceeded 1.5 GB, so each search has a subset. In particular, those with a snapshot have either a leader change or a clock jump, and no promise.

Not modelled: three or more concurrent transactions with clocks, two owners at once, prefix locks, a failover before a seal, positions inside an entry, the archive's files, request records, the waits of a cut, and a recovery except for the refusal of a cursor.
A delegated commit is a staged one without its recall. A write always depends on the value that it replaces. Progress of the resolved timestamp is only shown to be reachable during a lock wait.
