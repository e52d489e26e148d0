# Side by side with PostgreSQL

## Problem

Figures from different load generators do not compare. `bench --postgres` runs the same transactions on PostgreSQL, with
the same round trips: one per lock, and one for the writes and the commit.

## Method

`RATES='5000 10000' scripts/compare-postgres.sh`: Debian's PostgreSQL 15, one node, unreplicated, `fsync` on, against edgechase
with five nodes and 400 shards x 3 replicas. Server CPU comes from `/proc`, after a first run has created the rows.

[cockroachdb-comparison.md](cockroachdb-comparison.md) has later figures, with PostgreSQL 18.

The mix is `gollard` without its deep queues and chains, because 2,500 waiters would need 2,500 connections. The time to
break a cycle is the duration of the victim's lock call, over 50 two-member cycles.

The targets alternated three times on a 32-core virtual machine that ran nothing else. Each CPU run lasts 5 s.

## Results

| Target | µs CPU per commit at 5,000 txn/s | At 10,000 | Victim's wait, idle: p50 / max (ms) | With 300 unrelated waiters |
|---|---|---|---|---|
| PostgreSQL, `deadlock_timeout` 1 s (default) | 648, 634, 640 | 720, 699, 785 | 1,001 / 1,002 | 1,001 / 1,014 |
| PostgreSQL, `deadlock_timeout` 1 ms | not run | not run | 1.6-1.7 / 2.2 | 1.7-1.8 / 2.4 |
| edgechase | 1,470, 1,444, 1,453 | 969, 950, 955 | 2.8-2.9 / 3.8 | 2.6-2.9 / 38 |

- **PostgreSQL at 1 ms breaks a cycle sooner than edgechase.** Its graph is in one machine's memory, and it records
  nothing durably. Our victim hears only after its certificate is replicated. At its default PostgreSQL is 340 times slower.
- **At both rates PostgreSQL also uses less CPU.** edgechase's cost is mostly wake-ups and syncs that larger batches
  share: the full mix takes 625 µs at 20,000 txn/s, 283 at 60,000 and 154 at 120,000. The goal of half PostgreSQL's cost is
  met from 60,000 on. [peak-measurements.md](peak-measurements.md) has the attempts to lower it at low rates.
- Offered 20,000 or 40,000 txn/s (one run each), PostgreSQL committed 11,000 and 11,400 a second, at 738 and 692 µs. Its limit was not
  analyzed, and it was not tuned beyond `shared_buffers`. At 10,000, between 679 and 14,478 attempts already waited for one of the 200 connections.
- Wrong guess: 300 unrelated waiters would slow PostgreSQL's detection. They do not, because each waiter checks once. The
  run does not cover waiters that keep arriving, or a distributed detector such as Citus's.
- Wrong guess: a first comparison at a load average of 50 to 125 had inflated our CPU. It gave 757-1,473 µs at 5,000 txn/s
  (PostgreSQL: 685-837), so contention had lowered it, by forcing larger batches.
- PostgreSQL's figures include opening 200 connections per run.
