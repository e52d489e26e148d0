# Commit protocol

## Problem

A third of the transactions write on 2 to 6 shards. Raft entries are the largest CPU cost, commit latency is lock hold time on hot
rows, and no commit may depend on its coordinator.

## Decisions

- **The primary does not prepare.** Its one entry holds its writes and the decision, so n shards take two Raft rounds and 2n - 1 entries.
- **Presumed abort without an entry.** A primary that serves under its lease, and has no locks of a transaction, knows that it can never
  commit. Tokens make that final: a repeated lock request cannot bring the locks back.
- **Participants release on hearing the decision** (commit 99937b8). The command that ends the prepare shares a later entry, which leaves about
  n entries, and the locks are held for one Raft round less. Against its parent at 120,000 txn/s offered, three alternated runs on a saturated
  32-core machine: CPU per commit 142 (141-148) before and 142 (130-143) us after, so **no measurable CPU gain**, against my expectation. Commit
  p99 went from 149 (102-271) to 97 (82-186) ms, and was lower in each pair, but the ranges overlap. It stays for the shorter hold time.
- **Commit records are keyed by begin time.** A transaction's ID contains its begin timestamp, so 8 bytes per commit go into 4-second buckets.
  A lookup reads one bucket, expiry is one range deletion, and an expired bucket answers "unknown" and never "aborted". Keys by coordinator
  would have cost a row per commit with 1,000 coordinators.
- **Planned leader moves hand the lock table over.** Waiting for a shard's locks to drain never ends under 300-deep chains, and holding new
  requests back meanwhile would add waits that the detector cannot see.

## One round instead of two

Commit c295b52 prepares on all shards at once and answers when all have (`EDGECHASE_UNSAFE_ONE_ROUND=1`). It has no recovery protocol, so
it bounds the gain from above. A complete version needs every participant to settle a lost reply or a dead coordinator, where two-phase
commit needs only the primary, and a silent participant would turn `UNAVAILABLE` into `OUTCOME_UNKNOWN`.

`gollard` at 120,000 txn/s on 32 cores, three alternated runs of 15 s:

| | Two rounds (**current**) | One round |
|---|---|---|
| Commit call p50, ms | 5.0, 4.0, 7.2 | 3.5, 3.6, 3.8 |
| Commit call p99, ms | 16.8, 12.5, 23.5 | 9.8, 10.6, 11.6 |
| Longest transaction, s | 8.1, 7.0, 9.2 | 6.3, 6.3, 6.4 |
| Lifetime of 2-6 member cycles, p99, ms | 13.8, 11.3, 18.8 | 10.6, 11.0, 12.0 |
| CPU per commit, µs | 156, 156, 144 | 153, 151, 153 |

The host was busy during the first and third runs of two rounds. Against the second, one round gains about 15% of commit p99 and 2% of CPU, and
nothing in lifetime. That upper bound does not pay for the recovery protocol here. It would be larger where a round trip dominates the commit.

### With 2 ms added to each round trip

The same prototype on top of [staged commits](staged-commits.md), for commits without a contended row, switched at run time in one cluster.
`gollard` has `hot_rate=100` and `mean_wait=0s`, at 60,000 a second for 4 s; the machine was shared. Times are in ms.

| | Two rounds (**current**) | One round |
|---|---|---|
| One client's two-shard commit call, p50 | 13.6, 14.9, 13.9 | 12.1, 10.8, 9.4 |
| `gollard`: commit call, p99 | 36, 42, 29 | 34, 32, 27 |
| Transaction, p50 | 32, 42, 32 | 33, 37, 31 |
| Transaction, p99 | 122, 142, 106 | 103, 113, 96 |
| CPU per commit, µs | 229, 212, 220 | 230, 201, 225 |

The upper bound is 10-20% of a transaction's p99, and at most 12% of its median. It cannot shorten a hot row's hold, which contains no Raft round any more.
It was not built: that is less than staging gains, and it needs the recovery protocol above.
